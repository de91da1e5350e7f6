package wal

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	// maxOpenFiles is exceeded only by files that are in use. It covers the last 512 MiB of a log with default options.
	maxOpenFiles = 32
	// idleOpenFiles is the number of files that a periodic call of Maintain leaves open.
	idleOpenFiles = 4
)

// handleCache keeps the most recently used segment files open, so that descriptors do not grow with the log.
type handleCache struct {
	openFile func(path string) (vfs.File, error) // its writes are synchronous

	mutex     sync.Mutex      // never held during I/O
	openFiles []*cachedHandle // least recently used first
}

// cachedHandle is a file that is opened on demand. The cache's mutex guards file, userCount and isClosed.
type cachedHandle struct {
	cache     *handleCache
	path      string
	file      vfs.File // nil while evicted
	userCount int
	isClosed  bool
}

func (c *handleCache) newHandle(path string) *cachedHandle {
	return &cachedHandle{cache: c, path: path}
}

// useFile calls use with the open file. A change and its sync belong in one call, because the kernel may forget a
// writeback error once no descriptor is open.
func (h *cachedHandle) useFile(use func(vfs.File) error) error {
	file, err := h.acquireFile(nil)
	if file == nil && err == nil {
		if file, err = h.cache.makeRoomAndOpen(h.path); err == nil {
			file, err = h.acquireFile(file)
		}
	}
	if err != nil {
		return err
	}
	defer func() {
		h.cache.mutex.Lock()
		defer h.cache.mutex.Unlock()
		h.userCount--
	}()
	return use(file)
}

// acquireFile returns the cached file and counts a user of it. If there is none, it caches opened, which may be nil.
// Otherwise it closes opened.
func (h *cachedHandle) acquireFile(opened vfs.File) (file vfs.File, err error) {
	c := h.cache
	c.mutex.Lock()
	if h.isClosed {
		err = &fs.PathError{Op: "use", Path: h.path, Err: fs.ErrClosed}
	} else if h.file == nil {
		h.file, opened = opened, nil
	}
	if file = h.file; file != nil {
		h.userCount++
		c.removeHandle(h)
		c.openFiles = append(c.openFiles, h)
	}
	c.mutex.Unlock()
	if opened != nil {
		_ = opened.Close() // it was never used
	}
	return file, err
}

func (c *handleCache) removeHandle(h *cachedHandle) {
	if i := slices.Index(c.openFiles, h); i >= 0 {
		c.openFiles = slices.Delete(c.openFiles, i, i+1)
	}
}

// makeRoomAndOpen gives up the cached descriptors if the process has no others, so that the log stays writable.
func (c *handleCache) makeRoomAndOpen(path string) (vfs.File, error) {
	c.evictFiles(maxOpenFiles - 1)
	file, err := c.openFile(path)
	if errors.Is(err, syscall.EMFILE) {
		c.evictFiles(0)
		return c.openFile(path)
	}
	return file, err
}

// evictFiles closes the least recently used files that are not in use, until at most keptCount are open.
func (c *handleCache) evictFiles(keptCount int) {
	for {
		c.mutex.Lock()
		i := slices.IndexFunc(c.openFiles, func(h *cachedHandle) bool { return h.userCount == 0 })
		if i < 0 || len(c.openFiles) <= keptCount {
			c.mutex.Unlock()
			return
		}
		file := c.openFiles[i].detachFile()
		c.mutex.Unlock()
		_ = file.Close() // the sync that follows every write has reported any error
	}
}

// detachFile removes the file, if it is open, from the cache. The caller holds the mutex, and closes the result.
func (h *cachedHandle) detachFile() vfs.File {
	file := h.file
	h.file = nil
	h.cache.removeHandle(h)
	return file
}

// ReadAt implements io.ReaderAt.
func (h *cachedHandle) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = h.useFile(func(file vfs.File) (err error) {
		count, err = file.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

// writeAndSync returns when data is durable.
func (h *cachedHandle) writeAndSync(data []byte, offset int64) error {
	return h.useFile(func(file vfs.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

// truncateAndSync returns when the new size is durable.
func (h *cachedHandle) truncateAndSync(size int64) error {
	return h.useFile(func(file vfs.File) error {
		if err := file.Truncate(size); err != nil {
			return err
		}
		return file.Sync()
	})
}

// Close makes all uses of the file fail, including those in progress.
func (h *cachedHandle) Close() error {
	h.cache.mutex.Lock()
	h.isClosed = true
	file := h.detachFile()
	h.cache.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
