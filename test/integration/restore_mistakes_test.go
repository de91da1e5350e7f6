package termraft_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	hostcore "github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Hosts 1 and 2 commit an entry that host 3 lacks. Host 2 is then restored again, which repeats its replica id.
func TestRepeatedRestoreOfOneHostLosesNoCommittedEntry(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := original.startRestoredCluster(backup)
		time.Sleep(electionTimeout)
		c.stopHosts(3)
		c.commitCommand(1, 1, "second")
		c.stopHosts(1)
		c.wipeHosts(2)
		c.checkError(c.restoreHost(2, backup))
		c.startHosts(2, 3)
		c.expectNoAnswers(1, 2, 3)
		c.startHosts(1)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsEverywhere("first", "second")
	})
}

// Host 1 catches up while three of seven known hosts run, which found no catalog. It then founds one, and reports first.
func TestRestoredGroupsStayManagedIfOneVoterStartsEmpty(t *testing.T) {
	runManagedCluster(t, 3, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := newDirectoryCluster(original.T, "restored", 3, 0)
		c.usesCallback = true
		for _, id := range listHosts(2, 3) {
			c.checkError(c.restoreHost(id, backup))
		}
		c.hostIDs = listHosts(1, 7)
		c.startHosts(1, 2, 3)
		time.Sleep(recoveryBound)
		c.stopHosts(1)
		c.hostIDs = listHosts(1, 3)
		c.startHosts(1)
		c.waitWithin(recoveryBound, "every group is managed", func() bool {
			groups := c.describeCluster(1).Groups
			isPinned := func(group termraft.GroupLocation) bool { return group.VoterCount == 0 }
			return len(groups) == managedGroupCount && !slices.ContainsFunc(groups, isPinned)
		})
	})
}

func TestRestoreGroupRefusesAnotherClusterWithTheSameID(t *testing.T) {
	runGroupRestoreTest(t, 3, func(c *restoreFixture) {
		c.wipeHosts(c.hostIDs...)
		c.startNewCluster(c.hostIDs...)
		c.expectErrorText(c.restoreGroup(1), "the backup is of another cluster")
		c.checkError(c.restoreWith(1, termraft.GroupRestoreOptions{AllowOtherCluster: true}))
		c.expectRestored(c.hostIDs...)
	})
}

// startUnfinalizedCluster restores backup as a release with protocol version 4 did, which stores no registry.
func (c *directoryCluster) startUnfinalizedCluster(backup []byte) *directoryCluster {
	restored := newDirectoryCluster(c.T, "restored", len(c.hostIDs), 0)
	restored.placement = c.placement
	for _, id := range restored.hostIDs {
		restored.disks[id] = vfs.NewMemory()
		options := hostcore.NewLogOptions(restored.disks[id], restored.getDataDir(id))
		options.ClusterID = restored.clusterID
		options.HostID = wire.HostID(id)
		_, err := storage.Restore(options, storage.RestoreSettings{}, []io.Reader{bytes.NewReader(backup)})
		c.checkError(err)
	}
	restored.startHosts(restored.hostIDs...)
	restored.waitForVoters(restored.hostIDs...)
	time.Sleep(recoveryBound)
	return restored
}

func TestRebuiltCatalogCreatesNoGroupAgainBeforeTheUpgradeIsFinalized(t *testing.T) {
	lostHosts := listHosts(3, 5)
	runDeployment(t, 5, placement{1: listHosts(1, 3), 2: lostHosts}, func(original *directoryCluster) {
		c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
		c.wipeHosts(lostHosts...)
		c.startHosts(lostHosts...)
		c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), lostHosts...))
		c.expectNoAnswers(2, lostHosts...)
		c.waitWithin(recoveryBound, "the new catalog is filled", func() bool { return c.hosts[1].GetCatalogStatus().Err == nil })
		c.expectNoAnswers(2, lostHosts...)
		c.expectCommands(1, 1, "first")
		expectEqual(c.T, "minimum protocol version", c.describeCluster(1).MinProtocolVersion, transport.OldestProtocolVersion)
	})
}
