package vfs

import (
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

const defaultSectorBytes = 512

// Memory is a deterministic in-memory filesystem that models a page cache above a disk. It is safe for concurrent use.
// The directories "/" and "." always exist, and are distinct.
type Memory struct {
	mutex         sync.Mutex
	directories   map[string]*memoryDirectory
	sectorBytes   int64
	capacityBytes int64
	clock         int64  // advances with every modification; the source of identities and modification times
	epoch         uint64 // handles and locks of an earlier epoch are closed
	failNextSync  bool
}

type memoryDirectory struct {
	files        map[string]*memoryInode
	durableFiles map[string]*memoryInode
	changes      []directoryChange // from durableFiles to files
	locked       bool
}

// directoryChange is a creation (no oldName), a removal (no newName) or a rename.
type directoryChange struct {
	oldName, newName string
	inode, replaced  *memoryInode
}

// applyTo applies the change to files, unless it depends on an earlier change that files lacks.
func (c directoryChange) applyTo(files map[string]*memoryInode) {
	if c.oldName != "" && files[c.oldName] != c.inode || c.newName != "" && files[c.newName] != c.replaced {
		return
	}
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.inode
	}
}

func newMemoryDirectory() *memoryDirectory {
	return &memoryDirectory{files: map[string]*memoryInode{}, durableFiles: map[string]*memoryInode{}}
}

func (d *memoryDirectory) addChange(change directoryChange) {
	change.applyTo(d.files)
	d.changes = append(d.changes, change)
}

// NewMemory returns an empty filesystem with 512-byte sectors and unlimited capacity.
func NewMemory() *Memory {
	return &Memory{
		directories: map[string]*memoryDirectory{"/": newMemoryDirectory(), ".": newMemoryDirectory()},
		sectorBytes: defaultSectorBytes,
	}
}

func (m *Memory) advanceClock() int64 {
	m.clock++
	return m.clock
}

func (m *Memory) findDirectory(operation Operation, path string) (*memoryDirectory, error) {
	directory := m.directories[filepath.Clean(path)]
	if directory == nil {
		return nil, newPathError(string(operation), path, fs.ErrNotExist)
	}
	return directory, nil
}

func (m *Memory) findFile(operation Operation, path string) (*memoryDirectory, *memoryInode, error) {
	if directory := m.directories[filepath.Dir(path)]; directory != nil {
		if inode := directory.files[filepath.Base(path)]; inode != nil {
			return directory, inode, nil
		}
	}
	return nil, nil, newPathError(string(operation), path, fs.ErrNotExist)
}

// Create implements FS.
func (m *Memory) Create(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory, err := m.findDirectory(OperationCreate, filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	name := filepath.Base(path)
	if directory.files[name] != nil {
		return nil, newPathError(string(OperationCreate), path, fs.ErrExist)
	}
	inode := &memoryInode{}
	inode.assignIdentity(m.advanceClock())
	directory.addChange(directoryChange{newName: name, inode: inode})
	return &memoryFile{memory: m, inode: inode, path: path, epoch: m.epoch, writable: true}, nil
}

// Open implements FS.
func (m *Memory) Open(path string) (File, error) { return m.openFile(path, true) }

// OpenReadOnly implements FS.
func (m *Memory) OpenReadOnly(path string) (File, error) { return m.openFile(path, false) }

func (m *Memory) openFile(path string, writable bool) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, inode, err := m.findFile(OperationOpen, path)
	if err != nil {
		return nil, err
	}
	return &memoryFile{memory: m, inode: inode, path: path, epoch: m.epoch, writable: writable}, nil
}

// Stat implements FS.
func (m *Memory) Stat(path string) (FileInfo, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.directories[filepath.Clean(path)] != nil {
		return FileInfo{IsDirectory: true}, nil
	}
	_, inode, err := m.findFile(OperationStat, path)
	if err != nil {
		return FileInfo{}, err
	}
	return FileInfo{Size: inode.cache.size, Identity: inode.identity, ModificationTime: inode.modificationTime}, nil
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory, inode, err := m.findFile(OperationRename, oldPath)
	if err != nil {
		return err
	}
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return newPathError(string(OperationRename), newPath, syscall.EXDEV)
	}
	oldName, newName := filepath.Base(oldPath), filepath.Base(newPath)
	directory.addChange(
		directoryChange{oldName: oldName, newName: newName, inode: inode, replaced: directory.files[newName]})
	return nil
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory, inode, err := m.findFile(OperationRemove, path)
	if err != nil {
		return err
	}
	directory.addChange(directoryChange{oldName: filepath.Base(path), inode: inode})
	return nil
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path = filepath.Clean(path); m.directories[path] == nil; path = filepath.Dir(path) {
		m.directories[path] = newMemoryDirectory()
	}
	return nil
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(path string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory, err := m.findDirectory(OperationListDirectory, path)
	if err != nil {
		return nil, err
	}
	names := slices.Collect(maps.Keys(directory.files))
	path = filepath.Clean(path)
	for childPath := range m.directories {
		if childPath != path && filepath.Dir(childPath) == path {
			names = append(names, filepath.Base(childPath))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory, err := m.findDirectory(OperationSyncDirectory, path)
	if err != nil {
		return err
	}
	for _, change := range directory.changes {
		change.applyTo(directory.durableFiles)
	}
	directory.changes = nil
	return nil
}

// LockDirectory implements FS.
func (m *Memory) LockDirectory(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory, err := m.findDirectory(OperationLockDirectory, path)
	if err != nil {
		return nil, err
	}
	if directory.locked {
		return nil, newPathError(string(OperationLockDirectory), path, ErrLocked)
	}
	directory.locked = true
	return &memoryLock{memory: m, directory: directory, epoch: m.epoch}, nil
}

type memoryLock struct {
	memory    *Memory
	directory *memoryDirectory
	epoch     uint64
	closed    bool
}

func (l *memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	if l.closed || l.epoch != l.memory.epoch {
		return fs.ErrClosed
	}
	l.closed, l.directory.locked = true, false
	return nil
}
