package pebblestore_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestFailedRestoreLeavesTheOldState(t *testing.T) {
	for _, keyCount := range []int{10, 100} { // for a batch and for tables
		fs, snapshot := newMemoryFS(), encodeSnapshotOfValues(t, keyCount, 8<<10)
		runSession(t, fs, func(database *pebblestore.Database) {
			appendValues(t, database.NewStore(1), 3, 10)
			if database.NewStore(1).Restore(bytes.NewReader(snapshot[:len(snapshot)/2])) == nil {
				t.Fatal("the Restore of half a snapshot has succeeded")
			}
			if byteCount := measurePath(fs, "database/staged"); byteCount != 0 {
				t.Errorf("the failed Restore has left %d bytes", byteCount)
			}
		})
		expectStoredIndex(t, fs, 3)
	}
}

func TestViewKeepsItsStateThroughARestoreAndADeletion(t *testing.T) {
	const keyCount, valueBytes = 100, 8 << 10
	database := openDatabase(t, newMemoryFS())
	store := database.NewStore(1)
	appendValues(t, store, keyCount, valueBytes)
	expected := takeSnapshot(t, store)
	view, err := store.Snapshot()
	require.NoError(t, err, store.Restore(bytes.NewReader(encodeSnapshotOfValues(t, keyCount/2, valueBytes))))
	store.NewGroupConfig().OnDeleted()
	var actual bytes.Buffer
	_, err = view.WriteTo(&actual)
	if require.NoError(t, err, view.(io.Closer).Close()); !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("the view has written %d bytes, expected the earlier %d", actual.Len(), len(expected))
	}
}

func TestEmptyValueIsNeverNil(t *testing.T) {
	key := []byte("key")
	checkValue := func(reader *pebblestore.Reader) error {
		value, err := reader.Get(key)
		if value == nil {
			t.Error("Get returned nil, expected an empty value")
		}
		return errors.Join(err, reader.Scan(nil, nil, func(_, value []byte) bool {
			if value == nil {
				t.Error("Scan passed nil, expected an empty value")
			}
			return true
		}))
	}
	database, err := pebblestore.Open("database", pebblestore.Options{
		Configure: func(options *pebble.Options) { options.FS = newMemoryFS() },
		Apply: func(batch *pebblestore.Batch, _ termraft.Entry) (any, error) {
			return nil, errors.Join(batch.Merge(key, nil), checkValue(&batch.Reader))
		},
	})
	require.NoError(t, err)
	merged, restored := database.NewStore(1), database.NewStore(2)
	merged.Apply(termraft.Entry{Index: 2})
	require.NoError(t, restored.Restore(bytes.NewReader(takeSnapshot(t, merged))))
	require.NoError(t, merged.View(checkValue), restored.View(checkValue), database.Close())
}
