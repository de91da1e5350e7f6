package pebblestore_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// applyIndexes passes count entries without data, from firstIndex on, to one call of ApplyBatch.
func applyIndexes(store *pebblestore.Store, firstIndex uint64, count int) error {
	entries := make([]termraft.Entry, count)
	for i := range entries {
		entries[i].Index = firstIndex + uint64(i)
	}
	return store.ApplyBatch(entries, make([]any, count))
}

func makeLongKey(number int) []byte {
	return append(fmt.Appendf(nil, "%03d", number), make([]byte, 4<<10)...)
}

// writeAndDeleteLongKeys deletes a range whose keys are too large to be listed.
func writeAndDeleteLongKeys(batch *pebblestore.Batch) (err error) {
	for number := range 5 {
		err = errors.Join(err, batch.Set(makeLongKey(number), nil))
	}
	return errors.Join(err, batch.DeleteRange(nil, nil))
}

func TestBacklogIsStoredInBoundedBatches(t *testing.T) {
	const entryCount = 100
	for name, test := range map[string]struct {
		apply         func(*pebblestore.Batch) error
		maxEntryCount uint64
	}{
		"bytes": {func(batch *pebblestore.Batch) error { return batch.Set(nil, make([]byte, 256<<10)) }, 4},
		"records": {func(batch *pebblestore.Batch) (err error) {
			for range 1024 {
				err = errors.Join(err, batch.Delete(nil))
			}
			return err
		}, 4},
		"rollbacks": {func(batch *pebblestore.Batch) error {
			return errors.Join(batch.Set(nil, nil), batch.RollBackEntry(), batch.Set(nil, make([]byte, 256)))
		}, 4},
		"tombstones": {writeAndDeleteLongKeys, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var store *pebblestore.Store
			var hookIndex uint64
			store = openWithApply(t, 0, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
				storedIndex, err := store.LoadAppliedIndex()
				if storedIndex != hookIndex || entry.Index-storedIndex > test.maxEntryCount {
					t.Fatalf("entry %d follows the stored index %d and the hook of %d, expected a batch of at most %d entries",
						entry.Index, storedIndex, hookIndex, test.maxEntryCount)
				}
				err = errors.Join(err, test.apply(batch))
				batch.RunAfterStore(func() { hookIndex++ })
				return nil, err
			}).NewStore(1)
			require.NoError(t, applyIndexes(store, 1, entryCount))
			if index, err := store.LoadAppliedIndex(); index != entryCount || hookIndex != entryCount {
				t.Errorf("the applied index is %d with error %v after %d hooks, expected %d", index, err, hookIndex, entryCount)
			}
		})
	}
}

// openWithComparisonCount measures Pebble's work without a clock.
func openWithComparisonCount(t *testing.T, apply func(*pebblestore.Batch, termraft.Entry) (any, error)) (*pebblestore.Database, *atomic.Int64) {
	comparer, comparisonCount := *pebble.DefaultComparer, new(atomic.Int64)
	comparer.Compare = func(a, b []byte) int {
		comparisonCount.Add(1)
		return bytes.Compare(a, b)
	}
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: apply, Configure: func(options *pebble.Options) { options.FS, options.Comparer = newMemoryFS(), &comparer },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database, comparisonCount
}

func TestRangeDeletionsTakeWorkInProportionToTheirNumber(t *testing.T) {
	const commandCount, maxComparisonsPerCommand = 2000, 1000
	makeKey := func(number uint64) []byte { return fmt.Appendf(nil, "%020d", number) }
	for name, selectKeys := range map[string]func(index uint64) (key, start, end []byte){
		"queue":           func(index uint64) (_, _, _ []byte) { return makeKey(index + 100), nil, makeKey(index) },
		"reversed queue":  func(index uint64) (_, _, _ []byte) { return makeKey(^index - 100), makeKey(^index), nil },
		"disjoint ranges": func(index uint64) (_, _, _ []byte) { return makeKey(index + 100), makeKey(index), makeKey(index + 1) },
		"one range":       func(index uint64) (_, _, _ []byte) { return makeKey(index * 0x9e3779b97f4a7c15), nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			database, comparisonCount := openWithComparisonCount(t, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
				key, start, end := selectKeys(entry.Index)
				return nil, errors.Join(batch.DeleteRange(start, end), batch.Set(key, nil))
			})
			store, other := database.NewStore(1), database.NewStore(2)
			for index := range uint64(commandCount) {
				require.NoError(t, applyIndexes(store, index+1, 1))
				if _, err := other.Get(nil); !errors.Is(err, pebblestore.ErrNotFound) {
					t.Fatalf("a read of another group returned %v", err)
				}
			}
			if actual := comparisonCount.Load() / commandCount; actual > maxComparisonsPerCommand {
				t.Errorf("a command and a read took %d comparisons, expected at most %d", actual, maxComparisonsPerCommand)
			}
		})
	}
}

func TestMemtableHoldsABoundedNumberOfRangeTombstones(t *testing.T) {
	database, _ := openWithComparisonCount(t, func(batch *pebblestore.Batch, _ termraft.Entry) (any, error) {
		return nil, writeAndDeleteLongKeys(batch)
	})
	store := database.NewStore(1)
	require.NoError(t, applyIndexes(store, 1, 300))
	if index, err := store.SyncState(); index < 300-128 {
		t.Errorf("the tombstones are flushed up to entry %d of 300 with error %v, expected all but 128", index, err)
	}
}

// Long keys make ranges with tombstones and lists that overflow, and the many versions of the short ones make tracked ranges.
func TestRangeDeletionsMatchAModelAcrossRollbacksFailuresAndRestores(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 2)), modelState{}
	drawRangeKey := func() []byte {
		if random.IntN(10) == 0 {
			return makeLongKey(random.IntN(40))
		}
		return fmt.Appendf(nil, "%03d", random.IntN(40))
	}
	var applyErr error
	store := openWithApply(t, 0, func(batch *pebblestore.Batch, _ termraft.Entry) (_ any, err error) {
		initial := maps.Clone(model)
		for range random.IntN(20) {
			switch key, end, choice := drawRangeKey(), drawRangeKey(), random.IntN(100); {
			case choice < 65:
				model[string(key)], err = "a", batch.Set(key, []byte("a"))
			case choice < 75:
				model[string(key)], err = model[string(key)]+"b", batch.Merge(key, []byte("b"))
			case choice < 80:
				delete(model, string(key))
				err = batch.Delete(key)
			case choice < 97:
				maps.DeleteFunc(model, func(other, _ string) bool { return other >= string(key) && other < string(end) })
				err = batch.DeleteRange(key, end)
			default:
				model, err = maps.Clone(initial), batch.RollBackEntry()
			}
			require.NoError(t, err)
		}
		if applyErr != nil {
			model = initial
		}
		return nil, applyErr
	}).NewStore(1)
	snapshot, snapshotModel := takeSnapshot(t, store), modelState{}
	for index := range uint64(4000) {
		switch applyErr = nil; random.IntN(100) {
		case 0:
			snapshot, snapshotModel = takeSnapshot(t, store), maps.Clone(model)
		case 1:
			model = maps.Clone(snapshotModel)
			require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
		case 2, 3:
			applyErr = errors.ErrUnsupported
		}
		if err := applyIndexes(store, 3*index+1, 1+random.IntN(3)); !errors.Is(err, applyErr) {
			t.Fatalf("ApplyBatch returned %v, expected %v", err, applyErr)
		}
		require.NoError(t, store.View(model.checkAllKeys))
	}
}
