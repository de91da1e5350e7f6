package pebblestore_test

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestLogFilesTakeOnlyTheSpaceOfTheirContent(t *testing.T) {
	const stateBytes = 4 << 20
	directory := t.TempDir()
	database, err := pebblestore.Open(directory, pebblestore.Options{Apply: applyQueueCommand})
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
	names, err := v.List(directory)
	freeBytes := v.capacityBytes.Load()
	for _, name := range names {
		if info, err := v.Stat(v.PathJoin(directory, name)); err == nil { // Pebble deletes files concurrently
			freeBytes -= info.Size()
		}
	}
	return pebblevfs.DiskUsage{AvailBytes: uint64(max(freeBytes, 0)), TotalBytes: uint64(v.capacityBytes.Load())}, err
}

// countTableBytes includes the blob files.
func countTableBytes(database *pebblestore.Database) int64 {
	metrics := database.GetMetrics()
	return metrics.Total().TablesSize + int64(metrics.BlobFiles.LiveSize)
}

func encodeSnapshotOfValues(t *testing.T, keyCount, valueBytes int) []byte {
	source := openDatabase(t, pebblevfs.NewMem()).NewStore(1)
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
	volume := &measuredVolume{FS: pebblevfs.NewMem()}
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
	for deadline := time.Now().Add(time.Minute); countTableBytes(database) > 2<<20; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the tables keep %d bytes of the partial state", countTableBytes(database))
		}
	}

	volume.capacityBytes.Store(1 << 30)
	require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
	if restored, other := checkPrefix(t, database, 1), checkPrefix(t, database, 2); restored != keyCount || other != 3 {
		t.Errorf("the groups have the applied indexes %d and %d, expected %d and 3", restored, other, keyCount)
	}
}

func TestSmallRestoreSucceedsWhileTheReserveCoversTheLogOfOtherGroups(t *testing.T) {
	const keyCount, valueBytes = 16, 64 << 10
	database := openBesideUnflushedLog(t, 1<<30)
	require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(encodeSnapshotOfValues(t, keyCount, valueBytes))))
	if index := checkPrefix(t, database, 1); index != keyCount {
		t.Errorf("the applied index is %d, expected %d", index, keyCount)
	}
	err := database.NewStore(3).Restore(bytes.NewReader(encodeSnapshotOfValues(t, 6*keyCount, valueBytes)))
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a Restore whose own flush needs the reserve returned %v, expected ENOSPC", err)
	}
}

// openBesideUnflushedLog returns a database whose log has 8 MiB of group 2, and whose volume has 6 MiB free. The volume
// has initialBytes during Open, of which the reserve takes up to half.
func openBesideUnflushedLog(t *testing.T, initialBytes int64) *pebblestore.Database {
	const keyCount, valueBytes, freeBytes = 128, 64 << 10, 6 << 20
	volume := &measuredVolume{FS: pebblevfs.NewMem()}
	volume.capacityBytes.Store(initialBytes)
	database := openDatabase(t, volume)
	store := database.NewStore(2)
	appendValues(t, store, keyCount, valueBytes)
	_, err := store.SyncState() // Pebble writes its log asynchronously
	require.NoError(t, err)
	if logBytes := database.GetMetrics().WAL.Size; logBytes <= freeBytes {
		t.Fatalf("the unflushed log has %d bytes, expected more than %d", logBytes, freeBytes)
	}
	volume.capacityBytes.Store(1 << 30)
	usage, err := volume.GetDiskUsage("database")
	require.NoError(t, err)
	volume.capacityBytes.Add(freeBytes - int64(usage.AvailBytes))
	return database
}

func TestSmallRestoreSucceedsWithoutAReserve(t *testing.T) {
	knownissue.ExpectFailure(t, "the restore needs at least", func(t *testing.T) {
		database := openBesideUnflushedLog(t, 1<<20)
		require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(encodeSnapshotOfValues(t, 16, 64<<10))))
	})
}

func TestFlushDuringARestoreFreesTheSpaceOfTheLog(t *testing.T) {
	const valueBytes, otherKeyCount, restoredKeyCount, capacityBytes = 64 << 10, 100, 60, 1 << 30
	const maxUsedBytes = (otherKeyCount + restoredKeyCount) * valueBytes * 11 / 10
	volume := &measuredVolume{FS: pebblevfs.NewMem()}
	volume.capacityBytes.Store(capacityBytes)
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, Configure: func(options *pebble.Options) { options.FS, options.MemTableSize = volume, 4<<20 },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	appendValues(t, database.NewStore(2), otherKeyCount, valueBytes)
	store := database.NewStore(1)
	require.NoError(t, store.Restore(bytes.NewReader(encodeSnapshotOfValues(t, restoredKeyCount, valueBytes))))
	_, err = store.SyncState()
	require.NoError(t, err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		isFlushed := database.GetMetrics().WAL.Size < restoredKeyCount*valueBytes
		usage, err := volume.GetDiskUsage("database")
		require.NoError(t, err)
		if usedBytes := capacityBytes - usage.AvailBytes; isFlushed && usedBytes <= maxUsedBytes {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the database takes %d bytes, expected at most %d; isFlushed is %v", usedBytes, maxUsedBytes, isFlushed)
		}
	}
}
