package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

const (
	compactionCategory, restoreCategory = "pebble-compaction", "pebblestore-restore"
	flushCategory                       = "pebble-memtable-flush"
	// failureDelay paces Pebble, which repeats a failed flush, compaction or scan of its tables' statistics at once.
	failureDelay = 100 * time.Millisecond
)

// failureFS fails the database at the first error of Pebble's own log, before Pebble sees it. Pebble would end some of
// those with a fatal error of the runtime, which names no cause. It retries the writes of its other files by itself.
// All writes but those of a restore may use the reserve.
type failureFS struct {
	pebblevfs.FS
	database      *Database
	readerOptions *sstable.ReaderOptions
}

// Open implements pebblevfs.FS.
func (fs failureFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if !isTableFile(name) {
		return file, err
	} else if err != nil {
		return nil, fs.database.delayReadError(err)
	}
	if file = (pacedReader{File: file, database: fs.database}); isBlobFile(name) {
		return file, nil
	}
	return tableReader{File: file, path: name, options: fs.readerOptions}, nil
}

// errUnreadableTable tells the errors of a compaction's inputs from those of its outputs.
var errUnreadableTable = errors.New("read a table or a blob file")

// delayReadError returns err at once during Open, which repeats no read, and may meet many damaged files. An error
// of a sharedDescriptor passes it twice.
func (d *Database) delayReadError(err error) error {
	if err == nil || !d.isOpen.Load() || errors.Is(err, io.EOF) || errors.Is(err, errUnreadableTable) {
		return err
	}
	time.Sleep(failureDelay)
	return fmt.Errorf("%w: %w", errUnreadableTable, err)
}

// pacedReader delays the errors of a table or a blob file.
type pacedReader struct {
	pebblevfs.File
	database *Database
}

// ReadAt implements io.ReaderAt.
func (r pacedReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(data, offset)
	return count, r.database.delayReadError(err)
}

// Stat implements pebblevfs.File.
func (r pacedReader) Stat() (pebblevfs.FileInfo, error) {
	info, err := r.File.Stat()
	return info, r.database.delayReadError(err)
}

// Create implements pebblevfs.FS.
func (fs failureFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	if isBlobFile(name) {
		if err := fs.database.checkBlobSpace(category, 0); err != nil {
			return nil, err
		}
	}
	watched := watchedFile{
		database: fs.database, isLog: isLogFile(name), usesReserve: category != restoreCategory, isCompaction: category == compactionCategory,
	}
	if isTableFile(name) && fs.database.isOpen.Load() {
		watched.keptFileCount = 1 // for the manifest, whose failure ends the process, and for the next Open
	}
	if err := watched.runWrite(func() (err error) {
		watched.File, err = fs.FS.Create(name, category)
		return err
	}); err != nil {
		return nil, err
	}
	if isBlobFile(name) {
		watched.usesReserve, watched.isCompaction = true, false // blobWriter decides whether it may come to that
		writer := &blobWriter{pacedFile: pacedFile{File: watched, database: fs.database, category: category}}
		if category == rewriteCategory {
			output := &rewriteOutput{blobWriter: writer, path: name}
			fs.database.rewrites.output.Store(output)
			return output, nil
		}
		return writer, nil
	}
	if isTableFile(name) || category == restoreCategory {
		return &pacedFile{File: watched, database: fs.database, category: category}, nil
	}
	return watched, nil
}

// ReuseForWrite implements pebblevfs.FS. Pebble reuses only the files of its log.
func (fs failureFS) ReuseForWrite(oldName, name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	if errors.Is(err, os.ErrNotExist) { // another program has deleted the obsolete log
		return fs.Create(name, category)
	}
	if err != nil {
		return nil, fs.database.recordFailure(err)
	}
	return watchedFile{File: file, database: fs.database, isLog: true, usesReserve: true}, nil
}

// OpenDir implements pebblevfs.FS. The creation of a log file ends with a sync of its directory.
func (fs failureFS) OpenDir(name string) (pebblevfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{File: file, database: fs.database, isLog: true}, nil
}

// Remove implements pebblevfs.FS. The space of a table returns to the reserve before the host's log can take it.
func (fs failureFS) Remove(name string) error {
	err := fs.FS.Remove(name)
	if isTableFile(name) && fs.database.isOpen.Load() {
		fs.database.reserve.refillFiles()
	}
	return err
}

// MkdirAll implements pebblevfs.FS.
func (fs failureFS) MkdirAll(path string, permissions os.FileMode) error {
	return fs.database.reserve.runWrite(0, func() error { return fs.FS.MkdirAll(path, permissions) })
}

type watchedFile struct {
	pebblevfs.File
	database                         *Database
	isLog, usesReserve, isCompaction bool
	keptFileCount                    int
}

func (f watchedFile) runWrite(write func() error) error {
	if f.isCompaction { // it returns the space at its end, but must leave that of the next flush
		f.keptFileCount += int((f.database.flusher.countPendingBytes() + reserveFileBytes - 1) / reserveFileBytes)
	}
	if f.usesReserve {
		return f.checkResult(f.database.reserve.runWrite(f.keptFileCount, write))
	}
	return f.checkResult(write())
}

func (f watchedFile) checkResult(err error) error {
	switch {
	case err != nil && f.isLog:
		return f.database.recordFailure(err)
	case err != nil:
		time.Sleep(failureDelay)
	}
	return err
}

// maxCopyBytes keeps the copies that Write passes on in the processor's cache.
const maxCopyBytes = 256 << 10

// Write implements io.Writer. Each attempt gets a copy of data, because a pebblevfs.File may modify its argument.
func (f watchedFile) Write(data []byte) (totalCount int, err error) {
	buffer := arraypool.Borrow(min(len(data), maxCopyBytes))
	defer arraypool.Return(buffer)
	err = f.runWrite(func() error {
		for chunk := range slices.Chunk(data[totalCount:], maxCopyBytes) {
			count, err := f.File.Write(append(*buffer, chunk...))
			if totalCount += count; err != nil {
				return err
			}
		}
		return nil
	})
	return totalCount, err
}

// Preallocate implements pebblevfs.File, and does nothing. Pebble would allocate the size of a full memtable for each log
// file, also for the seven small memtables with which every run begins.
func (watchedFile) Preallocate(_, _ int64) error { return nil }

// Sync implements pebblevfs.File.
func (f watchedFile) Sync() error { return f.checkResult(f.File.Sync()) }

// SyncData implements pebblevfs.File.
func (f watchedFile) SyncData() error { return f.checkResult(f.File.SyncData()) }

// watchEvents returns listener with the handlers that fail the database.
func (d *Database) watchEvents(listener pebble.EventListener) *pebble.EventListener {
	handleCorruption, handleError := listener.DataCorruption, listener.BackgroundError
	d.flusher.addHandlers(&listener)
	listener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		d.markDamaged()
		handleCorruption(info) // the default one fails the database too
		_ = d.recordFailure(info.Details)
	}
	listener.BackgroundError = func(err error) {
		if d.failure.Load() != nil {
			time.Sleep(failureDelay) // until the process ends, since Pebble finds damage only after a successful read
			return
		}
		handleError(d.checkReadError(err))
	}
	return &listener
}

func (d *Database) markDamaged() {
	if err := d.directory.markDamaged(); err != nil {
		guard.GetDefaultLogger().Error("marking the database as damaged failed", "error", err)
	}
}

// checkReadError returns err. It fails the database after damage that Pebble does not report, which is that of blob files.
func (d *Database) checkReadError(err error) error {
	if err == nil || err == ErrNotFound { //nolint:errorlint // the frequent case must be fast
		return err
	}
	if d.failure.Load() == nil && (errors.Is(err, errDamagedBlobFile) || pebble.IsCorruptionError(err)) {
		d.markDamaged()
		_ = d.recordFailure(err)
	}
	return err
}
