package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// lockedDirectories maps the clean path of each directory that this process has locked on OS to its *directoryLock.
var lockedDirectories sync.Map

// errDirectoryReplaced does not wrap fs.ErrNotExist, because the files may still exist.
var errDirectoryReplaced = errors.New("was deleted, moved or hidden by a mount after it was locked")

type directoryLock struct {
	directory *os.File
	info      os.FileInfo
}

func (osFS) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	lock := &directoryLock{directory: directory}
	if lock.info, err = directory.Stat(); err == nil {
		err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err == nil {
		if _, isLocked := lockedDirectories.LoadOrStore(directory.Name(), lock); !isLocked {
			return lock, nil
		}
	}
	if err == nil || errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(newPathError("lock", path, err), directory.Close())
}

// Close unlocks explicitly, because a child process between fork and exec shares the descriptor and its lock.
func (l *directoryLock) Close() error {
	lockedDirectories.CompareAndDelete(l.directory.Name(), l)
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}

// runAt makes a system call on path, which call gets as a name relative to a directory descriptor. Within a locked
// directory that is the lock's descriptor, so no call can reach a volume that was mounted on the directory later.
func runAt(operation, path string, call func(directory int, name string) error) error {
	path = filepath.Clean(path)
	var err error
	if lock := findLock(path); lock != nil {
		err = lock.runWithin(path, call)
	} else {
		err = retryInterrupted(func() error { return call(unix.AT_FDCWD, path) })
	}
	if err != nil {
		return newPathError(operation, path, err)
	}
	return nil
}

// findLock returns the lock of the clean path or of its nearest locked ancestor, or nil.
func findLock(path string) *directoryLock {
	for previous := ""; path != previous; previous, path = path, filepath.Dir(path) {
		if lock, isLocked := lockedDirectories.Load(path); isLocked {
			return lock.(*directoryLock)
		}
	}
	return nil
}

// runWithin fails while the directory's path leads elsewhere, because the next start would not find what call stores.
func (l *directoryLock) runWithin(path string, call func(directory int, name string) error) error {
	current, err := os.Stat(l.directory.Name())
	if errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(current, l.info) {
		return fmt.Errorf("directory %q %w", l.directory.Name(), errDirectoryReplaced)
	}
	name, relativeErr := filepath.Rel(l.directory.Name(), path)
	if err = errors.Join(err, relativeErr); err != nil {
		return err
	}
	return useDescriptor(l.directory, func(directory int) error { return call(directory, name) })
}
