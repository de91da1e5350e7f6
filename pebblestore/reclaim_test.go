package pebblestore_test

import (
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestDeletionFreesItsSpaceWithoutFurtherWrites(t *testing.T) {
	const capacityBytes, maxUsedBytes = 1 << 30, 1 << 20
	volume := &measuredVolume{FS: pebblevfs.NewMem()}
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
