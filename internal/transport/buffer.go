package transport

import (
	"slices"
	"sync"
)

const (
	smallBufferBytes     = 8 << 10
	maxPooledBufferBytes = 4 << 20
)

// largeArrays is shared by all connections, so an idle connection holds no large array, and the garbage collector
// frees the arrays once large transfers stop.
var largeArrays = sync.Pool{New: func() any { return new([]byte) }}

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
	if b.borrowed == nil && len(b.data)+size > smallBufferBytes {
		b.borrowed, _ = largeArrays.Get().(*[]byte)
		b.smallArray, b.data = b.data, append((*b.borrowed)[:0], b.data...)
		*b.borrowed = nil
	}
	if len(b.data)+size > cap(b.data) {
		b.data = slices.Grow(b.data, max(size, len(b.data)))
	}
}

// reset empties data and returns a borrowed array.
func (b *buffer) reset() {
	if b.borrowed != nil {
		if cap(b.data) <= maxPooledBufferBytes {
			*b.borrowed = b.data
			largeArrays.Put(b.borrowed)
		}
		*b = buffer{data: b.smallArray}
	}
	b.data = b.data[:0]
}
