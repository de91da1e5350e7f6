package pebblestore_test

import (
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestDamagedOptionsFileIsReplacedButAnotherMergerIsRefused(t *testing.T) {
	directory := t.TempDir()
	options := pebblestore.Options{Apply: applyQueueCommand}
	database, err := pebblestore.Open(directory, options)
	require.NoError(t, err)
	appendValues(t, database.NewStore(1), 3, 10)
	expectedIndex, err := database.NewStore(1).LoadAppliedIndex()
	require.NoError(t, err, database.Close())
	for _, path := range listPaths(t, pebblevfs.Default, directory, "OPTIONS-") {
		content := bytes.Replace(readFile(t, pebblevfs.Default, path), []byte("leveldb."), []byte("neveldb."), 1)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	database, err = pebblestore.Open(directory, options)
	require.NoError(t, err)
	index, err := database.NewStore(1).LoadAppliedIndex()
	require.NoError(t, err, database.Close())
	if index != expectedIndex || index == 0 {
		t.Errorf("the applied index is %d, expected %d", index, expectedIndex)
	}

	options.Configure = func(settings *pebble.Options) {
		settings.Merger = &pebble.Merger{Name: "other", Merge: pebble.DefaultMerger.Merge}
	}
	if _, err := pebblestore.Open(directory, options); err == nil {
		t.Error("Open has accepted another merger")
	}
}

func TestOpenNeedsNoSpaceForTheOptionsChecksum(t *testing.T) {
	fs := errorfs.Wrap(newMemoryFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, "options-checksum") {
			return syscall.ENOSPC
		}
		return nil
	}))
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
	runSession(t, fs, func(database *pebblestore.Database) {
		if index := checkPrefix(t, database, 1); index != 3 {
			t.Errorf("the applied index is %d, expected 3", index)
		}
	})
}
