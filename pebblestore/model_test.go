package pebblestore_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

var modelSeedCount = flag.Uint64("seeds", 4, "number of runs of TestEveryOperationMatchesAModelThroughPowerLosses")

// modelGroup holds the states that a power loss may leave, by their applied indexes.
type modelGroup struct {
	index  uint64
	states map[uint64]modelState
}

func (g *modelGroup) resetTo(index uint64, state modelState) {
	g.index, g.states = index, map[uint64]modelState{index: state}
}

type modelRun struct {
	t         *testing.T
	random    *rand.Rand
	fs        *memoryFS
	hasLog    bool
	database  *pebblestore.Database
	groups    [4]modelGroup
	lastIndex uint64
	applied   modelState
}

func (r *modelRun) openDatabase() {
	var err error
	r.database, err = pebblestore.Open("database", pebblestore.Options{
		OnFailure: func(err error) { panic(err) },
		Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			if len(entry.Data) == 0 {
				return nil, r.applied.applyRandomOperations(batch, r.random)
			}
			key := drawKey(r.random)
			r.applied[string(key)] = string(entry.Data)
			return nil, batch.Set(key, entry.Data)
		},
		Configure: func(options *pebble.Options) {
			options.FS, options.DisableWAL, options.MemTableSize, options.LBaseMaxBytes = r.fs, !r.hasLog, 512<<10, 256<<10
		},
	})
	require.NoError(r.t, err)
}

func (r *modelRun) cutPower() {
	r.fs = r.fs.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: r.random.IntN(101), RNG: r.random})
	require.NoError(r.t, r.database.Close())
	r.openDatabase()
	for number := range r.groups {
		group, store := &r.groups[number], r.database.NewStore(termraft.GroupID(number))
		index, err := store.LoadAppliedIndex()
		if err != nil || group.states[index] == nil {
			r.t.Fatalf("group %d has index %d with error %v, which is not one of its %d possible ones", number, index, err, len(group.states))
		}
		group.resetTo(index, group.states[index])
		require.NoError(r.t, store.View(group.states[index].checkAllKeys))
	}
	if paths := listPaths(r.t, r.fs, "database", "quarantine"); len(paths) > 0 {
		r.t.Fatalf("the database has been quarantined in %q", paths)
	}
}

func (r *modelRun) syncGroup(group *modelGroup, store *pebblestore.Store) {
	index, err := store.SyncState()
	if err != nil || group.states[index] == nil {
		r.t.Fatalf("SyncState returned the index %d with error %v, expected one since the last sync", index, err)
	}
	maps.DeleteFunc(group.states, func(other uint64, _ modelState) bool { return other < index })
}

func (r *modelRun) runStep() {
	number, sourceNumber := r.random.IntN(len(r.groups)), r.random.IntN(len(r.groups))
	group, store := &r.groups[number], r.database.NewStore(termraft.GroupID(number))
	switch choice := r.random.IntN(400); {
	case choice < 2:
		r.cutPower()
	case choice < 3:
		store.NewGroupConfig().OnDeleted()
		group.resetTo(0, modelState{})
	case choice < 7:
		snapshot := bytes.NewReader(takeSnapshot(r.t, r.database.NewStore(termraft.GroupID(sourceNumber))))
		if r.lastIndex++; choice < 5 {
			require.NoError(r.t, store.Restore(snapshot))
		} else {
			require.NoError(r.t, store.StageSnapshot(r.lastIndex, 0, snapshot), store.CommitStaged(r.lastIndex))
		}
		source := r.groups[sourceNumber]
		group.resetTo(source.index, source.states[source.index])
		r.syncGroup(group, store)
	case choice < 20:
		r.syncGroup(group, store)
	default:
		r.lastIndex++
		entry := termraft.Entry{Index: r.lastIndex}
		if choice%2 == 0 { // so that the state exceeds the size for a batch
			entry.Data = make([]byte, 8<<10)
			_, _ = rand.NewChaCha8([32]byte{byte(r.lastIndex)}).Read(entry.Data)
		}
		r.applied = maps.Clone(group.states[group.index])
		require.NoError(r.t, store.ApplyBatch([]termraft.Entry{entry}, make([]any, 1)), r.applied.checkKey(store.Get, drawKey(r.random)))
		group.index, group.states[r.lastIndex] = r.lastIndex, r.applied
	}
}

// The test includes compactions and the rewriting of blob files, also of those that excised tables refer to.
func TestEveryOperationMatchesAModelThroughPowerLosses(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := &modelRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), fs: newCrashableFS(), hasLog: seed%4 == 3}
			for number := range run.groups {
				run.groups[number].resetTo(0, modelState{})
			}
			run.openDatabase()
			for range 4000 {
				run.runStep()
			}
			run.cutPower()
			require.NoError(t, run.database.Close())
		})
	}
}
