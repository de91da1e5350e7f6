package pebblestore_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func TestHalfRestoredStateIsUnavailableAfterARestart(t *testing.T) {
	fs := pebblevfs.NewMem()
	var snapshot []byte
	runSession(t, fs, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		appendValues(t, store, 10, 8<<10)
		snapshot = takeSnapshot(t, store)
		if store.Restore(bytes.NewReader(snapshot[:len(snapshot)/2])) == nil {
			t.Fatal("the Restore of half a snapshot has succeeded")
		}
	})
	runSession(t, fs, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		keyCount, viewErr := countKeys(store)
		_, getErr := store.Get([]byte("000000010"))
		if !errors.Is(viewErr, pebblestore.ErrUnavailable) || !errors.Is(getErr, pebblestore.ErrUnavailable) {
			t.Errorf("View gave %d keys and %v, and Get %v, expected ErrUnavailable", keyCount, viewErr, getErr)
		}
		require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(snapshot)))
		_, loadErr := store.LoadAppliedIndex()
		_, getErr = store.Get([]byte("000000010"))
		require.NoError(t, loadErr, getErr)
	})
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
		Configure: func(options *pebble.Options) { options.FS = pebblevfs.NewMem() },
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
