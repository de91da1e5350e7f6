//go:build linux

package pebblestore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// A copy of the directory has the reserve's files, but not their blocks.
func TestReserveIsRefilledAfterACopy(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "reserve", "0")
	countBlocksAfterOpen := func() int64 {
		database, err := pebblestore.Open(directory, pebblestore.Options{
			Apply: func(*pebblestore.Batch, termraft.Entry) (any, error) { return nil, nil },
		})
		require.NoError(t, err)
		var status syscall.Stat_t
		require.NoError(t, database.Close(), syscall.Stat(path, &status))
		return status.Blocks
	}
	expectedCount := countBlocksAfterOpen()
	require.NoError(t, os.Remove(path), os.WriteFile(path, nil, 0o600))
	if blockCount := countBlocksAfterOpen(); blockCount < expectedCount/2 || blockCount == 0 {
		t.Errorf("the file has %d blocks, expected about %d", blockCount, expectedCount)
	}
}
