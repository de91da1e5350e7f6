// Package reserve keeps disk space in a file without content, and releases it to the writes that find the volume full.
package reserve

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// slackBytes is left free for the filesystem's own blocks. It is small, because another program may take it.
const slackBytes = 64 << 10

// maxGrowthBytes bounds the duration of ApproachSize on a filesystem that allocates only by writing.
const maxGrowthBytes = 64 << 20

// File is the reserve of one data directory. Its methods may be called concurrently.
type File struct {
	fs   vfs.FS
	path string
	// semaphore is held during I/O, where waiting for a sync.Mutex would stop the clock of testing/synctest.
	semaphore chan struct{}
	// isAllocated says that the size of the file is known to be disk space. It is checked only once, because a file of
	// zeros always looks sparse under compression.
	isAllocated bool
}

// New returns the reserve of directory, which the caller has locked. It does no I/O.
func New(filesystem vfs.FS, directory string) *File {
	return &File{fs: filesystem, path: filepath.Join(directory, "reserve"), semaphore: make(chan struct{}, 1)}
}

// IsVolumeFull reports whether err is due to a lack of space.
func IsVolumeFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// RunWrite calls write, which allocates about byteCount bytes and must be repeatable. While that fails for lack of
// space, RunWrite shrinks the reserve, to no less than keptBytes, and calls it again.
func (f *File) RunWrite(byteCount, keptBytes int64, write func() error) error {
	for {
		err := write()
		if err == nil || !IsVolumeFull(err) {
			return err
		}
		oldSize, newSize, resizeErr := f.resizeFile(func(size int64) int64 {
			return min(size, max(size-byteCount-slackBytes, keptBytes))
		})
		if resizeErr != nil || newSize == oldSize {
			return err
		}
	}
}

// GetSize returns the size of the reserve.
func (f *File) GetSize() (int64, error) {
	size, _, err := f.resizeFile(func(size int64) int64 { return size })
	return size, err
}

// ApproachSize moves the size toward targetBytes, as far as the volume's freeBytes allow. It returns the old size.
func (f *File) ApproachSize(targetBytes, freeBytes int64) (int64, error) {
	oldSize, _, err := f.resizeFile(func(size int64) int64 {
		return size + min(targetBytes-size, max(freeBytes-2*slackBytes, 0), maxGrowthBytes)
	})
	if IsVolumeFull(err) { // freeBytes is outdated
		err = nil
	}
	return oldSize, err
}

func (f *File) resizeFile(computeSize func(size int64) int64) (oldSize, newSize int64, err error) {
	f.semaphore <- struct{}{}
	defer func() { <-f.semaphore }()
	openFile := f.fs.Open
	info, err := f.fs.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		openFile, err = f.fs.Create, nil
	} else if info.IsSparse && !f.isAllocated { // a copy of the directory may have the size without the blocks
		openFile, info, err = f.fs.Create, vfs.FileInfo{}, f.fs.Remove(f.path)
	}
	if err != nil {
		return 0, 0, err
	}
	f.isAllocated = true
	oldSize = info.Size
	newSize = computeSize(oldSize)
	if newSize == oldSize {
		return oldSize, newSize, nil
	}
	file, err := openFile(f.path)
	if err != nil {
		return oldSize, oldSize, err
	}
	if newSize > oldSize {
		err = vfs.ExtendFile(file, oldSize, newSize-oldSize)
	} else { // a journaling filesystem reuses the blocks only once the truncation is durable
		err = errors.Join(file.Truncate(newSize), file.Sync())
	}
	return oldSize, newSize, errors.Join(err, file.Close())
}
