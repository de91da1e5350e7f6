package pebblestore_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// divergingDisk is a termrafttest.DatabaseDisk whose database stores another value on host 3.
type divergingDisk struct{ fs *pebblevfs.MemFS }

func (d divergingDisk) OpenDatabase(host termraft.HostID) (termrafttest.Database[*pebblestore.Store], error) {
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			if host == 3 {
				return nil, batch.Set([]byte("key"), []byte("wrong"))
			}
			return nil, batch.Set([]byte("key"), entry.Data)
		},
		Configure: func(options *pebble.Options) { options.FS = d.fs },
	})
	return pebbleDatabase{database}, err
}

func (d divergingDisk) CloneAfterPowerLoss(*rand.Rand) termrafttest.DatabaseDisk[*pebblestore.Store] {
	return divergingDisk{d.fs.CrashClone(pebblevfs.CrashCloneCfg{})}
}

// See journal/remaining-losses.md.
func TestReplicaWithADivergedStoreHalts(t *testing.T) {
	knownissue.ExpectFailure(t, "expected ErrDiverged", func(t *testing.T) {
		runInBubble(t, func(t *testing.T) {
			cluster := termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
				Seed: 1, NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] { return divergingDisk{pebblevfs.NewCrashableMem()} },
			})
			cluster.Propose(1, []byte("value"))
			time.Sleep(40 * termraft.DefaultElectionTimeout)
			if err := cluster.GetGroup(3, 1).Status().Err; !errors.Is(err, termraft.ErrDiverged) {
				t.Fatalf("Status.Err of host 3 is %v, expected ErrDiverged", err)
			}
		})
	})
}
