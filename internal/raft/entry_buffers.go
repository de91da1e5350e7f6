package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// A log keeps the data of each small command in a buffer of its own, which serves another entry once this one is applied
// and evicted. Nothing refers to it then: frames and writes hold copies. See journal/call-reuse.md.

const (
	// A buffer's capacity is a multiple of bufferStepBytes, so it serves entries of similar sizes and wastes little.
	bufferStepBytes = 32
	// maxEntryBufferBytes bounds the number of size classes, and the cost of the copy on the loop.
	maxEntryBufferBytes = 4 << 10
	// Unused buffers take at most this fraction of Limits.MemoryBytes.
	freeBufferDivisor = 64
)

// entryBuffers holds the unused buffers of a host.
type entryBuffers struct {
	// classes has one element for each multiple of bufferStepBytes.
	classes   [maxEntryBufferBytes / bufferStepBytes]bufferClass
	freeBytes int
}

type bufferClass struct {
	free [][]byte
	// isUsed says that an entry has needed a buffer of this size since the last dropUnused.
	isUsed bool
}

// CopiesData reports whether a log copies the data of entry. Otherwise it keeps that data, which must be immutable.
func (e *Environment) CopiesData(entry *wire.Entry) bool {
	size := len(entry.Data)
	return size > 0 && size <= maxEntryBufferBytes && isStreamable(entry) && !e.Limits.IsLarge(size)
}

// cloneUncopiedData replaces each Data that a log would keep with a copy.
func (e *Environment) cloneUncopiedData(entries []wire.Entry) {
	for i := range entries {
		if !e.CopiesData(&entries[i]) {
			wire.CloneData(entries[i : i+1])
		}
	}
}

func (b *entryBuffers) getClass(size int) (class *bufferClass, capacity int) {
	index := (size - 1) / bufferStepBytes
	return &b.classes[index], (index + 1) * bufferStepBytes
}

func (b *entryBuffers) copyData(data []byte) []byte {
	class, capacity := b.getClass(len(data))
	class.isUsed = true
	last := len(class.free) - 1
	if last < 0 {
		return append(make([]byte, 0, capacity), data...)
	}
	buffer := class.free[last]
	class.free[last] = nil
	class.free = class.free[:last]
	b.freeBytes -= capacity
	return append(buffer, data...)
}

// reuseBuffers frees the buffers of entries, which are from a log's tail.
func (e *Environment) reuseBuffers(entries []wire.Entry) {
	b := &e.buffers
	for i := 0; i < len(entries) && b.freeBytes < e.Limits.MemoryBytes/freeBufferDivisor; i++ {
		if entry := &entries[i]; e.CopiesData(entry) {
			class, capacity := b.getClass(len(entry.Data))
			class.free = append(class.free, entry.Data[:0])
			b.freeBytes += capacity
		}
	}
}

// dropUnused drops the buffers of the sizes that no entry has had since the previous call.
func (b *entryBuffers) dropUnused() {
	for i := range b.classes {
		class := &b.classes[i]
		if !class.isUsed {
			b.freeBytes -= len(class.free) * (i + 1) * bufferStepBytes
			class.free = nil
		}
		class.isUsed = false
	}
}
