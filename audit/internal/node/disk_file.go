//go:build linux

package node

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	pageBytes   = 4096
	sectorBytes = 512
)

// undoLog holds the durable content of the pages of one file that have changed since their last sync.
type undoLog struct {
	mutex      sync.Mutex
	link       string
	syncedSize int64
	pages      map[int64]*page // by offset
}

type page struct {
	durable [pageBytes]byte
	// hasFailedSync says that, as on Linux, no later sync writes the page unless it is modified again.
	hasFailedSync bool
	// writer is the descriptor that modified the page last.
	writer *file
}

type file struct {
	vfs.File
	disk *disk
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
	for start := offset - offset%pageBytes; start < offset+int64(len(data)); start += pageBytes {
		if f.log.pages[start] == nil {
			f.log.pages[start] = new(page)
			if _, err := f.File.ReadAt(f.log.pages[start].durable[:], start); err != nil && !errors.Is(err, io.EOF) {
				return 0, err
			}
		}
		f.log.pages[start].hasFailedSync, f.log.pages[start].writer, f.hasWritten = false, f, true
	}
	size, err := f.File.WriteAt(data, offset)
	return size, errors.Join(err, injectedErr)
}

// Truncate makes a reduction of the size durable at once, which a filesystem is allowed to do.
func (f *file) Truncate(size int64) error {
	defer f.lockForChange()()
	if err := drawError(f.disk.failures.Load().write); err != nil {
		return err
	}
	f.log.syncedSize = min(f.log.syncedSize, size)
	return f.File.Truncate(size)
}

// Sync covers only the pages of this descriptor if it has written any. That is all that a write with O_DSYNC makes
// durable, and vfs.OpenSynchronous presents such a write as a WriteAt and a Sync.
func (f *file) Sync() error {
	f.disk.waitBeforeSync()
	defer f.lockForChange()()
	if err := drawError(f.disk.failures.Load().sync); err != nil {
		for _, p := range f.log.pages {
			p.hasFailedSync = true
		}
		return err
	}
	info, err := os.Stat(f.log.link)
	if err := errors.Join(err, f.File.Sync()); err != nil {
		return err
	}
	f.log.syncedSize = info.Size()
	maps.DeleteFunc(f.log.pages, func(_ int64, p *page) bool {
		return !p.hasFailedSync && (p.writer == f || !f.hasWritten)
	})
	return nil
}

func (l *undoLog) undoWrites(lossRate float64) error {
	info, err := os.Stat(l.link)
	if err != nil || len(l.pages) == 0 && info.Size() == l.syncedSize {
		return err
	}
	target, err := os.OpenFile(l.link, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for start, p := range l.pages {
		for offset := int64(0); offset < pageBytes && err == nil; offset += sectorBytes {
			if p.hasFailedSync || rand.Float64() < lossRate {
				_, err = target.WriteAt(p.durable[offset:offset+sectorBytes], start+offset)
			}
		}
	}
	size := info.Size()
	if rand.Float64() < lossRate {
		size = l.syncedSize
	}
	return errors.Join(err, target.Truncate(size), target.Close())
}
