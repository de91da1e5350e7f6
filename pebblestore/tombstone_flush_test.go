package pebblestore_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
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
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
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
