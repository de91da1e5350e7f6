package pebblestore_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestDeletionFreesItsSpaceWithoutFurtherWrites(t *testing.T) {
	const capacityBytes, maxUsedBytes = 1 << 30, 1 << 20
	volume := &measuredVolume{FS: newMemoryFS()}
	volume.capacityBytes.Store(capacityBytes)
	runSession(t, volume, func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(2), 3, 10)
		for range 2 {
			store := database.NewStore(1)
			appendValues(t, store, 64, 64<<10)
			store.NewGroupConfig().OnDeleted()
			appendValues(t, database.NewStore(1), 2, 10) // a later group with this id
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
				usage, err := volume.GetDiskUsage("database")
				require.NoError(t, err)
				if usedBytes := capacityBytes - usage.AvailBytes; usedBytes <= maxUsedBytes {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("the database takes %d bytes after the deletion, expected at most %d", usedBytes, maxUsedBytes)
				}
			}
		}
	})
	runSession(t, volume, func(database *pebblestore.Database) {
		if later, other := checkPrefix(t, database, 1), checkPrefix(t, database, 2); later != 2 || other != 3 {
			t.Errorf("the groups have the applied indexes %d and %d, expected 2 and 3", later, other)
		}
	})
}

// See journal/bugs/deleted-group-keeps-its-pebble-space.md.
func TestDeletionFreesItsSpaceIfTheLogExceedsTheFreeSpace(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const capacityBytes, freeBytes, keyCount, valueBytes = 1 << 30, 64 << 10, 70, 64 << 10
		volume := &measuredVolume{FS: newMemoryFS()}
		volume.capacityBytes.Store(capacityBytes)
		measureFreeBytes := func() int64 {
			time.Sleep(time.Minute)
			usage, err := volume.GetDiskUsage("database")
			require.NoError(t, err)
			return int64(usage.AvailBytes)
		}
		runSession(t, volume, func(database *pebblestore.Database) {
			store := database.NewStore(1)
			appendValues(t, store, keyCount, valueBytes)
			volume.capacityBytes.Add(freeBytes - measureFreeBytes())
			store.NewGroupConfig().OnDeleted()
			if actual, expected := measureFreeBytes(), int64(freeBytes+keyCount*valueBytes/2); actual < expected {
				t.Errorf("%d bytes are free a minute after the deletion, expected at least %d", actual, expected)
			}
		})
	})
}

func TestDeletionFreesItsSpaceIfTheFlushOfOtherGroupsDoesNotFit(t *testing.T) {
	const keyCount, valueBytes = 64, 64 << 10
	volume := &measuredVolume{FS: newMemoryFS()}
	volume.capacityBytes.Store(7 << 20) // too little for a reserve
	runSession(t, configuredFS{volume, func(options *pebble.Options) { options.MemTableSize = 32 << 20 }}, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		appendValues(t, store, keyCount, valueBytes)
		require.NoError(t, database.Flush())
		volume.capacityBytes.Store(1)
		appendValues(t, database.NewStore(2), 3, valueBytes)
		flushCount := database.GetMetrics().Flush.Count
		store.NewGroupConfig().OnDeleted()
		require.WaitUntil(t, time.Minute, "the removal of the tables", func() bool { return measurePath(volume, "database") < 1<<20 })
		if database.GetMetrics().Flush.Count != flushCount || checkPrefix(t, database, 1) != 0 || checkPrefix(t, database, 2) != 3 {
			t.Error("expected the deletion of only group 1, without a flush")
		}
		volume.capacityBytes.Store(1 << 30)
	})
}

// See journal/bugs/deletion-beside-an-open-view.md.
func TestDeletionBesideAnOpenViewFreesItsSpace(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const maxTableBytes = 1 << 20
		runSession(t, newMemoryFS(), func(database *pebblestore.Database) {
			store, other := database.NewStore(1), database.NewStore(2)
			appendValues(t, other, 3, 10)
			appendValues(t, store, 64, 64<<10)
			require.NoError(t, other.View(func(*pebblestore.Reader) error {
				store.NewGroupConfig().OnDeleted()
				time.Sleep(8 * time.Second)
				return nil
			}))
			time.Sleep(time.Minute)
			if tableBytes := countTableBytes(database); tableBytes > maxTableBytes {
				t.Errorf("the tables take %d bytes a minute after the end of the view, expected at most %d", tableBytes, maxTableBytes)
			}
		})
	})
}
