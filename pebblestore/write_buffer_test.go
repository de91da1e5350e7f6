package pebblestore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// The keys differ only after their first eight bytes, or in their number of trailing zeros, and views are rare.
func TestBufferedChangesMatchAModel(t *testing.T) {
	for _, cacheBytes := range []int64{1, 200 << 10, 64 << 20} {
		random, model := rand.New(rand.NewPCG(2, uint64(cacheBytes))), modelState{}
		drawSimilarKey := func() []byte {
			if number := random.IntN(3000); number >= 12 {
				return fmt.Append(nil, "long prefix ", number)
			}
			return make([]byte, random.IntN(12))
		}
		store := openWithApply(t, cacheBytes, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			key, err := drawSimilarKey(), model.checkKey(batch.Get, drawSimilarKey())
			if random.IntN(4) == 0 {
				delete(model, string(key))
				return nil, errors.Join(err, batch.Delete(key))
			}
			value := bytes.Repeat(fmt.Append(nil, entry.Index), random.IntN(4))
			model[string(key)] = string(value)
			return nil, errors.Join(err, batch.Set(key, value))
		}).NewStore(1)
		for index := range uint64(8000) {
			entries := []termraft.Entry{{Index: 2*index + 1}, {Index: 2*index + 2}}
			require.NoError(t, store.ApplyBatch(entries, make([]any, 2)), model.checkKey(store.Get, drawSimilarKey()))
			if index%1000 == 999 {
				require.NoError(t, store.View(model.checkAllKeys))
			}
		}
	}
}

func TestReadsDuringDrainsSeeWholeBatchesInOrder(t *testing.T) {
	keys := [][]byte{[]byte("first"), []byte("second")}
	store := openWithApply(t, 1, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
		value := binary.BigEndian.AppendUint64(nil, entry.Index)
		return nil, errors.Join(batch.Set(keys[0], value), batch.Set(keys[1], value))
	}).NewStore(1)
	store.Apply(termraft.Entry{Index: 1})
	var knownIndex atomic.Uint64
	checkKey := func(get func([]byte) ([]byte, error), key []byte, minIndex uint64) (index uint64) {
		if value, err := get(key); err != nil {
			t.Error(err)
		} else if index = binary.BigEndian.Uint64(value); index < minIndex {
			t.Errorf("key %q has the index %d, expected at least %d", key, index, minIndex)
		}
		return index
	}
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	for number := range 3 {
		readers.Go(func() {
			for !isStopped.Load() && !t.Failed() {
				minIndex := checkKey(store.Get, keys[1], checkKey(store.Get, keys[0], knownIndex.Load()))
				if number > 0 {
					continue
				}
				if err := store.View(func(reader *pebblestore.Reader) error {
					if first, second := checkKey(reader.Get, keys[0], minIndex), checkKey(reader.Get, keys[1], minIndex); first != second {
						return fmt.Errorf("a view has the indexes %d and %d, expected equal ones", first, second)
					}
					return nil
				}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for index := range uint64(30_000) {
		store.Apply(termraft.Entry{Index: index + 2})
		knownIndex.Store(index + 2)
	}
	isStopped.Store(true)
	readers.Wait()
}

func TestWriteBuffersHaveABoundedSizeAndAge(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const limitBytes = 128 << 10 // half a memtable
		database := openWithApply(t, 0, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			return nil, batch.Set(nil, entry.Data)
		})
		for group := range termraft.GroupID(300) {
			database.NewStore(group).Apply(termraft.Entry{Index: 1, Data: make([]byte, 500)})
			if byteCount := database.GetCacheStats().BufferedBytes; byteCount > limitBytes {
				t.Fatalf("BufferedBytes is %d, expected at most %d", byteCount, limitBytes)
			}
		}
		time.Sleep(time.Second)
		database.NewStore(300).Apply(termraft.Entry{Index: 1})
		for _, isEmptyExpected := range []bool{false, true} {
			time.Sleep(1500 * time.Millisecond)
			if byteCount := database.GetCacheStats().BufferedBytes; (byteCount == 0) != isEmptyExpected {
				t.Errorf("BufferedBytes is %d, and isEmptyExpected %t", byteCount, isEmptyExpected)
			}
		}
	})
}

func TestStateThatFitsTheCacheIsNeverReadFromPebble(t *testing.T) {
	const keyCount, meanValueBytes = 10_000, 500
	database := openWithApply(t, 12<<20, modifyValue)
	store, random := database.NewStore(1), rand.New(rand.NewPCG(3, 4))
	makeKey := func(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }
	for index := range 10 * keyCount { // the later values change the sizes of the busy keys, which leaves garbage
		number := index
		if index >= keyCount {
			number = drawSkewed(random, keyCount)
		}
		store.Apply(termraft.Entry{Index: uint64(index + 1), Data: append(makeKey(number), make([]byte, 1+random.IntN(2*meanValueBytes))...)})
	}
	for number := range keyCount {
		_, err := store.Get(makeKey(number))
		require.NoError(t, err)
	}
	if stats := database.GetCacheStats(); stats.MissCount > 6 { // two keys may have one hash
		t.Errorf("the cache has %+v, expected no misses", stats)
	}
}

func TestLabelAndRestoreFollowTheBufferedBatches(t *testing.T) {
	memory, snapshot := newCrashableFS(), encodeSnapshotOfValues(t, 100, 8<<10)
	runSession(t, memory, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		appendValues(t, store, 200, 10)
		require.NoError(t, store.StoreLabel("label"))
		expectSyncedIndex(t, memory, store, 200)
		appendValues(t, store, 10, 10)
		require.NoError(t, store.Restore(bytes.NewReader(snapshot)), database.Flush())
		expectSyncedIndex(t, memory, store, 100)
	})
}

func TestRestoreCachesItsLargeValuesOnlyOnceItIsCommitted(t *testing.T) {
	const keyCount, valueBytes = 100, 8 << 10
	database, key := openDatabase(t, newMemoryFS()), []byte("000000010")
	store := database.NewStore(1)
	appendValues(t, store, keyCount, 10)
	require.NoError(t, store.StageSnapshot(1, 0, bytes.NewReader(encodeSnapshotOfValues(t, keyCount, valueBytes))))
	oldValue, err := store.Get(key)
	require.NoError(t, err, store.CommitStaged(1))
	newValue, err := store.Get(key)
	require.NoError(t, err)
	if missCount := database.GetCacheStats().MissCount; len(oldValue) != 10 || len(newValue) != valueBytes || missCount > 0 {
		t.Errorf("the values have %d and %d bytes after %d misses, expected 10, %d and none", len(oldValue), len(newValue), missCount, valueBytes)
	}
}
