package vfs

import (
	"io"
	"io/fs"
	"syscall"
)

type byteRange struct{ start, end int64 }

type memoryInode struct {
	identity         Identity
	modificationTime int64
	cache, disk      fileImage
	dirtyRanges      []byteRange
	smallestSize     int64 // of cache since the last sync
	// failureCount counts the syncs that have dropped dirtyRanges.
	failureCount uint64
}

func (n *memoryInode) assignIdentity(time int64) {
	n.identity, n.modificationTime = Identity{Inode: uint64(time), BirthTime: time}, time
}

// writeBack copies a range from the cache to the disk, without changing the size on disk.
func (n *memoryInode) writeBack(start, end int64) {
	if end = min(end, n.cache.usedBytes, n.disk.size); start < end {
		n.disk.copyRange(&n.cache, start, end)
	}
}

func (n *memoryInode) writeBackSize() {
	n.disk.setSize(min(n.smallestSize, n.disk.size))
	n.disk.setSize(n.cache.size)
	n.smallestSize = n.cache.size
}

type memoryFile struct {
	memory           *Memory
	inode            *memoryInode
	path             string
	epoch            uint64
	writable, closed bool
	// failureCount is that of the inode at the first write since the handle's last sync, if isDirty says that there is one.
	isDirty      bool
	failureCount uint64
}

// checkUsable returns an error if the handle is closed, if it lacks the access that operation needs, or if offset is
// negative.
func (f *memoryFile) checkUsable(operation Operation, offset int64) error {
	switch {
	case f.closed || f.epoch != f.memory.epoch:
		return newPathError(string(operation), f.path, fs.ErrClosed)
	case !f.writable && (operation == OperationWrite || operation == OperationTruncate):
		return newPathError(string(operation), f.path, fs.ErrPermission)
	case offset < 0:
		return newPathError(string(operation), f.path, fs.ErrInvalid)
	}
	return nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkUsable(OperationRead, offset); err != nil {
		return 0, err
	}
	cache := &f.inode.cache
	count := int(min(int64(len(buffer)), max(cache.size-offset, 0)))
	cache.readAt(buffer[:count], offset)
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	err := f.checkUsable(OperationWrite, offset)
	if err != nil {
		return 0, err
	}
	inode := f.inode
	if f.memory.capacityBytes > 0 {
		endLimit := inode.cache.usedBytes + max(f.memory.capacityBytes-f.memory.countUsedBytes(), 0)
		if offset+int64(len(data)) > endLimit {
			data, err = data[:max(endLimit-offset, 0)], newPathError(string(OperationWrite), f.path, syscall.ENOSPC)
		}
	}
	if len(data) > 0 {
		if !f.isDirty {
			f.isDirty, f.failureCount = true, inode.failureCount
		}
		inode.cache.writeAt(data, offset)
		inode.dirtyRanges = append(inode.dirtyRanges, byteRange{offset, offset + int64(len(data))})
		inode.modificationTime = f.memory.advanceClock()
	}
	return len(data), err
}

func (f *memoryFile) Truncate(size int64) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkUsable(OperationTruncate, size); err != nil {
		return err
	}
	f.inode.cache.setSize(size)
	f.inode.smallestSize = min(f.inode.smallestSize, size)
	f.inode.modificationTime = f.memory.advanceClock()
	return nil
}

func (f *memoryFile) Sync() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkUsable(OperationSync, 0); err != nil {
		return err
	}
	hasLostWrites := f.isDirty && f.failureCount != f.inode.failureCount
	if f.isDirty = false; hasLostWrites {
		return newPathError(string(OperationSync), f.path, syscall.EIO)
	}
	dirtyRanges := f.inode.dirtyRanges
	f.inode.dirtyRanges = dirtyRanges[:0]
	if f.memory.failNextSync {
		f.memory.failNextSync = false
		f.inode.failureCount++
		return newPathError(string(OperationSync), f.path, syscall.EIO)
	}
	f.inode.writeBackSize()
	for _, dirty := range dirtyRanges {
		f.inode.writeBack(dirty.start, dirty.end)
	}
	return nil
}

func (f *memoryFile) dropUnsyncedWrites() {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.checkUsable(OperationSync, 0) == nil {
		f.inode.dirtyRanges, f.isDirty = nil, false
		f.inode.failureCount++
	}
}

func (f *memoryFile) Close() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	err := f.checkUsable("close", 0)
	f.closed = true
	return err
}
