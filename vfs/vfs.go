// Package vfs is the filesystem interface through which termraft does all disk I/O. It has three implementations: the
// operating system (OS), a deterministic model of a disk that loses unsynced data (Memory), and a wrapper that injects
// errors and delays into either (WithFaults).
package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// ErrLocked reports that a directory is already locked.
var ErrLocked = errors.New("directory is locked by another host or tool")

// FS is a filesystem. Its methods are safe for concurrent use. Errors wrap fs.ErrNotExist and fs.ErrExist where those
// apply. The effects of Create, Rename and Remove are durable only after SyncDirectory. An FS should also implement
// [SpaceMeasurer].
type FS interface {
	// Create creates an empty file for reading and writing. It fails if path exists.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenReadOnly opens an existing file for reading.
	OpenReadOnly(path string) (File, error)
	// Stat describes a file or directory.
	Stat(path string) (FileInfo, error)
	// Rename atomically renames a file within its directory, replacing newPath if it exists.
	Rename(oldPath, newPath string) error
	// Remove deletes a file.
	Remove(path string) error
	// MakeDirectory durably creates a directory and its missing parents. It succeeds if the directory exists.
	MakeDirectory(path string) error
	// ListDirectory returns the names of the files and subdirectories in a directory, in ascending order.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the entries of a directory durable.
	SyncDirectory(path string) error
	// LockDirectory takes an exclusive lock that lasts until it is closed or the process ends. It does not wait: if
	// the lock is held, the error wraps ErrLocked.
	LockDirectory(path string) (io.Closer, error)
}

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Truncate sets the size. Added bytes read as zero and need not occupy disk space.
	Truncate(size int64) error
	// Sync makes the content and size durable. After an error, the unsynced writes may remain readable and yet never
	// become durable, even if a later Sync succeeds.
	Sync() error
}

// FileInfo describes a file or directory.
type FileInfo struct {
	Size             int64
	Identity         Identity
	ModificationTime int64 // nanoseconds on OS, a counter on Memory; meaningful only in a test for equality
	IsDirectory      bool
	// IsSparse says that the file occupies less disk space than Size. An FS that cannot tell leaves it unset.
	IsSparse bool
}

// IsDataLoss reports whether an error from opening or reading a file means that the data is gone. A bad sector gives
// EIO. Damaged metadata gives EBADMSG or EUCLEAN on ext4, XFS and f2fs.
func IsDataLoss(err error) bool {
	causes := []error{fs.ErrNotExist, syscall.EIO, syscall.EBADMSG, errCorruptMetadata}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// SyncFile makes the content of the existing file at path durable. It opens the file for writing.
func SyncFile(filesystem FS, path string) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadFile returns the content of the file at path.
func ReadFile(filesystem FS, path string) ([]byte, error) {
	info, err := filesystem.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := filesystem.OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size)
	if _, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size), content); err != nil {
		err = fmt.Errorf("read %s: %w", path, err)
	}
	return content, errors.Join(err, file.Close())
}
