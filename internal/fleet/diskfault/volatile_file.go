package diskfault

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// sharedFile closes its file when the last of its users has closed it.
type sharedFile struct {
	vfs.File
	userCount atomic.Int32
}

func (f *sharedFile) Close() error {
	if f.userCount.Add(-1) > 0 {
		return nil
	}
	return f.File.Close()
}

// volatileFile is a writable file of a VolatileFS.
type volatileFile struct {
	*sharedFile
	fs       *VolatileFS
	identity vfs.Identity

	mutex sync.Mutex
	size  int64
}

func (v *VolatileFS) wrapFile(inner vfs.File, path string) (vfs.File, error) {
	info, err := v.Stat(path)
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	file := &volatileFile{sharedFile: &sharedFile{File: inner}, fs: v, identity: info.Identity, size: info.Size}
	file.userCount.Store(1)
	return file, nil
}

// changeFile saves the bytes from start to end and the size, and calls apply, which returns the new size.
func (f *volatileFile) changeFile(start, end, writtenBytes int64, apply func() int64) error {
	f.fs.power.RLock()
	defer f.fs.power.RUnlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	oldSize := f.size
	oldData := make([]byte, max(min(end, oldSize)-start, 0))
	if _, err := f.ReadAt(oldData, start); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	f.size = apply()

	v := f.fs
	v.mutex.Lock()
	defer v.mutex.Unlock()
	dirty := v.files[f.identity]
	if dirty == nil {
		f.userCount.Add(1)
		dirty = &dirtyFile{handle: f.sharedFile}
		v.files[f.identity] = dirty
	}
	v.sequence++
	dirty.changes = append(dirty.changes, change{sequence: v.sequence, byteCount: writtenBytes, undo: func() error {
		_, err := dirty.handle.WriteAt(oldData, start)
		return errors.Join(err, dirty.handle.Truncate(oldSize))
	}})
	return nil
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (count int, err error) {
	saveError := f.changeFile(offset, offset+int64(len(data)), int64(len(data)), func() int64 {
		count, err = f.File.WriteAt(data, offset)
		return max(f.size, offset+int64(count))
	})
	return count, errors.Join(saveError, err)
}

func (f *volatileFile) Truncate(size int64) (err error) {
	saveError := f.changeFile(size, 1<<62, 0, func() int64 {
		if err = f.File.Truncate(size); err != nil {
			return f.size
		}
		return size
	})
	return errors.Join(saveError, err)
}

func (f *volatileFile) Sync() error {
	return f.fs.runSync(f.File.Sync, func(isSynced func(change) bool) { f.fs.forgetFileLocked(f.identity, isSynced) })
}
