package pebblestore_test

import (
	"fmt"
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

// createdGroup is not among the groups that termrafttest starts.
const createdGroup termraft.GroupID = 2

// recordingDisk maps each host to the openedDatabase that it has opened last.
type recordingDisk struct {
	pebbleDisk
	databases *sync.Map
}

type openedDatabase struct {
	pebbleDatabase
	fs pebblevfs.FS
}

func (d recordingDisk) OpenDatabase(host termraft.HostID) (termrafttest.Database[*pebblestore.Store], error) {
	database, err := d.pebbleDisk.OpenDatabase(host)
	d.databases.Store(host, openedDatabase{database.(pebbleDatabase), d.fs})
	return database, err
}

type databaseCluster struct {
	*termrafttest.Cluster[*pebblestore.Store]
	t         *testing.T
	databases sync.Map
}

// runWithCreatedGroup calls test once all three hosts have the one key of createdGroup, whose value is in a blob file.
func runWithCreatedGroup(t *testing.T, placement termraft.Placement, test func(*testing.T, *databaseCluster)) {
	runInBubble(t, func(t *testing.T) {
		c := &databaseCluster{t: t}
		c.Cluster = termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
			NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] {
				return recordingDisk{pebbleDisk{pebblevfs.NewCrashableMem()}, &c.databases}
			},
			ConfigureHost: func(config *termraft.Config) {
				config.SnapshotLogBytes = 1
				config.OnUnknownGroup = func(termraft.GroupID) (termraft.GroupConfig, bool) {
					return c.getDatabase(config.HostID).NewStore(createdGroup).NewGroupConfig(), true
				}
			},
		})
		require.NoError(t, c.GetHost(1).CreateGroup(t.Context(), createdGroup, placement))
		c.Propose(createdGroup, make([]byte, 8<<10))
		c.WaitUntil("the value on all hosts", func() bool { return c.countKeysOfHosts() == [3]uint64{1, 1, 1} })
		time.Sleep(time.Minute) // for a flush, and the compaction of the log
		test(t, c)
	})
}

var onAllHosts = termraft.Placement{Voters: []termraft.HostID{1, 2, 3}}

func (c *databaseCluster) getDatabase(host termraft.HostID) openedDatabase {
	database, _ := c.databases.Load(host)
	return database.(openedDatabase)
}

func (c *databaseCluster) countKeysOfHosts() (keyCounts [3]uint64) {
	for i := range keyCounts {
		var err error
		keyCounts[i], err = countKeys(c.getDatabase(termraft.HostID(i + 1)).NewStore(createdGroup))
		require.NoError(c.t, err)
	}
	return keyCounts
}

func (c *databaseCluster) expectKeyCounts(expected [3]uint64) {
	c.t.Helper()
	if keyCounts := c.countKeysOfHosts(); keyCounts != expected {
		c.t.Errorf("the hosts have %v keys of the group, expected %v", keyCounts, expected)
	}
}

// damageDatabase stops host, damages its files whose names contain namePart, and leaves the mark of a read that has found it.
func (c *databaseCluster) damageDatabase(host termraft.HostID, namePart string) {
	c.StopHost(host)
	fs := c.getDatabase(host).fs
	for _, path := range listPaths(c.t, fs, "database", namePart) {
		invertByte(c.t, fs, path, func(int) int { return 10 })
	}
	require.NoError(c.t, fs.MkdirAll("database/quarantine-moving", 0o755))
}

func (c *databaseCluster) expectQuarantineCount(host termraft.HostID, expected int) {
	c.t.Helper()
	time.Sleep(3 * time.Minute)
	fs := c.getDatabase(host).fs
	if paths := listPaths(c.t, fs, "database", "quarantined-"); len(paths) != expected {
		c.t.Errorf("host %d has the quarantines %q, expected %d", host, paths, expected)
	} else if names, _ := fs.List("database/staged"); len(names) > 0 {
		c.t.Errorf("host %d has kept %q", host, names)
	}
}

func TestDatabaseThatOutlastsItsDataDirectoryLosesItsDestroyedGroups(t *testing.T) {
	runWithCreatedGroup(t, onAllHosts, func(t *testing.T, c *databaseCluster) {
		c.StopHost(3)
		c.ReplaceDisk(3, vfs.NewMemory())
		require.NoError(t, c.GetHost(1).DestroyGroup(t.Context(), createdGroup))
		time.Sleep(time.Minute) // so that no message of the group is left for host 3
		c.StartHost(3)
		time.Sleep(time.Minute)
		c.expectKeyCounts([3]uint64{})
	})
}

func TestDatabaseThatOutlastsItsDataDirectoryLosesItsMovedGroups(t *testing.T) {
	knownissue.ExpectFailure(t, "[1 1 1]", func(t *testing.T) {
		runWithCreatedGroup(t, onAllHosts, func(t *testing.T, c *databaseCluster) {
			c.StopHost(3)
			c.ReplaceDisk(3, vfs.NewMemory())
			require.NoError(t, c.GetHost(1).SetGroupPlacement(t.Context(), createdGroup, termraft.Placement{Voters: []termraft.HostID{1, 2}}))
			time.Sleep(time.Minute)
			c.StartHost(3)
			time.Sleep(time.Minute)
			c.expectKeyCounts([3]uint64{1, 1, 0})
		})
	})
}

func TestOnlyTheLabelOfADestroyedLineageIsAbandoned(t *testing.T) {
	runWithCreatedGroup(t, onAllHosts, func(t *testing.T, c *databaseCluster) {
		label, err := c.getDatabase(3).NewStore(createdGroup).LoadLabel()
		require.NoError(t, err, c.GetHost(1).DestroyGroup(t.Context(), createdGroup))
		time.Sleep(time.Minute)
		var clusterID string
		var lineage uint64
		_, err = fmt.Sscanf(label, "group 2 of cluster %q, lineage %d", &clusterID, &lineage)
		require.NoError(t, err)
		const format = "group 2 of cluster %q, lineage %d"
		for _, test := range []struct {
			label            string
			expectedKeyCount uint64
		}{{"", 1}, {fmt.Sprintf(format, "other", lineage), 1}, {fmt.Sprintf(format, clusterID, lineage+1), 1}, {label, 0}} {
			if store := c.getDatabase(3).NewStore(createdGroup); test.label == "" {
				appendValues(t, store, 1, 10)
			} else {
				require.NoError(t, store.StoreLabel(test.label))
			}
			require.NoError(t, c.getDatabase(3).Flush())
			c.StopHost(3)
			c.StartHost(3)
			time.Sleep(time.Minute)
			c.expectKeyCounts([3]uint64{0, 0, test.expectedKeyCount})
		}
	})
}

func TestQuarantineIsDeletedOnceItsGroupsAreRestored(t *testing.T) {
	runWithCreatedGroup(t, onAllHosts, func(_ *testing.T, c *databaseCluster) {
		c.damageDatabase(3, ".blob")
		c.IsolateHost(3)
		c.StartHost(3)
		c.expectQuarantineCount(3, 1)
		c.HealNetwork()
		c.expectQuarantineCount(3, 0)
		c.expectKeyCounts([3]uint64{1, 1, 1})
	})
}

func TestQuarantinesOfTheLastCopiesStayUntilTheGroupIsDestroyed(t *testing.T) {
	runWithCreatedGroup(t, onAllHosts, func(t *testing.T, c *databaseCluster) {
		for _, host := range c.GetHostIDs() {
			c.damageDatabase(host, ".blob")
		}
		for _, host := range c.GetHostIDs() {
			c.StartHost(host)
		}
		c.expectQuarantineCount(1, 1)
		require.NoError(t, c.GetHost(1).DestroyGroup(t.Context(), createdGroup))
		c.expectQuarantineCount(1, 0)
	})
}

func TestQuarantineIsDeletedOnceItsDestroyedGroupIsCreatedAgain(t *testing.T) {
	runWithCreatedGroup(t, onAllHosts, func(t *testing.T, c *databaseCluster) {
		c.damageDatabase(3, ".blob")
		require.NoError(t, c.GetHost(1).DestroyGroup(t.Context(), createdGroup))
		creationResult := make(chan error, 1)
		go func() { creationResult <- c.GetHost(1).CreateGroup(t.Context(), createdGroup, onAllHosts) }() // it waits for host 3
		time.Sleep(5 * time.Second)
		c.StartHost(3)
		require.NoError(t, <-creationResult)
		c.Propose(createdGroup, []byte("first"))
		c.Propose(createdGroup, []byte("second"))
		c.expectQuarantineCount(3, 0)
		c.expectKeyCounts([3]uint64{2, 2, 2})
	})
}

// See journal/bugs/quarantined-databases-fill-the-volume.md.
func TestUnreadableQuarantineIsDeletedOnceAllGroupsServe(t *testing.T) {
	knownissue.ExpectFailure(t, "has the quarantines", func(t *testing.T) {
		runWithCreatedGroup(t, onAllHosts, func(_ *testing.T, c *databaseCluster) {
			c.damageDatabase(3, ".sst")
			c.StartHost(3)
			c.expectQuarantineCount(3, 0)
		})
	})
}
