package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	filePermissions      = 0o600
	directoryPermissions = 0o700
)

// OS returns the operating system's filesystem. File.Sync is fdatasync on Linux and F_FULLFSYNC on macOS.
// A file or directory that root creates gets the owner of its parent directory, as by [InheritOwner].
//
// While a directory is locked, calls on the paths within it fail if it has been deleted, moved or hidden by a mount.
func OS() FS { return osFS{} }

type osFS struct{}

type osFile struct{ *os.File }

func openPath(path string, flags int) (*os.File, error) {
	var descriptor int
	err := runAt("open", path, func(directory int, name string) (err error) {
		descriptor, err = unix.Openat(directory, name, flags|unix.O_CLOEXEC, filePermissions)
		return err
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), filepath.Clean(path)), nil
}

func openOSFile(path string, flags int) (File, error) {
	file, err := openPath(path, flags)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (o osFS) Create(path string) (File, error) {
	file, err := openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	if err = InheritOwner(file, filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close(), o.Remove(path))
	}
	return file, nil
}

func (osFS) Open(path string) (File, error) { return openOSFile(path, os.O_RDWR) }

func (osFS) OpenReadOnly(path string) (File, error) { return openOSFile(path, os.O_RDONLY) }

func (osFS) Rename(oldPath, newPath string) error {
	relativePath, err := filepath.Rel(filepath.Dir(oldPath), newPath)
	if err != nil {
		return err
	}
	return runAt("rename", oldPath, func(directory int, name string) error {
		return unix.Renameat(directory, name, directory, filepath.Join(filepath.Dir(name), relativePath))
	})
}

func (osFS) Remove(path string) error {
	return runAt("remove", path, func(directory int, name string) error { return unix.Unlinkat(directory, name, 0) })
}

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
	err := runAt("mkdir", path, func(parent int, name string) error { return unix.Mkdirat(parent, name, directoryPermissions) })
	if err != nil {
		return err
	}
	directory, err := openOSFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	return errors.Join(InheritOwner(directory, filepath.Dir(path)), directory.Close())
}

func (osFS) ListDirectory(path string) ([]string, error) {
	directory, err := openPath(path, os.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, directory.Close())
}

func (osFS) SyncDirectory(path string) error {
	directory, err := openPath(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// useDescriptor holds a reference to the descriptor of file, so that a concurrent Close cannot pass its number on to
// another file.
func useDescriptor(file *os.File, call func(descriptor int) error) error {
	var callErr error
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			callErr = retryInterrupted(func() error { return call(int(descriptor)) })
		})
	}
	if err != nil { // only a closed file has no descriptor
		return fs.ErrClosed
	}
	return callErr
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func newPathError(operation, path string, err error) error {
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
