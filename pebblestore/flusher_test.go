package pebblestore_test

import (
	"bytes"
	"flag"
	"strings"
	"sync"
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
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func expectSyncedIndex(t *testing.T, memory *memoryFS, store *pebblestore.Store, expected uint64) {
	t.Helper()
	if index, err := store.SyncState(); err != nil || index != expected {
		t.Fatalf("SyncState returned %d with error %v, expected %d", index, err, expected)
	}
	expectStoredIndex(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}), expected)
}

func TestBatchesBecomeDurableAfterSecondsOrWithALabel(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		memory := newCrashableFS()
		runSession(t, memory, func(database *pebblestore.Database) {
			store := database.NewStore(1)
			appendValues(t, store, 1, 10)
			expectSyncedIndex(t, memory, store, 0)
			time.Sleep(6 * time.Second)
			expectSyncedIndex(t, memory, store, 1)
			appendValues(t, store, 1, 10)
			require.NoError(t, store.StoreLabel("label"))
			expectSyncedIndex(t, memory, store, 2)
			appendValues(t, store, 1, 10)
			require.NoError(t, store.StoreLabel("label"))
			expectSyncedIndex(t, memory, store, 2)
		})
		expectStoredIndex(t, memory, 3)
	})
}

func TestLabelsOfManyGroupsShareTheirFlushes(t *testing.T) {
	database := openDatabase(t, newMemoryFS())
	var syncs sync.WaitGroup
	for group := range termraft.GroupID(100) {
		require.NoError(t, database.NewStore(group).StoreLabel("label"))
	}
	for group := range termraft.GroupID(100) {
		syncs.Go(func() {
			if _, err := database.NewStore(group).SyncState(); err != nil {
				t.Error(err)
			}
		})
	}
	if syncs.Wait(); database.GetMetrics().Flush.Count != 1 {
		t.Errorf("the labels took %d flushes, expected 1", database.GetMetrics().Flush.Count)
	}
}

// failTableWrites fails with ENOSPC while isFailing is set.
func failTableWrites(fs pebblevfs.FS, isFailing *atomic.Bool) pebblevfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") && isFailing.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestFailingFlushLeavesAnIdleDatabaseRunning(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var isFailing atomic.Bool
		memory := newCrashableFS()
		volume := &measuredVolume{FS: failTableWrites(memory, &isFailing)}
		volume.capacityBytes.Store(1 << 30)
		runSession(t, volume, func(database *pebblestore.Database) {
			store := database.NewStore(1)
			isFailing.Store(true)
			appendValues(t, store, 1, 10)
			time.Sleep(40 * time.Second)
			if paths := listPaths(t, memory, "database/reserve", ""); len(paths) != 1 {
				t.Errorf("the reserve has the files %q, expected one for the manifest", paths)
			}
			expectSyncedIndex(t, memory, store, 0)
			isFailing.Store(false)
			time.Sleep(time.Second)
			expectSyncedIndex(t, memory, store, 1)
		})
	})
}

var blockedCall = flag.String("blocked-call", "", "run as the subprocess in which this call waits for a flush that fails")

func TestFailingFlushEndsTheProcessIfACallWaits(t *testing.T) {
	if *blockedCall == "" {
		t.Parallel()
		var writers sync.WaitGroup
		for _, call := range []string{"label", "apply"} {
			writers.Go(func() { runFailingWriter(t, "-blocked-call="+call, "consecutive flushes have failed") })
		}
		writers.Wait()
		return
	}
	// A stalled write holds a mutex of Pebble, which would stop a virtual clock.
	var isFailing atomic.Bool
	store := openDatabase(t, configuredFS{failTableWrites(newMemoryFS(), &isFailing), func(options *pebble.Options) {
		options.MemTableSize = 256 << 10
	}}).NewStore(1)
	isFailing.Store(true)
	if *blockedCall == "apply" {
		appendValues(t, store, 1000, 8<<10)
	}
	require.NoError(t, store.StoreLabel("label"))
	_, _ = store.SyncState()
}

// The label would stand in for a tag that is not durable yet, and the group would wait for its flush.
func TestFirstCommandOfAGroupChangesNoLabel(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
			Seed: 1, NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] { return pebbleDisk{pebblevfs.NewCrashableMem()} },
		})
		cluster.Propose(1, []byte("first"))
		time.Sleep(10 * time.Second)
		if label, err := cluster.GetStateMachine(1, 1).LoadLabel(); err != nil || strings.Contains(label, ", tag ") {
			t.Errorf("the label is %q with error %v, expected one without a tag", label, err)
		}
	})
}

func TestSlowFlushStallsNoWrite(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var stallCount atomic.Int32
		volume := errorfs.Wrap(newMemoryFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".blob") {
				time.Sleep(time.Minute)
			}
			return nil
		}))
		runSession(t, configuredFS{volume, func(options *pebble.Options) {
			options.MemTableStopWritesThreshold, options.MemTableSize = 2, 256<<10
			options.EventListener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { stallCount.Add(1) }
		}}, func(database *pebblestore.Database) {
			store := database.NewStore(1)
			appendValues(t, store, 36, 8<<10) // a little more than one memtable
			time.Sleep(30 * time.Second)
			require.NoError(t, store.StoreLabel("label"))
			_, err := store.SyncState()
			require.NoError(t, err)
		})
		if stallCount.Load() > 0 {
			t.Errorf("writes have stalled %d times, expected never", stallCount.Load())
		}
	})
}

func TestDurableIndexFollowsRestoresAndDeletionsBetweenFlushes(t *testing.T) {
	small, large := encodeSnapshotOfValues(t, 3, 10), encodeSnapshotOfValues(t, 200, 2000)
	runInBubble(t, func(t *testing.T) {
		memory := newCrashableFS()
		runSession(t, memory, func(database *pebblestore.Database) {
			store := database.NewStore(1)
			for _, step := range []struct {
				snapshot []byte
				index    uint64
			}{{small, 3}, {large, 200}, {small, 3}, {nil, 0}} {
				if step.snapshot == nil {
					store.NewGroupConfig().OnDeleted()
				} else {
					require.NoError(t, store.Restore(bytes.NewReader(step.snapshot)))
				}
				expectSyncedIndex(t, memory, store, step.index)
				expectSyncedIndex(t, memory, store, step.index)
			}
		})
	})
}
