package pebblestore

import (
	"io/fs"
	"sync"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// sharedDescriptor is the one open file of a table, through which Pebble reads too. So Pebble can read a table that another
// program has deleted, and keeps no deleted file open after its repair.
type sharedDescriptor struct {
	// File is the first one. The methods below, which are all that Pebble calls for random reads, use current instead.
	pebblevfs.File

	mutex sync.RWMutex
	// current is nil once the table is released.
	current pebblevfs.File
}

// replaceFile closes the current file, after the reads in progress.
func (d *sharedDescriptor) replaceFile(file pebblevfs.File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_ = d.current.Close() // it is read-only
	d.current = file
}

func useDescriptor[T any](d *sharedDescriptor, use func(pebblevfs.File) (T, error)) (result T, err error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.current == nil {
		return result, fs.ErrClosed
	}
	return use(d.current)
}

// ReadAt implements io.ReaderAt.
func (d *sharedDescriptor) ReadAt(data []byte, offset int64) (int, error) {
	return useDescriptor(d, func(file pebblevfs.File) (int, error) { return file.ReadAt(data, offset) })
}

// Stat implements pebblevfs.File.
func (d *sharedDescriptor) Stat() (pebblevfs.FileInfo, error) {
	return useDescriptor(d, pebblevfs.File.Stat)
}

// Prefetch implements pebblevfs.File.
func (d *sharedDescriptor) Prefetch(offset, length int64) error {
	_, err := useDescriptor(d, func(file pebblevfs.File) (any, error) { return nil, file.Prefetch(offset, length) })
	return err
}

// Fd implements pebblevfs.File. It hides a number that replaceFile would invalidate.
func (*sharedDescriptor) Fd() uintptr { return pebblevfs.InvalidFd }

// Close implements io.Closer, and leaves the file open for tableFiles.
func (*sharedDescriptor) Close() error { return nil }
