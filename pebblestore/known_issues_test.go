package pebblestore_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// See journal/bugs/pebble-loses-earlier-batches.md. The sample's release opened its database as Pebble does.
func TestBatchesThatAnEarlierReleaseHasLostAreNoticed(t *testing.T) {
	knownissue.ExpectFailure(t, "group 1 has applied index 20 and 10 keys", func(t *testing.T) {
		sample := loadSample(t)
		invertLastManifestRecord(t, sample)
		earlierRun, err := pebble.Open("database", &pebble.Options{FS: sample})
		require.NoError(t, err)
		require.NoError(t, earlierRun.Close())
		runSession(t, sample, func(database *pebblestore.Database) { checkPrefix(t, database, 1) })
	})
}

// See journal/remaining-losses.md. A host compares only the replicas that have a hash.
func TestDivergedStoresHaveDifferentHashes(t *testing.T) {
	knownissue.ExpectFailure(t, "different values have the same hash", func(t *testing.T) {
		var hashes [2]uint64
		for replica := range hashes {
			runSession(t, newMemoryFS(), func(database *pebblestore.Database) {
				store := database.NewStore(1)
				appendValues(t, store, 1, 10+replica)
				if hasher, hasHash := store.NewGroupConfig().StateMachine.(termraft.StateHasher); hasHash {
					hashes[replica] = hasher.HashState()
				}
			})
		}
		if hashes[0] == hashes[1] {
			t.Errorf("two replicas with different values have the same hash %d, or none", hashes[0])
		}
	})
}

// See journal/bugs/listings-keep-all-memtables.md.
func TestOpenViewsKeepNoMemtable(t *testing.T) {
	knownissue.ExpectFailure(t, "flushed memtables are kept", func(t *testing.T) {
		runSession(t, newMemoryFS(), func(database *pebblestore.Database) {
			store := database.NewStore(1)
			var openViews func(remainingCount int) error
			openViews = func(remainingCount int) error {
				if remainingCount == 0 {
					if count := database.GetMetrics().MemTable.ZombieCount; count > 2 {
						t.Errorf("%d flushed memtables are kept, expected at most 2", count)
					}
					return nil
				}
				appendValues(t, store, 1, 10)
				return store.View(func(*pebblestore.Reader) error {
					require.NoError(t, database.Flush())
					return openViews(remainingCount - 1)
				})
			}
			require.NoError(t, openViews(6))
		})
	})
}

// See journal/bugs/compaction-exceeds-the-free-space.md.
func TestOverwrittenValuesAreFreedIfTheirCompactionDoesNotFit(t *testing.T) {
	knownissue.ExpectFailure(t, "expected at most twice", func(t *testing.T) {
		const keyCount, roundCount = 2000, 3
		runInBubble(t, func(t *testing.T) {
			volume := newEnforcedVolume(256 << 20)
			database := openWithOverwrites(t, volume, keyCount, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
			for round := range uint64(roundCount) {
				require.NoError(t, applyIndexes(database.NewStore(1), 1+round*keyCount, keyCount), database.Flush())
			}
			require.NoError(t, database.Close())
			var isFailing atomic.Bool
			isFailing.Store(true) // the compaction starts during Open, whose own files must fit
			database = openWithOverwrites(t, failTableWrites(volume, &isFailing), keyCount, func(*pebble.Options) {})
			synctest.Wait()
			require.NoError(t, volume.RemoveAll("database/reserve"))
			volume.capacityBytes.Add(256<<10 - volume.measureFreeBytes())
			isFailing.Store(false)
			time.Sleep(3 * time.Second)
			if byteCount := countTableBytes(database); byteCount > 2*keyCount*900 {
				t.Errorf("the tables have %d bytes, expected at most twice the %d of the values", byteCount, keyCount*900)
			}
			volume.capacityBytes.Store(256 << 20)
			require.NoError(t, database.Close())
		})
	})
}
