package vfs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// SetSectorBytes sets the unit that Crash keeps or drops atomically. It panics unless sectorBytes is positive.
func (m *Memory) SetSectorBytes(sectorBytes int) {
	if sectorBytes <= 0 {
		panic(fmt.Sprintf("vfs: sectorBytes is %d, expected a positive value", sectorBytes))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sectorBytes = int64(sectorBytes)
}

// SetCapacity makes a write fail with ENOSPC, after storing the part that fits, if it would raise UsedBytes above
// capacityBytes. Overwriting always succeeds. Zero removes the limit.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// UsedBytes returns the space that all files occupy. A file occupies space up to its last written byte.
func (m *Memory) UsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countUsedBytes()
}

func (m *Memory) countUsedBytes() (usedBytes int64) {
	for _, directory := range m.directories {
		for _, inode := range directory.files {
			usedBytes += inode.cache.usedBytes
		}
	}
	return usedBytes
}

// FailNextSync makes the next File.Sync fail with EIO. As on Linux, that file's unsynced writes remain readable until
// the next Crash, but no later Sync makes them durable.
func (m *Memory) FailNextSync() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failNextSync = true
}

// FlipBit inverts bit bitIndex%8 of byte bitIndex/8 of a file, in the cache and on disk. It changes no file metadata.
func (m *Memory) FlipBit(path string, bitIndex int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, inode, err := m.findFile("flip bit", path)
	if err != nil {
		return err
	}
	offset := bitIndex / 8
	if bitIndex < 0 || offset >= inode.cache.size {
		return fmt.Errorf("bitIndex %d is outside %s, which has %d bytes", bitIndex, path, inode.cache.size)
	}
	for _, image := range []*fileImage{&inode.cache, &inode.disk} {
		if offset < image.size {
			var content [1]byte
			image.readAt(content[:], offset)
			content[0] ^= 1 << (bitIndex % 8)
			image.writeAt(content[:], offset)
		}
	}
	return nil
}

// CloseAll models the end of a process without a power loss: it closes all open files and releases all locks. Unsynced
// changes stay readable and unsynced.
func (m *Memory) CloseAll() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeHandles()
}

func (m *Memory) closeHandles() {
	m.epoch++
	for _, directory := range m.directories {
		directory.locked = false
	}
}

// Crash models a power loss. It has the effect of CloseAll, and keeps a subset, drawn from random, of the unsynced
// sectors, size changes and directory changes. If random is nil it keeps none.
//
// Calls that take a path still succeed afterwards. To isolate a user that is still running, crash a Clone instead.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeHandles()
	shouldKeep := func() bool { return false }
	if random != nil {
		keepPercent := [...]int{0, 50, 50, 90, 100}[random.IntN(5)]
		shouldKeep = func() bool { return random.IntN(100) < keepPercent }
	}
	for _, path := range slices.Sorted(maps.Keys(m.directories)) {
		directory := m.directories[path]
		for _, change := range directory.changes {
			if shouldKeep() {
				change.applyTo(directory.durableFiles)
			}
		}
		directory.files, directory.changes = maps.Clone(directory.durableFiles), nil
		for _, name := range slices.Sorted(maps.Keys(directory.files)) {
			directory.files[name].resolveCrash(m.sectorBytes, shouldKeep)
		}
	}
}

func (n *memoryInode) resolveCrash(sectorBytes int64, shouldKeep func() bool) {
	if (n.cache.size != n.disk.size || n.smallestSize < n.disk.size) && shouldKeep() {
		n.writeBackSize()
	}
	for _, dirty := range n.dirtyRanges {
		for start := dirty.start - dirty.start%sectorBytes; start < dirty.end; start += sectorBytes {
			if shouldKeep() {
				n.writeBack(start, start+sectorBytes)
			}
		}
	}
	n.cache = n.disk.clone()
	n.dirtyRanges, n.smallestSize = nil, n.disk.size
}

// Clone returns an independent copy with the same file identities and the same unsynced changes, and with no open
// files or locks. Returning to a clone models a block-level rollback.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := &Memory{
		directories: make(map[string]*memoryDirectory, len(m.directories)),
		sectorBytes: m.sectorBytes, capacityBytes: m.capacityBytes, clock: m.clock,
	}
	inodes := inodeClones{nil: nil}
	for path, directory := range m.directories {
		changes := slices.Clone(directory.changes)
		for i, change := range changes {
			changes[i].inode, changes[i].replaced = inodes.cloneInode(change.inode), inodes.cloneInode(change.replaced)
		}
		clone.directories[path] = &memoryDirectory{
			files: inodes.cloneFiles(directory.files), durableFiles: inodes.cloneFiles(directory.durableFiles),
			changes: changes,
		}
	}
	return clone
}

// CloneWithNewIdentity returns an independent, fully synced copy of the readable content, in which every file has a
// new identity. It models a file-by-file backup and restore.
func (m *Memory) CloneWithNewIdentity() *Memory {
	clone := m.Clone()
	for _, path := range slices.Sorted(maps.Keys(clone.directories)) {
		directory := clone.directories[path]
		directory.durableFiles, directory.changes = maps.Clone(directory.files), nil
		for _, name := range slices.Sorted(maps.Keys(directory.files)) {
			inode := directory.files[name]
			inode.assignIdentity(clone.advanceClock())
			inode.writeBackSize()
			inode.writeBack(0, inode.cache.size)
			inode.dirtyRanges = nil
		}
	}
	return clone
}

// inodeClones maps each inode to its clone, so that an inode with several references is cloned once.
type inodeClones map[*memoryInode]*memoryInode

func (c inodeClones) cloneInode(inode *memoryInode) *memoryInode {
	if clone, found := c[inode]; found {
		return clone
	}
	clone := *inode
	clone.cache, clone.disk = inode.cache.clone(), inode.disk.clone()
	clone.dirtyRanges = slices.Clone(inode.dirtyRanges)
	c[inode] = &clone
	return &clone
}

func (c inodeClones) cloneFiles(files map[string]*memoryInode) map[string]*memoryInode {
	clones := make(map[string]*memoryInode, len(files))
	for name, inode := range files {
		clones[name] = c.cloneInode(inode)
	}
	return clones
}
