package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	filePermissions      = 0o600
	directoryPermissions = 0o700
)

// OS returns the operating system's filesystem. File.Sync is fdatasync on Linux and F_FULLFSYNC on macOS.
// A file or directory that root creates gets the owner of its parent directory, as by [InheritOwner].
func OS() FS { return osFS{} }

type osFS struct{}

type osFile struct{ *os.File }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Clean(path), flags, filePermissions)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFS) Create(path string) (File, error) {
	file, err := openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	if err = InheritOwner(file, filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}

func (osFS) Open(path string) (File, error) { return openOSFile(path, os.O_RDWR) }

func (osFS) OpenReadOnly(path string) (File, error) { return openOSFile(path, os.O_RDONLY) }

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (o osFS) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := createDirectory(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(parent)
}

func createDirectory(path string) error {
	if err := os.Mkdir(path, directoryPermissions); err != nil {
		return err
	}
	directory, err := openOSFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	return errors.Join(InheritOwner(directory, filepath.Dir(path)), directory.Close())
}

func (osFS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

func (osFS) SyncDirectory(path string) error {
	directory, err := os.Open(filepath.Clean(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFS) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(newPathError("lock", path, err), directory.Close())
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly, because a child process between fork and exec shares the descriptor and its lock.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}

func newPathError(operation, path string, err error) error {
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
