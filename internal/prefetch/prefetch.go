// Package prefetch starts loading memory into the CPU cache. With thousands of groups, each use of one begins with a chain
// of cache misses, and a pass of prefetches over several groups overlaps those. See journal/batch-path.md.
package prefetch

import "unsafe"

// LoadValue starts loading *value. value may be nil.
func LoadValue[T any](value *T) { LoadPrefix(value, unsafe.Sizeof(*value)) }

// LoadSlice starts loading the elements of values.
func LoadSlice[T any](values []T) {
	if len(values) > 0 {
		LoadPrefix(&values[0], uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// LoadPrefix starts loading the first size bytes at value, which may be nil.
func LoadPrefix[T any](value *T, size uintptr) {
	if value != nil {
		loadRange(unsafe.Pointer(value), size)
	}
}
