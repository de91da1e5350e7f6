package pebblestore_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// compactionBlockingFS creates the outputs of compactions only once isReleased is closed.
type compactionBlockingFS struct {
	pebblevfs.FS
	isReleased chan struct{}
}

func (fs compactionBlockingFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.isReleased
	}
	return fs.FS.Create(name, category)
}

func TestFlushesForTombstonesStallNoOtherGroupDuringALongCompaction(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fs := compactionBlockingFS{newMemoryFS(), make(chan struct{})}
		var stallCount atomic.Int64
		database, err := pebblestore.Open("database", pebblestore.Options{
			Apply: func(batch *pebblestore.Batch, _ termraft.Entry) (any, error) {
				return nil, errors.Join(writeAndDeleteLongKeys(batch), batch.Set([]byte("kept"), nil))
			},
			Configure: func(options *pebble.Options) {
				options.FS = fs
				options.EventListener = &pebble.EventListener{WriteStallBegin: func(pebble.WriteStallBeginInfo) { stallCount.Add(1) }}
			},
		})
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- applyIndexes(database.NewStore(1), 1, 20*128) }()
		time.Sleep(10 * time.Second)
		if count := stallCount.Load(); count != 0 {
			t.Errorf("Pebble has stopped all writes %d times, expected never", count)
		}
		close(fs.isReleased)
		require.NoError(t, <-result)
		require.NoError(t, database.Close())
	})
}

func TestWaitForCompactionsEndsWithAFlushThatAnotherGroupHasCaused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fs := compactionBlockingFS{newMemoryFS(), make(chan struct{})}
		var deletionCount atomic.Int64
		const firstOtherIndex = 1 << 20
		database, err := pebblestore.Open("database", pebblestore.Options{
			Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
				if entry.Index >= firstOtherIndex {
					return nil, batch.Set([]byte("large"), make([]byte, 5<<20))
				}
				deletionCount.Add(1)
				return nil, errors.Join(writeAndDeleteLongKeys(batch), batch.Set([]byte("kept"), nil))
			},
			Configure: func(options *pebble.Options) { options.FS, options.MemTableSize = fs, 8<<20 },
		})
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- applyIndexes(database.NewStore(1), 1, 20*128) }()
		time.Sleep(time.Second)
		waitingCount := deletionCount.Load()
		require.NoError(t, applyIndexes(database.NewStore(2), firstOtherIndex, 1))
		time.Sleep(time.Second)
		if count := deletionCount.Load(); count == waitingCount {
			t.Errorf("group 1 still has %d commands, expected more after the flush of its tombstones", count)
		}
		close(fs.isReleased)
		require.NoError(t, <-result)
		require.NoError(t, database.Close())
	})
}

func TestFrequentTrimsOfALongQueueWaitForNoFlush(t *testing.T) {
	const commandCount, keysPerCommand = 300, 5
	runInBubble(t, func(t *testing.T) {
		makeKey := func(index uint64, number int) []byte {
			return append(fmt.Appendf(nil, "%09d", index), makeLongKey(number)...)
		}
		database, err := pebblestore.Open("database", pebblestore.Options{
			Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (_ any, err error) {
				for number := range keysPerCommand {
					err = errors.Join(err, batch.Set(makeKey(entry.Index, number), nil))
				}
				return nil, errors.Join(err, batch.DeleteRange(nil, makeKey(entry.Index, 0)))
			},
			Configure: func(options *pebble.Options) { options.FS = newMemoryFS() },
		})
		require.NoError(t, err)
		store := database.NewStore(1)
		for index := range uint64(commandCount) {
			require.NoError(t, applyIndexes(store, index+1, 1))
		}
		if index, err := store.SyncState(); err != nil || index != 0 {
			t.Errorf("the durable index is %d with error %v, expected no flush for the tombstones", index, err)
		}
		if keyCount, err := countKeys(store); err != nil || keyCount != keysPerCommand {
			t.Errorf("the queue has %d keys with error %v, expected %d", keyCount, err, keysPerCommand)
		}
		require.NoError(t, database.Close())
	})
}

// See journal/pebble-range-deletions.md.
func TestFrequentRefillsOfAClearedRangeWaitForNoFlush(t *testing.T) {
	knownissue.ExpectFailure(t, "expected no flush for the tombstones", func(t *testing.T) {
		runInBubble(t, func(t *testing.T) {
			database, err := pebblestore.Open("database", pebblestore.Options{
				Apply: func(batch *pebblestore.Batch, _ termraft.Entry) (any, error) {
					return nil, writeAndDeleteLongKeys(batch)
				},
				Configure: func(options *pebble.Options) { options.FS = newMemoryFS() },
			})
			require.NoError(t, err)
			store := database.NewStore(1)
			require.NoError(t, applyIndexes(store, 1, 300))
			index, err := store.SyncState()
			require.NoError(t, err, database.Close())
			if index != 0 {
				t.Errorf("the durable index is %d, expected no flush for the tombstones", index)
			}
		})
	})
}
