package pebblestore_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// outputCountingFS counts the tables that are open for writing.
type outputCountingFS struct {
	pebblevfs.FS
	descriptorCount atomic.Int64
}

func (c *outputCountingFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := c.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	c.descriptorCount.Add(1)
	return countedFile{File: file, descriptorCount: &c.descriptorCount}, nil
}

func TestFailedWriteOfATableClosesItsFile(t *testing.T) {
	for _, keyCount := range []int{10, 12_000} { // the last piece fails, or an earlier one
		runInBubble(t, func(t *testing.T) {
			var isFailing atomic.Bool
			volume := &outputCountingFS{FS: failTableWrites(newMemoryFS(), &isFailing)}
			runSession(t, enableCompactions(volume, new(atomic.Int64)), func(database *pebblestore.Database) {
				writeSharedBlobFile(t, database, 10) // so that the memtable is large
				appendValues(t, database.NewStore(4), keyCount, 900)
				isFailing.Store(true)
				time.Sleep(6 * time.Second)
				isFailing.Store(false)
				require.NoError(t, database.Flush())
				checkPrefix(t, database, 4)
			})
			if count := volume.descriptorCount.Load(); count != 0 {
				t.Errorf("%d tables are still open for writing after the failed flushes of %d keys", count, keyCount)
			}
		})
	}
}
