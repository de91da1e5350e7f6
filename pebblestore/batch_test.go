package pebblestore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

const modelKeyCount = 300

// modelState is the expected content of a group.
type modelState map[string]string

func drawKey(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "%03d", drawSkewed(random, modelKeyCount))
}

// drawValue returns values for tables and for blob files. Their few lengths also update the cache in place.
func drawValue(random *rand.Rand) []byte {
	value := make([]byte, []int{0, 8, 8, 100, 2000}[random.IntN(5)])
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	return value
}

func (m modelState) checkKey(get func([]byte) ([]byte, error), key []byte) error {
	actual, err := get(key)
	if expected, exists := m[string(key)]; string(actual) != expected || exists != (actual != nil) || !exists && !errors.Is(err, pebblestore.ErrNotFound) {
		return fmt.Errorf("key %q has %.16x with error %v, expected %.16x; its existence is %v", key, actual, err, expected, exists) //nolint:errorlint // it may be nil
	}
	return nil
}

func (m modelState) checkAllKeys(reader *pebblestore.Reader) error {
	actual := modelState{}
	err := reader.Scan(nil, nil, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	})
	if err == nil && !maps.Equal(actual, m) {
		err = fmt.Errorf("the %d stored keys or their values differ from the %d expected ones", len(actual), len(m))
	}
	return err
}

// applyRandomOperations makes the same changes to batch and to m, and compares their reads.
func (m modelState) applyRandomOperations(batch *pebblestore.Batch, random *rand.Rand) (err error) {
	initial := maps.Clone(m)
	for range random.IntN(8) {
		key, value := drawKey(random), drawValue(random)
		switch choice := random.IntN(200); {
		case choice < 70:
			m[string(key)], err = string(value), batch.Set(key, value)
		case choice < 80:
			m[string(key)], err = m[string(key)]+string(value), batch.Merge(key, value)
		case choice < 90:
			delete(m, string(key))
			err = batch.Delete(key)
		case choice < 91:
			maps.DeleteFunc(m, func(other, _ string) bool { return strings.HasPrefix(other, string(key[:2])) })
			err = batch.DeleteRange(key[:2], append(key[:2:2], 0xff))
		case choice < 96:
			clear(m)
			maps.Copy(m, initial)
			err = batch.RollBackEntry()
		case choice < 98:
			err = m.checkAllKeys(&batch.Reader)
		default:
			err = m.checkKey(batch.Get, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func openWithApply(t *testing.T, cacheBytes int64, apply func(*pebblestore.Batch, termraft.Entry) (any, error)) *pebblestore.Database {
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: apply, CacheBytes: cacheBytes,
		Configure: func(options *pebble.Options) { options.FS, options.MemTableSize = newMemoryFS(), 256<<10 },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

func TestReadsMatchAModelWithEveryCacheSize(t *testing.T) {
	for _, cacheBytes := range []int64{1, 600 << 10, 64 << 20} {
		random, models := rand.New(rand.NewPCG(1, uint64(cacheBytes))), make([]modelState, 30)
		var model modelState
		database := openWithApply(t, cacheBytes, func(batch *pebblestore.Batch, _ termraft.Entry) (any, error) {
			return nil, model.applyRandomOperations(batch, random)
		})
		for index := range uint64(10_000) {
			number := drawSkewed(random, len(models))
			store := database.NewStore(termraft.GroupID(number))
			if models[number] == nil || random.IntN(2000) == 0 {
				store.NewGroupConfig().OnDeleted()
				store, models[number] = database.NewStore(termraft.GroupID(number)), modelState{}
			}
			model = models[number]
			entries := slices.Repeat([]termraft.Entry{{Index: index + 1}}, 1+random.IntN(4))
			require.NoError(t, store.ApplyBatch(entries, make([]any, len(entries))), model.checkKey(store.Get, drawKey(random)),
				store.View(func(reader *pebblestore.Reader) error { return model.checkKey(reader.Get, drawKey(random)) }))
		}
		if stats := database.GetCacheStats(); (stats.HitCount > 1000) != (cacheBytes > 1) || stats.UsedBytes > stats.CapacityBytes*11/10 {
			t.Errorf("a cache of %d bytes has %+v", cacheBytes, stats)
		}
	}
}

func TestConcurrentReadNeverCachesAnOutdatedValue(t *testing.T) {
	key := []byte("key")
	store := openWithApply(t, 0, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
		// The deletion evicts the key, so that the readers add it again.
		return nil, errors.Join(batch.Delete(key), batch.Set(key, binary.BigEndian.AppendUint64(nil, entry.Index)))
	}).NewStore(1)
	var storedIndex atomic.Uint64
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !isStopped.Load() {
				minIndex := storedIndex.Load()
				if value, err := store.Get(key); minIndex > 0 && (err != nil || binary.BigEndian.Uint64(value) < minIndex) {
					t.Errorf("Get returned %x with error %v after the batch of index %d", value, err, minIndex)
					return
				}
			}
		})
	}
	for index := range uint64(50_000) {
		store.Apply(termraft.Entry{Index: index + 1})
		storedIndex.Store(index + 1)
	}
	isStopped.Store(true)
	readers.Wait()
}

func TestHooksRunAfterTheirBatchIsStored(t *testing.T) {
	var store *pebblestore.Store
	var calls []string
	store = openWithApply(t, 0, func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
		command := bytes.Clone(entry.Data)
		batch.RunAfterStore(func() {
			value, _ := store.Get([]byte("key"))
			calls = append(calls, fmt.Sprintf("%s sees %s", command, value))
		})
		require.NoError(t, batch.Set([]byte("key"), command))
		switch string(command) {
		case "refused":
			return nil, batch.RollBackEntry()
		case "failed":
			return nil, errors.ErrUnsupported
		}
		return nil, nil
	}).NewStore(1)
	applyCommands := func(commands ...string) error {
		var entries []termraft.Entry
		for _, command := range commands {
			entries = append(entries, termraft.Entry{Index: 1, Data: []byte(command)})
		}
		return store.ApplyBatch(entries, make([]any, len(entries)))
	}
	if err := applyCommands("lost", "failed"); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("the failed batch returned %v", err)
	}
	require.NoError(t, applyCommands("refused", "a", "refused", "b", "refused"))
	if expected := []string{"a sees b", "b sees b"}; !slices.Equal(calls, expected) {
		t.Errorf("the calls are %q, expected %q", calls, expected)
	}
}
