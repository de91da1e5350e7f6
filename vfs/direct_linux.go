package vfs

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directAlignmentBytes is a multiple of the logical block size of common disks.
const directAlignmentBytes = 4096

// directFile writes aligned data around the page cache. Reads and other writes go through it.
type directFile struct {
	File
	direct File
}

func openSynchronousOSFile(path string) (File, error) {
	buffered, err := openOSFile(path, os.O_RDWR|unix.O_DSYNC)
	if err != nil {
		return nil, err
	}
	direct, err := openOSFile(path, os.O_WRONLY|unix.O_DSYNC|unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) { // the filesystem has no direct I/O
		return buffered, nil
	} else if err != nil {
		return nil, errors.Join(err, buffered.Close())
	}
	return directFile{File: buffered, direct: direct}, nil
}

func (f directFile) WriteAt(data []byte, offset int64) (int, error) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data))) //nolint:gosec // G103: only the alignment is used.
	if (int64(address)|int64(len(data))|offset)%directAlignmentBytes != 0 {
		return f.File.WriteAt(data, offset)
	}
	return f.direct.WriteAt(data, offset)
}

func (f directFile) Close() error { return errors.Join(f.File.Close(), f.direct.Close()) }
