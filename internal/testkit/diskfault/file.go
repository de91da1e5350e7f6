package diskfault

import (
	"errors"
	"math/rand/v2"

	"github.com/lorimer-scheduling/termraft/vfs"
)

type file struct {
	vfs.File
	disk *Disk
	log  *undoLog
	// hasWritten is guarded by log.mutex.
	hasWritten bool
}

func (f *file) lockForChange() (unlock func()) {
	f.disk.powerMutex.RLock()
	f.log.mutex.Lock()
	return func() {
		f.log.mutex.Unlock()
		f.disk.powerMutex.RUnlock()
	}
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := drawError(f.disk.failures.Load().read); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	defer f.lockForChange()()
	injectedErr := drawError(f.disk.failures.Load().write)
	if injectedErr != nil {
		data = data[:rand.IntN(len(data)+1)]
	}
	end := offset + int64(len(data))
	err := f.log.savePages(f.File, offset, end, func(start int64, change *pageChange) {
		change.writtenBytes += min(end, start+pageBytes) - max(offset, start)
		change.hasFailedSync = false
		change.writer = f
		f.hasWritten = true
	})
	if err != nil {
		return 0, err
	}
	count, err := f.File.WriteAt(data, offset)
	if count > 0 {
		f.log.size = max(f.log.size, offset+int64(count))
	}
	return count, errors.Join(err, injectedErr)
}

func (f *file) Truncate(size int64) error {
	defer f.lockForChange()()
	if err := drawError(f.disk.failures.Load().write); err != nil {
		return err
	}
	err := f.log.savePages(f.File, size, f.log.size, func(_ int64, change *pageChange) { change.isTruncated = true })
	if err != nil {
		return err
	}
	if err := f.File.Truncate(size); err != nil {
		return err
	}
	f.log.size = size
	return nil
}

// Sync holds no lock while it waits, so that a power loss can interrupt it.
func (f *file) Sync() error {
	finishSync := f.beginSync()
	f.disk.waitBeforeSync()
	err := drawError(f.disk.failures.Load().sync)
	if err == nil {
		err = f.File.Sync()
	}
	defer f.lockForChange()()
	finishSync(err)
	return err
}

// beginSync covers only the pages of this descriptor if it has written any. That is all that a write with O_DSYNC makes
// durable, and vfs.OpenSynchronous presents such a write as a WriteAt and a Sync.
func (f *file) beginSync() (finishSync func(err error)) {
	defer f.lockForChange()()
	if f.hasWritten {
		return f.log.beginSync(f)
	}
	return f.log.beginSync(nil)
}
