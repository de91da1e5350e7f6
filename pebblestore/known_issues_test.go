package pebblestore_test

import (
	"sync"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// recordingDisk maps each host to the pebbleDatabase that it has opened last.
type recordingDisk struct {
	pebbleDisk
	databases *sync.Map
}

func (d recordingDisk) OpenDatabase(host termraft.HostID) (termrafttest.Database[*pebblestore.Store], error) {
	database, err := d.pebbleDisk.OpenDatabase(host)
	d.databases.Store(host, database)
	return database, err
}

// See journal/bugs/kept-database-keeps-destroyed-groups.md.
func TestDatabaseThatOutlastsItsDataDirectoryLosesItsDestroyedGroups(t *testing.T) {
	knownissue.ExpectFailure(t, "the hosts have [0 0 1] keys", func(t *testing.T) { runInBubble(t, checkDestructionDuringALostDisk) })
}

func checkDestructionDuringALostDisk(t *testing.T) {
	const group termraft.GroupID = 2
	var databases sync.Map
	newStore := func(host termraft.HostID) *pebblestore.Store {
		database, _ := databases.Load(host)
		return database.(pebbleDatabase).NewStore(group)
	}
	cluster := termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
		NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] {
			return recordingDisk{pebbleDisk{pebblevfs.NewCrashableMem()}, &databases}
		},
		ConfigureHost: func(config *termraft.Config) {
			config.OnUnknownGroup = func(termraft.GroupID) (termraft.GroupConfig, bool) {
				return newStore(config.HostID).NewGroupConfig(), true
			}
		},
	})
	countKeysOfHosts := func() (keyCounts [3]uint64) {
		for i := range keyCounts {
			var err error
			keyCounts[i], err = countKeys(newStore(termraft.HostID(i + 1)))
			require.NoError(t, err)
		}
		return keyCounts
	}
	require.NoError(t, cluster.GetHost(1).CreateGroup(t.Context(), group, termraft.Placement{Voters: cluster.GetHostIDs()}))
	cluster.Propose(group, []byte("value"))
	cluster.WaitUntil("the value on all hosts", func() bool { return countKeysOfHosts() == [3]uint64{1, 1, 1} })
	cluster.StopHost(3)
	cluster.ReplaceDisk(3, vfs.NewMemory())
	require.NoError(t, cluster.GetHost(1).DestroyGroup(t.Context(), group))
	time.Sleep(time.Minute) // so that no message of the group is left for host 3
	cluster.StartHost(3)
	time.Sleep(time.Minute)
	if keyCounts := countKeysOfHosts(); keyCounts != [3]uint64{} {
		t.Errorf("the hosts have %v keys of the destroyed group, expected none", keyCounts)
	}
}
