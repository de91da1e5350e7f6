// Package diskfault injects faults into a real data directory: slow and failing operations, the loss of unsynced
// changes, and the return to an earlier copy.
package diskfault

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// Disk is the real filesystem with an undo log of everything that is not yet synced.
type Disk struct {
	vfs.FS
	faults
	// linkDirectory holds a hard link to each file, so that the undo log can reach it after a rename or a removal.
	linkDirectory string

	// powerMutex is shared by all modifications, and held exclusively from a power loss on.
	powerMutex sync.RWMutex
	mutex      sync.Mutex
	files      map[string]*undoLog // by the path of the hard link
	changes    map[string][]directoryChange
	lastChange int
}

type directoryChange struct {
	sequence int
	undo     func() error
	// unlinked is the file that the change has removed or replaced, if any.
	unlinked *undoLog
}

// SupportsConcurrentSyncs implements vfs.ConcurrentSyncer. An injected failure loses only the writes of its own descriptor.
func (d *Disk) SupportsConcurrentSyncs() bool { return SupportsConcurrentSyncs(d.FS) }

// NewDisk returns a disk all of whose present content counts as synced. It replaces linkDirectory, which must be on
// the same filesystem as the files, by an empty directory.
func NewDisk(linkDirectory string) (*Disk, error) {
	d := &Disk{
		FS: vfs.OS(), linkDirectory: linkDirectory,
		files: map[string]*undoLog{}, changes: map[string][]directoryChange{},
	}
	d.SetFailing(false)
	return d, errors.Join(os.RemoveAll(linkDirectory), os.MkdirAll(linkDirectory, 0o700))
}

// linkFile returns the undo log of the file at path. The caller holds d.mutex.
func (d *Disk) linkFile(path string) (*undoLog, error) {
	info, err := d.Stat(path)
	if err != nil {
		return nil, err
	}
	link := filepath.Join(d.linkDirectory, strconv.FormatUint(info.Identity.Inode, 10))
	if d.files[link] == nil {
		if err := os.Link(path, link); err != nil {
			return nil, err
		}
		d.files[link] = &undoLog{link: link, size: info.Size, syncedSize: info.Size, pages: map[int64][]pageChange{}}
	}
	return d.files[link], nil
}

// changeDirectory runs apply, which modifies the directory of path and describes that in change.
func (d *Disk) changeDirectory(path string, apply func(change *directoryChange) error) error {
	if err := drawError(d.failures.Load().directory); err != nil {
		return err
	}
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastChange++
	change := directoryChange{sequence: d.lastChange}
	err := apply(&change)
	if err == nil {
		directory := filepath.Dir(path)
		d.changes[directory] = append(d.changes[directory], change)
	}
	return err
}

// Create implements vfs.FS.
func (d *Disk) Create(path string) (vfs.File, error) {
	err := d.changeDirectory(path, func(change *directoryChange) error {
		created, err := d.FS.Create(path)
		if err != nil {
			return err
		}
		change.undo = func() error { return os.Remove(path) }
		return created.Close()
	})
	if err != nil {
		return nil, err
	}
	return d.Open(path)
}

// Open implements vfs.FS.
func (d *Disk) Open(path string) (vfs.File, error) { return d.openFile(path, d.FS.Open) }

// OpenReadOnly implements vfs.FS.
func (d *Disk) OpenReadOnly(path string) (vfs.File, error) {
	return d.openFile(path, d.FS.OpenReadOnly)
}

func (d *Disk) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	log, err := d.linkFile(path)
	if err != nil {
		return nil, err
	}
	inner, err := open(path)
	if err != nil {
		return nil, err
	}
	return &file{File: inner, disk: d, log: log}, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.changeDirectory(newPath, func(change *directoryChange) (err error) {
		if change.unlinked, err = d.linkFile(newPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		change.undo = func() error {
			if err := os.Rename(newPath, oldPath); err != nil || change.unlinked == nil {
				return err
			}
			return os.Link(change.unlinked.link, newPath)
		}
		return d.FS.Rename(oldPath, newPath)
	})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error {
	return d.changeDirectory(path, func(change *directoryChange) (err error) {
		if change.unlinked, err = d.linkFile(path); err != nil {
			return err
		}
		change.undo = func() error { return os.Link(change.unlinked.link, path) }
		return d.FS.Remove(path)
	})
}

// SyncDirectory implements vfs.FS.
func (d *Disk) SyncDirectory(path string) error {
	d.mutex.Lock()
	lastChange := d.lastChange
	d.mutex.Unlock()
	d.waitBeforeSync()
	if err := errors.Join(drawError(d.failures.Load().directory), d.FS.SyncDirectory(path)); err != nil {
		return err
	}
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	path = filepath.Clean(path)
	for len(d.changes[path]) > 0 && d.changes[path][0].sequence <= lastChange {
		unlinked := d.changes[path][0].unlinked
		d.changes[path] = d.changes[path][1:]
		if unlinked != nil {
			delete(d.files, unlinked.link)
			if err := os.Remove(unlinked.link); err != nil {
				return err
			}
		}
	}
	return nil
}

// CutPower undoes each unsynced sector and size with probability lossRate, and a suffix of each directory's unsynced
// changes. It returns the number of written bytes that were unsynced. Later modifications, and the syncs in progress,
// never return.
func (d *Disk) CutPower(lossRate float64) (unsyncedBytes int64, err error) {
	d.powerMutex.Lock()
	var errs []error
	for _, log := range d.files {
		unsyncedBytes += log.countUnsyncedBytes()
		errs = append(errs, log.undoWrites(lossRate))
	}
	for _, changes := range d.changes {
		for i := len(changes) - 1; i >= 0 && rand.Float64() < lossRate; i-- {
			errs = append(errs, changes[i].undo())
		}
	}
	return unsyncedBytes, errors.Join(errs...)
}
