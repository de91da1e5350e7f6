package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

const (
	// descriptorLimitDivisor gives the tables of a database an eighth of the process's descriptors.
	descriptorLimitDivisor = 8
	// maxListingAge is the interval of the checks without a sync. It also bounds the reuse of a listing, since two changes
	// of a directory can have one modification time.
	maxListingAge = time.Second
	// maxRetryDelay bounds the backoff after failed copies of one table.
	maxRetryDelay = 16 * time.Second
)

// tableFiles keeps a descriptor of each table until Pebble removes it. If another program deletes a table, that
// descriptor has the only copy of its content, from which the file is written again, unless its link in linkDirectory remains.
type tableFiles struct {
	directory directory
	// tables maps a path to its *tableFile.
	tables sync.Map
	// spareDescriptorCount is the number of further tables that may be kept open.
	spareDescriptorCount atomic.Int64
	// listingSemaphore guards lastListing, and is held during a listing, so that the callers that wait share the next one.
	listingSemaphore chan struct{}
	lastListing      directoryListing
	// listingCount counts the listings that have begun.
	listingCount atomic.Uint64

	// stopWatcher is nil until watchTables has started.
	stopWatcher context.CancelFunc
	watcher     sync.WaitGroup
}

type tableFile struct {
	// semaphore guards the other fields, and is held during I/O, like that of reserve.
	semaphore chan struct{}
	// descriptor is nil if none was available.
	descriptor *sharedDescriptor
	// isComplete is set from the end of Pebble's writes until it removes the table.
	isComplete bool
	// failedCopy is zero unless the last copy has failed.
	failedCopy failedCopy
}

type failedCopy struct {
	err        error
	failedAt   time.Time
	retryDelay time.Duration
}

// directoryListing describes a listing after which no table was missing.
type directoryListing struct {
	number                uint64
	startedAt, modifiedAt time.Time
}

// isTableFile includes blob files.
func isTableFile(path string) bool {
	return strings.HasSuffix(path, ".sst") || isBlobFile(path)
}

// startTracking must precede Pebble's first write, and be followed by stopTracking.
func (t *tableFiles) startTracking() error {
	d := t.directory
	t.spareDescriptorCount.Store(int64(readDescriptorLimit() / descriptorLimitDivisor))
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if isTableFile(name) {
			t.addTable(d.joinPath(name), true)
		}
	}
	var ctx context.Context
	ctx, t.stopWatcher = context.WithCancel(context.Background())
	t.watcher.Go(func() { t.watchTables(ctx) })
	return err
}

// watchTables repairs the tables of a database that rarely syncs. It logs only the first of consecutive errors.
func (t *tableFiles) watchTables(ctx context.Context) {
	hasFailed := false
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(maxListingAge):
		}
		err := t.repairTablesIfChanged(t.repairTableWithBackoff)
		if err != nil && !hasFailed {
			guard.GetDefaultLogger().Error("repairing the tables of the database failed, and will be retried", "directory", t.directory.path, "error", err)
		}
		hasFailed = err != nil
	}
}

// repairTableWithBackoff returns the error of a failed copy until its retry is due and fits, since a copy that does not
// fit fills the volume and depletes the reserve. The delay is for errors that the free space does not predict, like EDQUOT.
func (t *tableFiles) repairTableWithBackoff(path string) (err error) {
	t.accessTable(path, func(table *tableFile) {
		last := table.failedCopy
		if last.err != nil && (time.Since(last.failedAt) < last.retryDelay || !t.hasSpaceForCopy(table.descriptor)) {
			err = last.err
		}
	})
	if err != nil {
		return err
	}
	return t.repairTable(path)
}

// hasSpaceForCopy leaves reserveFileBytes for other writers. It returns true if a size is unknown.
func (t *tableFiles) hasSpaceForCopy(source pebblevfs.File) bool {
	info, statErr := source.Stat()
	usage, err := t.directory.fs.GetDiskUsage(t.directory.path)
	return statErr != nil || err != nil || usage.TotalBytes == 0 || usage.AvailBytes >= uint64(info.Size())+reserveFileBytes
}

func (t *tableFiles) addTable(path string, isComplete bool) {
	table := &tableFile{semaphore: make(chan struct{}, 1), isComplete: isComplete}
	if t.spareDescriptorCount.Add(-1) >= 0 {
		if file, err := t.directory.fs.Open(path, pebblevfs.RandomReadsOption); err == nil {
			table.descriptor = &sharedDescriptor{File: file, current: file}
		}
	}
	if table.descriptor == nil {
		t.spareDescriptorCount.Add(1)
	}
	t.directory.addLink(path)
	t.tables.Store(path, table)
}

// accessTable calls access with the semaphore of the table at path, if there is one.
func (t *tableFiles) accessTable(path string, access func(*tableFile)) {
	value, _ := t.tables.Load(path)
	if table, isKnown := value.(*tableFile); isKnown {
		table.semaphore <- struct{}{}
		defer func() { <-table.semaphore }()
		access(table)
	}
}

// findDescriptor returns nil unless the table at path is complete and kept open.
func (t *tableFiles) findDescriptor(path string) (descriptor *sharedDescriptor) {
	t.accessTable(path, func(table *tableFile) {
		if table.isComplete {
			descriptor = table.descriptor
		}
	})
	return descriptor
}

// releaseTable waits for a repair in progress.
func (t *tableFiles) releaseTable(path string) {
	t.accessTable(path, func(table *tableFile) {
		if table.descriptor != nil {
			table.descriptor.replaceFile(nil)
			t.spareDescriptorCount.Add(1)
		}
		table.descriptor, table.isComplete, table.failedCopy = nil, false, failedCopy{}
		t.tables.Delete(path)
	})
}

// measureBytes includes the obsolete tables that Pebble still keeps.
func (t *tableFiles) measureBytes() (byteCount uint64) {
	for key := range t.tables.Range {
		path, _ := key.(string)
		if info, err := t.directory.fs.Stat(path); err == nil {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}

// removeTable must precede Pebble's own removal of path.
func (t *tableFiles) removeTable(path string) {
	if t.releaseTable(path); isTableFile(path) {
		_ = t.directory.fs.Remove(t.directory.getLinkPath(path)) // it may be missing, and Close removes the rest
	}
}

func (t *tableFiles) stopTracking() {
	if t.stopWatcher != nil {
		t.stopWatcher()
		t.watcher.Wait()
		_ = t.directory.removeLinks() // the next Open repeats it
	}
	for key := range t.tables.Range {
		path, _ := key.(string)
		t.releaseTable(path)
	}
}

// repairTablesIfChanged skips the listing of an unchanged directory, since each of thousands of groups may sync.
func (t *tableFiles) repairTablesIfChanged(repairTable func(path string) error) error {
	earlierCount := t.listingCount.Load()
	t.listingSemaphore <- struct{}{}
	defer func() { <-t.listingSemaphore }()
	last := t.lastListing
	if last.number > earlierCount {
		return nil
	}
	info, err := t.directory.fs.Stat(t.directory.path)
	if err != nil {
		return err
	}
	next := directoryListing{startedAt: time.Now(), modifiedAt: info.ModTime()}
	// A directory in memory has no modification time.
	if !next.modifiedAt.IsZero() && last.modifiedAt.Equal(next.modifiedAt) && next.startedAt.Sub(last.startedAt) < maxListingAge {
		return nil
	}
	next.number = t.listingCount.Add(1)
	if err = t.repairTables(repairTable); err == nil {
		t.lastListing = next
	}
	return err
}

func (t *tableFiles) repairTables(repairTable func(path string) error) error {
	names, err := t.directory.fs.List(t.directory.path)
	if err != nil {
		names = nil // repairTable checks each table, for which it needs no descriptor
	}
	isListed := make(map[string]bool, len(names))
	for _, name := range names {
		isListed[name] = true
	}
	var repairErr error
	for key := range t.tables.Range {
		if path, _ := key.(string); !isListed[t.directory.fs.PathBase(path)] {
			repairErr = errors.Join(repairErr, repairTable(path))
		}
	}
	return repairErr
}

// repairTable writes the table at path again if it is complete, and another program has deleted it.
func (t *tableFiles) repairTable(path string) (err error) {
	t.accessTable(path, func(table *tableFile) {
		if !table.isComplete {
			return
		}
		if _, err = t.directory.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return
		}
		if t.directory.restoreFromLink(path) == nil {
			table.failedCopy, err = failedCopy{}, nil
		} else if table.descriptor != nil {
			guard.GetDefaultLogger().Warn("a table of the database has been deleted, so it is being written again", "path", path)
			retryDelay := min(max(2*table.failedCopy.retryDelay, maxListingAge), maxRetryDelay)
			table.failedCopy = failedCopy{}
			if err = t.copyTable(table, path); err != nil {
				table.failedCopy = failedCopy{err: err, failedAt: time.Now(), retryDelay: retryDelay}
			} else {
				t.directory.addLink(path)
			}
		}
	})
	if err != nil {
		return fmt.Errorf("the table %q is missing, and cannot be written again: %w", path, err)
	}
	return nil
}

// copyTable also replaces the file of table.descriptor, which keeps the space of the deleted file, unless it cannot open the copy.
func (t *tableFiles) copyTable(table *tableFile, path string) error {
	source := table.descriptor
	info, err := source.Stat()
	if err != nil {
		return err
	}
	d, name := t.directory, t.directory.fs.PathBase(path)
	temporaryName := name + ".copy"
	file, err := d.fs.Create(d.joinPath(temporaryName), pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, io.NewSectionReader(source, 0, info.Size()), info.Size())
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(d.joinPath(temporaryName)))
	}
	descriptor, openErr := d.fs.Open(d.joinPath(temporaryName), pebblevfs.RandomReadsOption) // opening path would wait for table.semaphore
	if err = d.renameEntry(temporaryName, name); openErr != nil {
		return err
	}
	if err != nil {
		return errors.Join(err, descriptor.Close())
	}
	source.replaceFile(descriptor)
	return nil
}

// tableWriter is a table that Pebble is writing.
type tableWriter struct {
	pebblevfs.File
	tables *tableFiles
	path   string
}

// Close implements io.Closer. Pebble deletes the table's inputs afterwards, so the table must exist.
func (w tableWriter) Close() error {
	if err := w.File.Close(); err != nil {
		return err
	}
	w.tables.accessTable(w.path, func(table *tableFile) { table.isComplete = true })
	err := w.tables.repairTable(w.path)
	if err != nil {
		w.tables.releaseTable(w.path) // Pebble repeats the flush or the compaction
	}
	return err
}
