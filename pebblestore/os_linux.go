package pebblestore

import (
	"errors"
	"os"
	"syscall"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/yield"
)

// Create implements pebblevfs.FS.
func (fs osFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return osFile{File: file, path: name}, nil
}

type osFile struct {
	pebblevfs.File
	path string
}

// SyncData implements pebblevfs.File. Pebble's own keeps its processor for up to 10 ms, and tables are synced most of the time.
func (f osFile) SyncData() error {
	for {
		if err := yield.SyncDescriptor(int(f.Fd())); err == nil {
			return nil
		} else if !errors.Is(err, syscall.EINTR) {
			return &os.PathError{Op: "fdatasync", Path: f.path, Err: err}
		}
	}
}
