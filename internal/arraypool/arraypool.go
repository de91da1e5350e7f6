// Package arraypool shares byte arrays among the connections, batches and transfers of a process. An idle one then holds no
// large array, and the garbage collector frees the arrays once large transfers stop.
package arraypool

import (
	"math/bits"
	"sync"
)

// maxShift limits the pooled arrays to 4 MiB.
const maxShift = 22

// pools holds, at each index, the arrays whose capacity is that power of two.
var pools [maxShift + 1]sync.Pool

func computeShift(byteCount int) int { return bits.Len(uint(max(byteCount, 1) - 1)) }

// Borrow returns an empty slice with a capacity of at least byteCount.
func Borrow(byteCount int) *[]byte {
	shift := computeShift(byteCount)
	if shift > maxShift {
		return new(make([]byte, 0, byteCount))
	}
	if array, isPooled := pools[shift].Get().(*[]byte); isPooled {
		return array
	}
	return new(make([]byte, 0, 1<<shift))
}

// Return takes an array to which nothing refers any more. It drops one whose capacity Borrow would not have chosen.
func Return(array *[]byte) {
	if shift := computeShift(cap(*array)); shift <= maxShift && cap(*array) == 1<<shift {
		*array = (*array)[:0]
		pools[shift].Put(array)
	}
}
