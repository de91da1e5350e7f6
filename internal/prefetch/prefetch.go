// Package prefetch loads memory into the CPU cache ahead of its use.
//
// A cache miss whose address depends on the previous one costs 150-200 ns, but independent misses overlap and cost
// about 12 ns each. So code that visits many objects first calls these functions on all of them, one level of pointers
// at a time. Go has no prefetch instruction, so they read one byte of each cache line. Callers discard the result,
// which exists to keep the compiler from removing the reads. See journal/cache-misses.md.
package prefetch

import "unsafe"

const cacheLineBytes = 64

// LoadValue loads *value. Other goroutines may be writing to it, since nothing depends on the bytes that are read.
func LoadValue[T any](value *T) { LoadPrefix(value, unsafe.Sizeof(*value)) }

// LoadPrefix loads the first size bytes of *value.
func LoadPrefix[T any](value *T, size uintptr) {
	LoadBytes(unsafe.Slice((*byte)(unsafe.Pointer(value)), min(size, unsafe.Sizeof(*value))))
}

// LoadSlice loads the elements of values.
func LoadSlice[T any](values []T) {
	var element T
	LoadBytes(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(element))))
}

// LoadNextElement loads the element that the next append to values overwrites, if there is capacity for it.
func LoadNextElement[T any](values []T) {
	LoadSlice(values[len(values):min(len(values)+1, cap(values))])
}

// maxLoadBytes bounds one load. The CPU detects a longer sequential access by itself.
const maxLoadBytes = 2 << 10

// LoadBytes loads the start of data.
//
//go:noinline
//go:norace
func LoadBytes(data []byte) (sum byte) {
	if len(data) == 0 {
		return 0
	}
	data = data[:min(len(data), maxLoadBytes)]
	for i := 0; i < len(data); i += cacheLineBytes {
		sum += data[i]
	}
	return sum + data[len(data)-1]
}
