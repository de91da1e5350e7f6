package transport

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
)

const smallBufferBytes = 8 << 10

// buffer is a byte slice that owns a small array, and borrows a large one between reserve and reset.
type buffer struct {
	data       []byte
	smallArray []byte  // set while data is borrowed
	borrowed   *[]byte // the pool's handle for data, or nil
}

// reserve makes room for size more bytes in data.
func (b *buffer) reserve(size int) {
	if len(b.data)+size <= cap(b.data) {
		return
	}
	byteCount := len(b.data) + max(size, len(b.data))
	if len(b.data)+size <= smallBufferBytes {
		b.data = slices.Grow(b.data, byteCount-len(b.data))
		return
	}
	array := arraypool.Borrow(byteCount)
	data := append(*array, b.data...)
	if b.borrowed == nil {
		b.smallArray = b.data
	} else {
		arraypool.Return(b.borrowed)
	}
	b.data, b.borrowed = data, array
}

// reset empties data and returns a borrowed array.
func (b *buffer) reset() {
	if b.borrowed != nil {
		arraypool.Return(b.borrowed)
		*b = buffer{data: b.smallArray}
	}
	b.data = b.data[:0]
}
