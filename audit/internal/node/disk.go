//go:build linux

package node

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// disk is the real filesystem with an undo log of everything that is not yet synced.
type disk struct {
	vfs.FS
	// linkDirectory holds a hard link to each file, so that the undo log can reach it after a rename or a removal.
	linkDirectory string
	syncGate      gate
	syncDelay     atomic.Int64 // in nanoseconds
	failures      atomic.Pointer[failureRates]
	// syncsUntilPowerLoss is nil unless a power loss is scheduled. Syncs block once it is negative.
	syncsUntilPowerLoss atomic.Pointer[atomic.Int64]

	// powerMutex is shared by all modifications, and held exclusively from a power loss on.
	powerMutex sync.RWMutex
	mutex      sync.Mutex
	files      map[string]*undoLog // by the path of the hard link
	changes    map[string][]directoryChange
	lastChange int
}

// failureRates holds the probability of an error for each kind of operation.
type failureRates struct{ read, write, sync, directory float64 }

type directoryChange struct {
	sequence int
	undo     func() error
}

func newDisk(linkDirectory string) *disk {
	d := &disk{
		FS: vfs.OS(), linkDirectory: linkDirectory,
		files: map[string]*undoLog{}, changes: map[string][]directoryChange{},
	}
	d.setFailing(false)
	return d
}

func (d *disk) setFailing(isFailing bool) {
	var rates failureRates
	for isFailing && rates == (failureRates{}) {
		drawRate := func() float64 { return []float64{0, 0, 0.05, 0.5, 1}[rand.IntN(5)] }
		rates = failureRates{read: drawRate(), write: drawRate(), sync: drawRate(), directory: drawRate()}
	}
	d.failures.Store(&rates)
}

func drawError(rate float64) error {
	if rand.Float64() >= rate {
		return nil
	}
	return []error{syscall.EIO, syscall.ENOSPC}[rand.IntN(2)]
}

func (d *disk) waitBeforeSync() {
	time.Sleep(time.Duration(d.syncDelay.Load()))
	d.syncGate.waitUntilOpen()
	if remaining := d.syncsUntilPowerLoss.Load(); remaining != nil && remaining.Add(-1) < 0 {
		select {}
	}
}

// linkFile returns the undo log of the file at path. The caller holds d.mutex.
func (d *disk) linkFile(path string) (*undoLog, error) {
	info, err := d.Stat(path)
	if err != nil {
		return nil, err
	}
	link := filepath.Join(d.linkDirectory, strconv.FormatUint(info.Identity.Inode, 10))
	if d.files[link] == nil {
		if err := os.Link(path, link); err != nil {
			return nil, err
		}
		d.files[link] = &undoLog{link: link, syncedSize: info.Size, pages: map[int64]*page{}}
	}
	return d.files[link], nil
}

// changeDirectory runs change, which modifies the directory of path and returns its inverse.
func (d *disk) changeDirectory(path string, change func() (undo func() error, err error)) error {
	if err := drawError(d.failures.Load().directory); err != nil {
		return err
	}
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	undo, err := change()
	if err == nil {
		d.lastChange++
		directory := filepath.Dir(path)
		d.changes[directory] = append(d.changes[directory], directoryChange{sequence: d.lastChange, undo: undo})
	}
	return err
}

func (d *disk) Create(path string) (vfs.File, error) {
	err := d.changeDirectory(path, func() (func() error, error) {
		created, err := d.FS.Create(path)
		if err != nil {
			return nil, err
		}
		return func() error { return os.Remove(path) }, created.Close()
	})
	if err != nil {
		return nil, err
	}
	return d.Open(path)
}

func (d *disk) Open(path string) (vfs.File, error) { return d.openFile(path, d.FS.Open) }

func (d *disk) OpenReadOnly(path string) (vfs.File, error) {
	return d.openFile(path, d.FS.OpenReadOnly)
}

func (d *disk) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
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

func (d *disk) Rename(oldPath, newPath string) error {
	return d.changeDirectory(newPath, func() (func() error, error) {
		replaced, err := d.linkFile(newPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		return func() error {
			if err := os.Rename(newPath, oldPath); err != nil || replaced == nil {
				return err
			}
			return os.Link(replaced.link, newPath)
		}, d.FS.Rename(oldPath, newPath)
	})
}

func (d *disk) Remove(path string) error {
	return d.changeDirectory(path, func() (func() error, error) {
		removed, err := d.linkFile(path)
		if err != nil {
			return nil, err
		}
		return func() error { return os.Link(removed.link, path) }, d.FS.Remove(path)
	})
}

func (d *disk) SyncDirectory(path string) error {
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
	d.changes[path] = slices.DeleteFunc(d.changes[path], func(change directoryChange) bool {
		return change.sequence <= lastChange
	})
	return nil
}

// schedulePowerLoss lets syncCount more syncs complete and blocks the rest. The process runs on for delay, in which it
// could wrongly acknowledge unsynced data. Then it loses that data and kills itself.
func (d *disk) schedulePowerLoss(syncCount int, delay time.Duration) {
	remaining := new(atomic.Int64)
	remaining.Store(int64(syncCount))
	d.syncsUntilPowerLoss.Store(remaining)
	go func() {
		for deadline := time.Now().Add(300 * time.Millisecond); remaining.Load() >= 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(delay)
		lossRate := []float64{1, 1, 0.5, 0.05}[rand.IntN(4)]
		d.crashProcess(lossRate)
	}()
}

// crashProcess does not return. A lossRate of zero is a kill.
func (d *disk) crashProcess(lossRate float64) {
	if err := d.discardUnsynced(lossRate); err != nil {
		panic(err)
	}
	if err := syscall.Kill(os.Getpid(), syscall.SIGKILL); err != nil {
		panic(err)
	}
	select {}
}

// discardUnsynced blocks all further modifications. It undoes each unsynced sector and size with probability lossRate,
// and a suffix of each directory's unsynced changes.
func (d *disk) discardUnsynced(lossRate float64) error {
	d.powerMutex.Lock()
	var errs []error
	for _, log := range d.files {
		errs = append(errs, log.undoWrites(lossRate))
	}
	for _, changes := range d.changes {
		for i := len(changes) - 1; i >= 0 && rand.Float64() < lossRate; i-- {
			errs = append(errs, changes[i].undo())
		}
	}
	return errors.Join(errs...)
}
