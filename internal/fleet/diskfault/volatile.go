package diskfault

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// VolatileFS passes every call to a real filesystem, and keeps what it needs to undo the changes that are not yet
// synced: writes, truncations, new files and renames. A removal, or a rename over a file, is durable at once, with the
// directory's earlier changes.
type VolatileFS struct {
	vfs.FS
	// power is held for reading by every change, and for writing, forever, by CutPower.
	power sync.RWMutex

	mutex       sync.Mutex
	sequence    uint64
	files       map[vfs.Identity]*dirtyFile
	directories map[string][]change
}

// change is an unsynced change. A sync makes those changes durable that completed before it began.
type change struct {
	sequence  uint64
	byteCount int64
	undo      func() error
}

// dirtyFile has the unsynced changes of a file, and a handle for undoing them that outlives the user's.
type dirtyFile struct {
	handle  vfs.File
	changes []change
}

// NewVolatileFS returns a wrapper of inner, all of whose present content counts as synced.
func NewVolatileFS(inner vfs.FS) *VolatileFS {
	return &VolatileFS{FS: inner, files: map[vfs.Identity]*dirtyFile{}, directories: map[string][]change{}}
}

// CutPower undoes every unsynced change and returns the number of written bytes that were lost. Later changes, and the
// syncs in progress, never return.
func (v *VolatileFS) CutPower() (lostBytes int64, err error) {
	v.power.Lock()
	var changes []change
	for _, file := range v.files {
		changes = append(changes, file.changes...)
	}
	for _, directoryChanges := range v.directories {
		changes = append(changes, directoryChanges...)
	}
	slices.SortFunc(changes, func(a, b change) int { return int(b.sequence) - int(a.sequence) })
	for _, change := range changes {
		lostBytes += change.byteCount
		err = errors.Join(err, change.undo())
	}
	return lostBytes, err
}

func (v *VolatileFS) recordDirectoryChange(path string, undo func() error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.sequence++
	directory := filepath.Dir(path)
	v.directories[directory] = append(v.directories[directory], change{sequence: v.sequence, undo: undo})
}

// runSync calls syncInner without delaying CutPower, and then forget with a predicate for the changes that it covered.
func (v *VolatileFS) runSync(syncInner func() error, forget func(isSynced func(change) bool)) error {
	v.mutex.Lock()
	sequence := v.sequence
	v.mutex.Unlock()
	err := syncInner()
	v.power.RLock()
	defer v.power.RUnlock()
	if err == nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		forget(func(change change) bool { return change.sequence <= sequence })
	}
	return err
}

func (v *VolatileFS) forgetFileLocked(identity vfs.Identity, isSynced func(change) bool) {
	if file := v.files[identity]; file != nil {
		if file.changes = slices.DeleteFunc(file.changes, isSynced); len(file.changes) == 0 {
			_ = file.handle.Close()
			delete(v.files, identity)
		}
	}
}

// unlinkFile calls unlink, which deletes or replaces the file at path if there is one. It reports whether there was.
func (v *VolatileFS) unlinkFile(path string, unlink func() error) (bool, error) {
	info, statError := v.Stat(path)
	if err := unlink(); err != nil || statError != nil {
		return false, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.forgetFileLocked(info.Identity, func(change) bool { return true })
	delete(v.directories, filepath.Dir(path))
	return true, nil
}

// Create implements vfs.FS.
func (v *VolatileFS) Create(path string) (vfs.File, error) {
	v.power.RLock()
	defer v.power.RUnlock()
	file, err := v.FS.Create(path)
	if err != nil {
		return nil, err
	}
	v.recordDirectoryChange(path, func() error { return v.FS.Remove(path) })
	return v.wrapFile(file, path)
}

// Open implements vfs.FS.
func (v *VolatileFS) Open(path string) (vfs.File, error) {
	file, err := v.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return v.wrapFile(file, path)
}

// Rename implements vfs.FS.
func (v *VolatileFS) Rename(oldPath, newPath string) error {
	v.power.RLock()
	defer v.power.RUnlock()
	isReplaced, err := v.unlinkFile(newPath, func() error { return v.FS.Rename(oldPath, newPath) })
	if err == nil && !isReplaced {
		v.recordDirectoryChange(newPath, func() error { return v.FS.Rename(newPath, oldPath) })
	}
	return err
}

// Remove implements vfs.FS.
func (v *VolatileFS) Remove(path string) error {
	v.power.RLock()
	defer v.power.RUnlock()
	_, err := v.unlinkFile(path, func() error { return v.FS.Remove(path) })
	return err
}

// SyncDirectory implements vfs.FS.
func (v *VolatileFS) SyncDirectory(path string) error {
	path = filepath.Clean(path)
	return v.runSync(func() error { return v.FS.SyncDirectory(path) }, func(isSynced func(change) bool) {
		v.directories[path] = slices.DeleteFunc(v.directories[path], isSynced)
	})
}
