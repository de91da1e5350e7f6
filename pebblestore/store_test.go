package pebblestore_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func openDatabase(t *testing.T, fs pebblevfs.FS) *pebblestore.Database {
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, Configure: func(options *pebble.Options) { configureForFS(options, fs) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

func TestCommandReadsTheChangesOfItsOwnBatch(t *testing.T) {
	store := openDatabase(t, newMemoryFS()).NewStore(1)
	values := make([]any, 4)
	entries := []termraft.Entry{{Index: 2, Data: []byte("a")}, {Index: 3}, {Index: 4, Data: []byte("b")}, {Index: 5}}
	require.NoError(t, store.ApplyBatch(entries, values))
	if expected := []any{nil, "a", nil, "b"}; !slices.Equal(values, expected) {
		t.Errorf("the values are %v, expected %v", values, expected)
	}
}

func TestDeletionEmptiesOnlyItsGroup(t *testing.T) {
	database := openDatabase(t, newMemoryFS())
	for group := range termraft.GroupID(3) {
		store := database.NewStore(group + 1)
		store.Apply(termraft.Entry{Index: 2, Data: []byte("value")})
		require.NoError(t, store.StoreLabel("label"))
	}
	deleted := database.NewStore(2)
	deleted.NewGroupConfig().OnDeleted()
	if err := deleted.View(func(*pebblestore.Reader) error { return nil }); !errors.Is(err, pebblestore.ErrUnavailable) {
		t.Errorf("a read of the deleted store gave %v, expected ErrUnavailable", err)
	}
	for group, expected := range map[termraft.GroupID]string{1: "2 label value", 2: "0  ", 3: "2 label value"} {
		store := database.NewStore(group)
		index, indexErr := store.LoadAppliedIndex()
		label, labelErr := store.LoadLabel()
		require.NoError(t, indexErr, labelErr)
		value, _ := store.Get([]byte("000000002"))
		if actual := fmt.Sprintf("%d %s %s", index, label, value); actual != expected {
			t.Errorf("group %d has %q, expected %q", group, actual, expected)
		}
	}
}

func TestBlockCacheServesReadsBesideFullMemtables(t *testing.T) {
	database := openDatabase(t, newMemoryFS())
	store := database.NewStore(1)
	value := bytes.Repeat([]byte("x"), 64<<10)
	for index := uint64(2); database.GetMetrics().Flush.Count < 4; index++ {
		store.Apply(termraft.Entry{Index: index, Data: value})
	}
	hitCount := database.GetMetrics().BlockCache.Hits
	for range 10 {
		require.NoError(t, store.View(func(reader *pebblestore.Reader) error { // it bypasses the cache of values
			_, err := reader.Get([]byte("000000002"))
			return err
		}))
	}
	if hitCount = database.GetMetrics().BlockCache.Hits - hitCount; hitCount < 9 {
		t.Errorf("10 reads of one key had %d cache hits, expected at least 9", hitCount)
	}
}

var failedWrite = flag.String("failed-write", "", "run as the subprocess in which this kind of write fails")

func TestWriteErrorEndsTheProcess(t *testing.T) {
	writes := map[string]func(*pebblestore.Store, uint64){
		"sync": func(store *pebblestore.Store, _ uint64) { _, _ = store.SyncState() },
		"apply": func(store *pebblestore.Store, index uint64) {
			_ = store.ApplyBatch([]termraft.Entry{{Index: index, Data: make([]byte, 64<<10)}}, make([]any, 1))
		},
	}
	if write := writes[*failedWrite]; write != nil {
		var isFailing atomic.Bool
		store := openDatabase(t, enableLog(errorfs.Wrap(newMemoryFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && isFailing.CompareAndSwap(true, false) {
				return errorfs.ErrInjected
			}
			return nil
		})))).NewStore(1)
		isFailing.Store(true)
		for index := range uint64(1000) {
			write(store, index+2)
		}
		return
	}
	for name := range writes {
		command, err := subprocess.NewSelfCommand("-test.run=^TestWriteErrorEndsTheProcess$", "-failed-write="+name)
		require.NoError(t, err)
		output, err := command.CombinedOutput()
		if !errors.As(err, new(*exec.ExitError)) || !strings.Contains(string(output), "ERROR exiting") {
			t.Errorf("a failed %s gave %v and the output %q, expected the exit", name, err, output)
		}
	}
}
