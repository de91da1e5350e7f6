package pebblestore_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// enforcedVolume refuses writes while it has no free space. Each file of the reserve takes 4 MiB.
type enforcedVolume struct {
	pebblevfs.FS
	memory        *memoryFS
	capacityBytes atomic.Int64
}

func newEnforcedVolume(capacityBytes int64) *enforcedVolume {
	v := &enforcedVolume{memory: newMemoryFS()}
	v.capacityBytes.Store(capacityBytes)
	v.FS = errorfs.Wrap(v.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && v.measureFreeBytes() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return v
}

func (v *enforcedVolume) measureReserveBytes() int64 {
	names, _ := v.memory.List("database/reserve") // it may not exist yet
	return int64(len(names)) * (4 << 20)
}

func (v *enforcedVolume) measureFreeBytes() int64 {
	return max(v.capacityBytes.Load()-measurePath(v.memory, "database")-v.measureReserveBytes(), 0)
}

func (v *enforcedVolume) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{AvailBytes: uint64(v.measureFreeBytes()), TotalBytes: 256 << 20}, nil
}

// openWithOverwrites opens a database in which each entry sets one of keyCount keys to 900 incompressible bytes.
func openWithOverwrites(t *testing.T, fs pebblevfs.FS, keyCount uint64, configure func(*pebble.Options)) *pebblestore.Database {
	random := rand.NewChaCha8([32]byte{})
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			value := make([]byte, 900)
			_, _ = random.Read(value)
			return nil, batch.Set(fmt.Appendf(nil, "%09d", entry.Index%keyCount), value)
		},
		CacheBytes: 1 << 20, OnFailure: func(err error) { t.Error(err) },
		Configure: func(options *pebble.Options) {
			options.FS, options.MemTableSize = fs, 32<<20
			configure(options)
		},
	})
	require.NoError(t, err)
	return database
}

func TestCompactionBorrowsTheReserveToFreeOverwrittenValues(t *testing.T) {
	const keyCount, roundCount = 10_000, 3
	runInBubble(t, func(t *testing.T) {
		volume := newEnforcedVolume(256 << 20)
		database := openWithOverwrites(t, volume, keyCount, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
		for round := range uint64(roundCount) {
			require.NoError(t, applyIndexes(database.NewStore(1), 1+round*keyCount, keyCount), database.Flush())
		}
		require.NoError(t, database.Close())
		volume.capacityBytes.Add(1<<20 - volume.measureFreeBytes())
		database = openWithOverwrites(t, volume, keyCount, func(*pebble.Options) {})
		time.Sleep(10 * time.Second)
		if byteCount := countTableBytes(database); byteCount > 2*keyCount*900 {
			t.Errorf("the tables have %d bytes, expected at most twice the %d of the values", byteCount, keyCount*900)
		}
		if reserveBytes, freeBytes := volume.measureReserveBytes(), volume.measureFreeBytes(); reserveBytes < freeBytes {
			t.Errorf("the reserve has %d bytes, expected at least the %d free ones", reserveBytes, freeBytes)
		}
		require.NoError(t, database.Close())
	})
}

// A flush has depleted the reserve, and the host's log takes the space that its compaction has freed before the next SyncState.
func TestLogCannotTakeTheSpaceOfTheFlushThatItWaitsFor(t *testing.T) {
	const entryCount, entryBytes, marginBytes = 1000, 920, 8 << 20 // the host refuses commands at that margin
	runInBubble(t, func(t *testing.T) {
		volume := newEnforcedVolume(10 << 20)
		database := openWithOverwrites(t, volume, 1<<20, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
		store, appliedIndex := database.NewStore(1), uint64(0)
		volume.capacityBytes.Add(30 << 20)
		for ; volume.measureFreeBytes() > marginBytes; appliedIndex += entryCount {
			volume.capacityBytes.Add(-entryCount * entryBytes)
			require.NoError(t, applyIndexes(store, appliedIndex+1, entryCount))
		}
		time.Sleep(10 * time.Second)
		if index, err := store.SyncState(); err != nil || index != appliedIndex {
			t.Errorf("the durable index is %d with the error %v, expected %d", index, err, appliedIndex)
		}
		volume.capacityBytes.Store(256 << 20)
		require.NoError(t, database.Close())
	})
}
