// Package snapshot stores the snapshot payloads that are too large for the write-ahead log, one file each.
// docs/internals/disk-format.md describes the files.
//
// The package starts no goroutine. Calls that concern different files may run concurrently.
package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// ErrCorrupt reports a snapshot file that is missing, is too short, has a bad sector or fails a checksum.
var ErrCorrupt = errors.New("snapshot file is corrupt")

const (
	directoryName = "snapshots"
	filePrefix    = "snapshot-"
	// A larger file is freed in steps: freeing it at once stalls other syncs for a time proportional to its size.
	truncationStepBytes = 16 << 20
)

// Store is the snapshot subdirectory of a data directory.
type Store struct {
	fs              vfs.FS
	directory       string
	reserve         *reserve.File
	logReserveBytes atomic.Int64
	// Budget, if it is set before the first use, schedules the writes and the removal of large files.
	Budget *iobudget.Budget
	Ledger reserve.Ledger

	mutex         sync.Mutex
	readerCounts  map[string]int // by path
	payloads      map[wire.GroupID]payloadSizes
	usage         Usage
	databases     map[wire.GroupID]bool
	reservedBytes int64
}

func formatFileName(group wire.GroupID, file uint64) string {
	return fmt.Sprintf("%s%d-%016x", filePrefix, group, file)
}

func (s *Store) formatPath(group wire.GroupID, file uint64) string {
	return filepath.Join(s.directory, formatFileName(group, file))
}

// OpenStore creates the subdirectory if necessary, and deletes the files that no snapshot in groups names. The caller
// holds the lock on dataDirectory.
func OpenStore(filesystem vfs.FS, dataDirectory string, groups []wire.StoredGroup) (*Store, error) {
	s := &Store{
		fs: filesystem, directory: filepath.Join(dataDirectory, directoryName), readerCounts: map[string]int{},
		payloads: map[wire.GroupID]payloadSizes{}, databases: map[wire.GroupID]bool{}, reserve: reserve.New(filesystem, dataDirectory),
	}
	if err := s.removeUnreferencedFiles(groups); err != nil {
		return nil, fmt.Errorf("open snapshot directory %q: %w", s.directory, err)
	}
	return s, nil
}

// SyncFiles makes the snapshot files in dataDirectory durable, which a tool that copied them probably did not.
func SyncFiles(filesystem vfs.FS, dataDirectory string) error {
	directory := filepath.Join(dataDirectory, directoryName)
	names, err := filesystem.ListDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, filePrefix) {
			err = vfs.SyncFile(filesystem, filepath.Join(directory, name))
		}
	}
	if err != nil {
		return err
	}
	return filesystem.SyncDirectory(directory)
}

// UnreferencedFile is a snapshot file that the log does not name.
type UnreferencedFile struct {
	Path  string // relative to the data directory
	Group wire.GroupID
}

// ListUnreferencedFiles returns the snapshot files in dataDirectory that no snapshot in groups names.
func ListUnreferencedFiles(filesystem vfs.FS, dataDirectory string, groups []wire.StoredGroup) (files []UnreferencedFile, err error) {
	names, err := filesystem.ListDirectory(filepath.Join(dataDirectory, directoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	isReferenced := map[string]bool{}
	for i := range groups {
		if file := groups[i].Snapshot.File; file != 0 {
			isReferenced[formatFileName(groups[i].ID, file)] = true
		}
	}
	for _, name := range names {
		var group wire.GroupID
		if _, parseErr := fmt.Sscanf(name, filePrefix+"%d-", &group); parseErr == nil && !isReferenced[name] {
			files = append(files, UnreferencedFile{Path: filepath.Join(directoryName, name), Group: group})
		}
	}
	return files, err
}

func (s *Store) removeUnreferencedFiles(groups []wire.StoredGroup) error {
	if err := s.fs.MakeDirectory(s.directory); err != nil {
		return err
	}
	for i := range groups {
		if file := groups[i].Snapshot.File; file != 0 {
			s.recordPayloadSize(groups[i].ID, file, payloadSize{int64(groups[i].Snapshot.Size), true})
		}
	}
	dataDirectory := filepath.Dir(s.directory)
	files, err := ListUnreferencedFiles(s.fs, dataDirectory, groups)
	for _, file := range files {
		err = errors.Join(err, s.fs.Remove(filepath.Join(dataDirectory, file.Path)))
	}
	return err
}

// createFile also creates the subdirectory, if that alone has been deleted.
func (s *Store) createFile(path string) (vfs.File, error) {
	handle, err := s.fs.Create(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return handle, err
	}
	if _, err = s.fs.ListDirectory(filepath.Dir(s.directory)); err != nil {
		return nil, err
	}
	if err = s.fs.MakeDirectory(s.directory); err != nil {
		return nil, err
	}
	return s.fs.Create(path)
}

// Remove deletes a snapshot file, if it exists. The caller must first make the snapshot that replaces it durable.
// Readers that are already open can still read the whole file.
func (s *Store) Remove(group wire.GroupID, file uint64) error {
	path := s.formatPath(group, file)
	defer s.recordPayloadSize(group, file, payloadSize{})
	info, err := s.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.Size <= truncationStepBytes {
		return s.fs.Remove(path)
	}
	handle, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	if err = s.fs.Remove(path); err == nil && s.addReaders(path, 0) == 0 {
		for size := info.Size - truncationStepBytes; size > 0 && err == nil; size -= truncationStepBytes {
			err = s.Budget.Run(iobudget.Background, 0, func() error { return errors.Join(handle.Truncate(size), handle.Sync()) })
		}
	}
	return errors.Join(err, handle.Close())
}

// addReaders changes and returns the number of readers of path.
func (s *Store) addReaders(path string, delta int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.readerCounts[path] + delta
	if s.readerCounts[path] = count; count == 0 {
		delete(s.readerCounts, path)
	}
	return count
}
