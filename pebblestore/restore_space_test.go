package pebblestore_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestLogFilesTakeOnlyTheSpaceOfTheirContent(t *testing.T) {
	const stateBytes = 4 << 20
	directory := t.TempDir()
	database, err := pebblestore.Open(directory, pebblestore.Options{Apply: applyQueueCommand, Configure: enableLog(nil).configure})
	require.NoError(t, err)
	appendValues(t, database.NewStore(1), stateBytes/(32<<10), 32<<10)
	require.NoError(t, database.Close())
	var allocatedBytes int64
	for _, path := range listPaths(t, pebblevfs.Default, directory, ".log") {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &status))
		allocatedBytes += status.Blocks * 512
	}
	if allocatedBytes == 0 || allocatedBytes > 4*stateBytes {
		t.Errorf("the log files take %d bytes for a state of %d", allocatedBytes, stateBytes)
	}
}

// measuredVolume reports capacityBytes less the size of the database's files as free.
type measuredVolume struct {
	pebblevfs.FS
	capacityBytes atomic.Int64
}

func (v *measuredVolume) GetDiskUsage(directory string) (pebblevfs.DiskUsage, error) {
	capacityBytes := v.capacityBytes.Load()
	return pebblevfs.DiskUsage{AvailBytes: uint64(max(capacityBytes-measurePath(v, directory), 0)), TotalBytes: uint64(capacityBytes)}, nil
}

func measurePath(fs pebblevfs.FS, path string) (byteCount int64) {
	info, err := fs.Stat(path)
	if err != nil { // Pebble deletes files concurrently
		return 0
	}
	if strings.HasSuffix(path, ".link") { // a hard link takes no space
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		byteCount += measurePath(fs, fs.PathJoin(path, name))
	}
	return byteCount
}

// countTableBytes includes the blob files.
func countTableBytes(database *pebblestore.Database) int64 {
	metrics := database.GetMetrics()
	return metrics.Total().TablesSize + int64(metrics.BlobFiles.LiveSize)
}

func encodeSnapshotOfValues(t *testing.T, keyCount, valueBytes int) []byte {
	source := openDatabase(t, newMemoryFS()).NewStore(1)
	appendValues(t, source, keyCount, valueBytes)
	view, err := source.Snapshot()
	require.NoError(t, err)
	var snapshot bytes.Buffer
	_, err = view.WriteTo(&snapshot)
	require.NoError(t, err, view.(io.Closer).Close())
	return snapshot.Bytes()
}

func TestRestoreThatDoesNotFitFailsAndFreesItsSpace(t *testing.T) {
	const keyCount, valueBytes = 512, 64 << 10
	snapshot := encodeSnapshotOfValues(t, keyCount, valueBytes)
	volume := &measuredVolume{FS: newMemoryFS()}
	volume.capacityBytes.Store(keyCount * valueBytes / 2)
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, Configure: func(options *pebble.Options) { options.FS, options.MemTableSize = volume, 1<<20 },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	appendValues(t, database.NewStore(2), 3, 10)
	store := database.NewStore(1)
	if err := store.Restore(bytes.NewReader(snapshot)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Restore of twice the capacity returned %v, expected ENOSPC", err)
	}
	if _, err := countKeys(database.NewStore(1)); !errors.Is(err, pebblestore.ErrUnavailable) {
		t.Errorf("a read after the failed Restore returned %v, expected ErrUnavailable", err)
	}
	if usedBytes := measurePath(volume, "database"); usedBytes > 1<<20 {
		t.Errorf("the database keeps %d bytes after the failed Restore", usedBytes)
	}

	volume.capacityBytes.Store(1 << 30)
	require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
	if restored, other := checkPrefix(t, database, 1), checkPrefix(t, database, 2); restored != keyCount || other != 3 {
		t.Errorf("the groups have the applied indexes %d and %d, expected %d and 3", restored, other, keyCount)
	}
}

func TestRepeatedRestoreTakesTheSpaceOfTheOldState(t *testing.T) {
	const keyCount, valueBytes = 256, 64 << 10
	snapshot := encodeSnapshotOfValues(t, keyCount, valueBytes)
	volume := &measuredVolume{FS: newMemoryFS()}
	volume.capacityBytes.Store(keyCount * valueBytes * 3 / 2)
	runSession(t, volume, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		require.NoError(t, store.Restore(bytes.NewReader(snapshot)), store.StoreLabel("label"))
		if err := store.StageSnapshot(1, 0, bytes.NewReader(snapshot)); !errors.Is(err, syscall.ENOSPC) || checkPrefix(t, database, 1) != keyCount {
			t.Fatalf("StageSnapshot returned %v, expected ENOSPC beside an unchanged state", err)
		}
		if err := store.Restore(bytes.NewReader(snapshot)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Restore returned %v, expected ENOSPC", err)
		}
		require.WaitUntil(t, time.Minute, "the removal of the tables", func() bool { return measurePath(volume, "database") < 1<<20 })
	})
	runSession(t, volume, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		_, viewErr := countKeys(store)
		_, getErr := store.Get([]byte("000000010"))
		if !errors.Is(viewErr, pebblestore.ErrUnavailable) || !errors.Is(getErr, pebblestore.ErrUnavailable) {
			t.Errorf("View returned %v and Get %v after a restart, expected ErrUnavailable", viewErr, getErr)
		}
		require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(snapshot)))
		_, loadErr := store.LoadAppliedIndex()
		_, getErr = store.Get([]byte("000000010"))
		require.NoError(t, loadErr, getErr)
		if label, err := store.LoadLabel(); label != "label" {
			t.Errorf("the label is %q with error %v, expected the earlier one", label, err)
		}
	})
}

func TestSmallRestoreSucceedsWhileTheReserveCoversTheBatchesOfOtherGroups(t *testing.T) {
	checkSmallRestore(t, 1<<30)
}

func TestSmallRestoreSucceedsWithoutAReserve(t *testing.T) { checkSmallRestore(t, 1<<20) }

func TestTinyRestoreAndItsLabelNeedNoFlushThatDoesNotFit(t *testing.T) {
	snapshot := encodeSnapshotOfValues(t, 3, 10)
	runInBubble(t, func(t *testing.T) {
		database := openBesideUnflushedBatches(t, 1<<20, false)
		restored, staged := database.NewStore(1), database.NewStore(3)
		require.NoError(t, restored.StoreLabel("label"), restored.Restore(bytes.NewReader(snapshot)))
		require.NoError(t, staged.StageSnapshot(1, 0, bytes.NewReader(snapshot)), staged.StoreLabel("label"), staged.CommitStaged(1))
		for _, store := range []*pebblestore.Store{restored, staged} {
			if index, err := store.SyncState(); index != 3 || err != nil {
				t.Errorf("SyncState returned %d with error %v, expected 3", index, err)
			}
		}
		if flushCount := database.GetMetrics().Flush.Count; flushCount > 0 {
			t.Errorf("the database has flushed %d times, expected never", flushCount)
		}
	})
}

func checkSmallRestore(t *testing.T, initialBytes int64) {
	const keyCount, valueBytes = 16, 64 << 10
	small, large := encodeSnapshotOfValues(t, keyCount, valueBytes), encodeSnapshotOfValues(t, 7*keyCount, valueBytes)
	for name, hasLog := range map[string]bool{"default": false, "with Pebble's log": true} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) { // no timed flush is due
				database := openBesideUnflushedBatches(t, initialBytes, hasLog)
				require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(small)))
				if index := checkPrefix(t, database, 1); index != keyCount {
					t.Errorf("the applied index is %d, expected %d", index, keyCount)
				}
				if err := database.NewStore(3).Restore(bytes.NewReader(large)); !errors.Is(err, syscall.ENOSPC) {
					t.Errorf("a Restore of more than the free space returned %v, expected ENOSPC", err)
				}
			})
		})
	}
}

// openBesideUnflushedBatches returns a database that has 8 MiB of group 2 in its memtables, and whose volume has 6 MiB
// free. The volume has initialBytes during Open, of which the reserve takes up to half.
func openBesideUnflushedBatches(t *testing.T, initialBytes int64, hasLog bool) *pebblestore.Database {
	const keyCount, valueBytes, freeBytes = 128, 64 << 10, 6 << 20
	volume := &measuredVolume{FS: newMemoryFS()}
	volume.capacityBytes.Store(initialBytes)
	database := openDatabase(t, configuredFS{volume, func(options *pebble.Options) {
		options.DisableWAL, options.MemTableSize = !hasLog, 32<<20
	}})
	store := database.NewStore(2)
	appendValues(t, store, keyCount, valueBytes)
	_, err := store.SyncState() // Pebble writes its log asynchronously
	require.NoError(t, err)
	if flushCount := database.GetMetrics().Flush.Count; flushCount > 0 {
		t.Fatalf("the database has flushed %d times, expected never", flushCount)
	}
	volume.capacityBytes.Store(1 << 30)
	usage, err := volume.GetDiskUsage("database")
	require.NoError(t, err)
	volume.capacityBytes.Add(freeBytes - int64(usage.AvailBytes))
	return database
}

func TestRestoreWritesItsStateOnce(t *testing.T) {
	const keyCount, valueBytes = 1000, 4 << 10
	snapshot := encodeSnapshotOfValues(t, keyCount, valueBytes)
	var writtenBytes atomic.Int64
	runSession(t, byteCountingFS{newMemoryFS(), &writtenBytes}, func(database *pebblestore.Database) {
		require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(snapshot)), database.Flush())
		checkPrefix(t, database, 1)
	})
	if actual, limit := writtenBytes.Load(), int64(len(snapshot))*11/10; actual > limit {
		t.Errorf("the database has written %d bytes, expected at most %d", actual, limit)
	}
}
