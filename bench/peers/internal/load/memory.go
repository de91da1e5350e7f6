//go:build linux

package load

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	wordBytes = 8
	// maxSequence bounds the number of proposals of one host in one run.
	maxSequence = 1 << 33
	// wordsPerCacheLine separates the shared counters of different groups.
	wordsPerCacheLine = 8
)

// mapWords maps wordCount words outside the Go heap. They do not affect the pacing of the garbage collector, and only
// the pages in use are resident.
func mapWords(descriptor, wordCount, flags int) ([]atomic.Uint64, error) {
	data, err := unix.Mmap(descriptor, 0, wordCount*wordBytes, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("map %d words: %w", wordCount, err)
	}
	return unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&data[0])), wordCount), nil
}

// CreateSharedCounters returns the memory file through which hosts share each group's count of acknowledged proposals.
func CreateSharedCounters(groupCount int) (*os.File, error) {
	const name = "acknowledged-counts"
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	return file, file.Truncate(int64(groupCount * wordsPerCacheLine * wordBytes))
}

// idSet is a concurrent set of one host's request IDs.
type idSet []atomic.Uint64

func newIDSet() (idSet, error) {
	return mapWords(-1, maxSequence/64, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
}

// addID inserts id, and reports whether it was absent.
func (s idSet) addID(id uint64) bool {
	bit := uint64(1) << (id % 64)
	return s[id%maxSequence/64].Or(bit)&bit == 0
}

func (s idSet) containsID(id uint64) bool {
	return s[id%maxSequence/64].Load()&(1<<(id%64)) != 0
}
