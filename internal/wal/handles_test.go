package wal

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// countingFS counts open files, and refuses to open more than limit.
type countingFS struct {
	vfs.FS
	limit     int64
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	filesystem *countingFS
}

func (f *countingFS) countFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	if f.openCount.Load() >= f.limit {
		return nil, syscall.EMFILE
	}
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	f.openCount.Add(1)
	return countedFile{File: file, filesystem: f}, nil
}

func (f *countingFS) Create(path string) (vfs.File, error) { return f.countFile(path, f.FS.Create) }

func (f *countingFS) Open(path string) (vfs.File, error) { return f.countFile(path, f.FS.Open) }

func (f *countingFS) requireOpenCount(t *testing.T, maxCount int64) {
	t.Helper()
	if count := f.openCount.Load(); count > maxCount {
		t.Fatalf("%d files are open, expected at most %d", count, maxCount)
	}
}

func (f countedFile) Close() error {
	f.filesystem.openCount.Add(-1)
	return f.File.Close()
}

// writeLongLog writes entryCount entries to group 1, one in each batch.
func writeLongLog(t *testing.T, log *Log, entryCount uint64) {
	for entryIndex := uint64(1); entryIndex <= entryCount; entryIndex++ {
		var batch Batch
		batch.AppendEntries(1, []wire.Entry{buildEntry(1, entryIndex)}, 0)
		require.NoError(t, log.Write(&batch))
		runMaintenance(t, log)
	}
}

func TestOpenFilesDoNotGrowWithTheLog(t *testing.T) {
	const entryCount, readerCount, sealFileCount = 1000, 4, 1
	filesystem := &countingFS{FS: newTestMemory(), limit: 1000}
	options := newTestOptions(filesystem, newRandom(1))
	log, _ := openTestLog(t, options)
	writeLongLog(t, log, entryCount)
	if segmentCount := len(log.index.segments); segmentCount < 80 {
		t.Fatalf("the log has %d segments, expected at least 80", segmentCount)
	}
	filesystem.requireOpenCount(t, maxOpenFiles+sealFileCount)
	require.NoError(t, log.Close())

	log, _ = openTestLog(t, options)
	var readers sync.WaitGroup
	for reader := range uint64(readerCount) {
		readers.Go(func() {
			for i := range uint64(entryCount) {
				if err := checkEntry(log, 1, 1+(i*37+reader)%entryCount); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for entryIndex := range uint64(100) {
		require.NoError(t, errors.Join(writeBusyEntry(log, entryIndex+1), log.Maintain()))
	}
	readers.Wait()
	filesystem.requireOpenCount(t, maxOpenFiles+sealFileCount+readerCount)
	runMaintenance(t, log)
	require.NoError(t, log.Maintain())
	filesystem.requireOpenCount(t, idleOpenFiles+sealFileCount)
	require.NoError(t, log.Close())
	filesystem.requireOpenCount(t, 0)
}

func TestLogIsUsableWhileProcessHasNoSpareDescriptors(t *testing.T) {
	filesystem := &countingFS{FS: newTestMemory(), limit: 1000}
	log, _ := openTestLog(t, newTestOptions(filesystem, newRandom(1)))
	writeLongLog(t, log, 200)
	require.NoError(t, log.Maintain())
	filesystem.limit = filesystem.openCount.Load()
	for entryIndex := uint64(1); entryIndex <= 200; entryIndex++ {
		require.NoError(t, checkEntry(log, 1, entryIndex))
	}
	for entryIndex := range uint64(15) { // enough to start another segment
		require.NoError(t, writeBusyEntry(log, entryIndex+1))
	}
}
