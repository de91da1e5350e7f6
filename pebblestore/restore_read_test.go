package pebblestore_test

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// The key is in the old state and in the new one, so no read may miss it.
func TestReadDuringARestoreSeesTheOldOrTheNewState(t *testing.T) {
	key := []byte("key")
	database, err := pebblestore.Open(t.TempDir(), pebblestore.Options{Apply: func(batch *pebblestore.Batch, _ termraft.Entry) (any, error) {
		return nil, errors.Join(batch.Set(key, key), batch.Set([]byte("padding"), make([]byte, 300<<10)))
	}})
	require.NoError(t, err)
	store := database.NewStore(1)
	store.Apply(termraft.Entry{Index: 1})
	view, err := store.Snapshot()
	require.NoError(t, err)
	var snapshot bytes.Buffer
	_, err = view.WriteTo(&snapshot)
	require.NoError(t, err, view.(io.Closer).Close())
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for name, read := range map[string]func() error{
		"Get": func() error { _, err := store.Get(key); return err },
		"View": func() error {
			return store.View(func(r *pebblestore.Reader) error { _, err := r.Get(key); return err })
		},
	} {
		readers.Go(func() {
			for !isDone.Load() {
				if err := read(); err != nil && !errors.Is(err, pebblestore.ErrUnavailable) {
					t.Errorf("%s returned %v", name, err)
					return
				}
			}
		})
	}
	for range 100 {
		require.NoError(t, store.Restore(bytes.NewReader(snapshot.Bytes())))
	}
	isDone.Store(true)
	readers.Wait()
	require.NoError(t, database.Close())
}
