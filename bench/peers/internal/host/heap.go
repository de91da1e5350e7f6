//go:build linux

package host

import (
	"math/rand/v2"
	"runtime"
	"unsafe"
)

type heapNode struct {
	previous, random *heapNode
	_                [48]byte
}

// allocateHeap returns about sizeBytes of small objects, which the garbage collector must trace.
func allocateHeap(sizeBytes int) []*heapNode {
	nodes := make([]*heapNode, sizeBytes/int(unsafe.Sizeof(heapNode{})+unsafe.Sizeof(&heapNode{})))
	for index := range nodes {
		nodes[index] = &heapNode{previous: nodes[max(index-1, 0)], random: nodes[rand.IntN(index+1)]}
	}
	runtime.GC()
	return nodes
}
