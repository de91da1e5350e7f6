package pebblestore_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// applyQueueCommand appends its data to a queue. An empty command takes the first element, and returns it.
func applyQueueCommand(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
	if len(entry.Data) > 0 {
		return nil, batch.Set(fmt.Appendf(nil, "%09d", entry.Index), entry.Data)
	}
	var firstKey []byte
	var first string
	err := batch.Scan(nil, nil, func(key, value []byte) bool {
		firstKey, first = bytes.Clone(key), string(value)
		return false
	})
	return first, errors.Join(err, batch.Delete(firstKey))
}

// pebbleDisk implements termrafttest.DatabaseDisk.
type pebbleDisk struct{ fs *pebblevfs.MemFS }

func (d pebbleDisk) OpenDatabase(termraft.HostID) (termrafttest.Database[*pebblestore.Store], error) {
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand,
		Configure: func(options *pebble.Options) {
			options.FS, options.MemTableSize = d.fs, 256<<10
		},
	})
	return pebbleDatabase{database}, err
}

func (d pebbleDisk) CloneAfterPowerLoss(random *rand.Rand) termrafttest.DatabaseDisk[*pebblestore.Store] {
	loss := pebblevfs.CrashCloneCfg{RNG: random}
	if random != nil {
		loss.UnsyncedDataPercent = 50
	}
	return pebbleDisk{d.fs.CrashClone(loss)}
}

type pebbleDatabase struct{ *pebblestore.Database }

func (d pebbleDatabase) NewStateMachine(group termraft.GroupID) *pebblestore.Store {
	return d.NewStore(group)
}

// runInBubble empties the sync.Pools before and after test, because Pebble keeps channels in them.
func runInBubble(t *testing.T, test func(*testing.T)) {
	emptyPools := func() {
		runtime.GC()
		runtime.GC()
	}
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

func TestGroupsShareADatabaseThroughPowerLossesAndAWipe(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
			GroupCount: 2, Seed: 1, CheckEveryStep: true,
			NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] {
				return pebbleDisk{pebblevfs.NewCrashableMem()}
			},
			ConfigureHost: func(config *termraft.Config) { config.SnapshotLogBytes = 1 },
		})
		large := bytes.Repeat([]byte("x"), 10<<10) // so that a restore takes several batches
		for _, command := range [][]byte{[]byte("first"), large, large} {
			cluster.Propose(1, command)
		}
		cluster.Propose(2, []byte("other group"))
		time.Sleep(10 * time.Second)
		for _, host := range cluster.GetHostIDs() {
			cluster.RestartHost(host)
		}
		cluster.WipeDatabase(2)
		for group, expected := range map[termraft.GroupID]string{1: "first", 2: "other group"} {
			if actual := cluster.Propose(group, nil).Value; actual != expected {
				t.Errorf("group %d gave %.20q, expected %q", group, actual, expected)
			}
			cluster.WaitForReplicas(group)
		}
	})
}
