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

// runHostBriefly lets host id answer the restored hosts that wait for it, without starting any group.
// Their first request may precede its start, so it runs until they have repeated that, but not until an election.
func (c *directoryCluster) runHostBriefly(id hostID) { c.runHostWithoutGroups(id, electionTimeout/20) }

func (c *directoryCluster) runHostWithoutGroups(id hostID, duration time.Duration) {
	c.Helper()
	host, err := termraft.Open(c.newHostConfig(id))
	c.checkError(err)
	time.Sleep(duration)
	c.checkError(host.Close())
}

// startEmptyAfterRestore starts host id on an empty directory, after its restore of backups has answered the running hosts.
func (c *directoryCluster) startEmptyAfterRestore(id hostID, backups ...[]byte) {
	c.Helper()
	c.checkError(c.restoreHost(id, backups...))
	c.runHostBriefly(id)
	c.wipeHosts(id)
	c.startHosts(id)
}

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

// Host 3 starts late, so only host 1 has met the first restore of host 2.
func TestRestoredHostsServeOnlyOnceEveryVoterHasAnswered(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := newDirectoryCluster(original.T, "restored", 3, 1)
		for _, id := range c.hostIDs {
			c.checkError(c.restoreHost(id, backup))
		}
		c.startHosts(1, 2)
		c.expectNoAnswers(1, 1, 2)
		c.restartHosts(1, 2)
		c.expectNoAnswers(1, 1, 2)
		expectMessage(c.T, c.getGroup(1, 1).Status().Err, "start hosts [3]")
		c.startHosts(3)
		c.waitForVoters(1, 2, 3)
		c.stopHosts(3)
		c.restartHosts(1, 2)
		c.waitForVoters(1, 2)
		c.commitCommand(1, 1, "second")
	})
}

func TestRepeatedRestoreOfAMajorityLosesNoCommittedEntry(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := original.startRestoredCluster(backup)
		c.commitCommand(1, 1, "second")
		time.Sleep(electionTimeout)
		c.stopHosts(1)
		c.wipeHosts(2, 3)
		for _, id := range listHosts(2, 3) {
			c.checkError(c.restoreHost(id, backup))
		}
		c.startHosts(2, 3)
		c.expectNoAnswers(1, 2, 3)
		c.startHosts(1)
		c.expectNoAnswers(1, 1, 2, 3)
	})
}

// Host 1 catches up while three of seven known hosts run, which found no catalog. It then founds one, and reports first.
func TestRestoredGroupsStayManagedIfOneVoterStartsEmpty(t *testing.T) {
	runManagedCluster(t, 3, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := newDirectoryCluster(original.T, "restored", 3, 0)
		c.usesCallback = true
		for _, id := range c.hostIDs {
			c.checkError(c.restoreHost(id, backup))
		}
		c.hostIDs = listHosts(1, 7)
		c.startHosts(2, 3)
		for _, host := range []hostID{4, 5, 6, 7, 1} { // each answers once, and most never run together
			c.startHosts(host)
			time.Sleep(3 * electionTimeout)
			c.wipeHosts(host)
			time.Sleep(recoveryBound)
		}
		c.startHosts(1)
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
		c.checkError(c.restoreWith(1, termraft.GroupRestoreOptions{AllowOtherCluster: true, TrustClock: true}))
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

// runWithNonVoter runs test with a backup of a group whose voters are hosts 1 to 3, and whose non-voter is host 4.
func runWithNonVoter(t *testing.T, test func(c *directoryCluster, backup []byte)) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(placement{1: {1, 2, 3}})
		c.checkError(c.getGroup(1, 1).AddNonVoter(c.Context(), 4))
		test(c, c.takeBackup(1, termraft.BackupOptions{}))
	})
}

func (c *directoryCluster) expectServingNonVoter(host hostID, expected ...string) {
	c.Helper()
	c.waitWithin(recoveryBound, "the non-voter serves", func() bool {
		group := c.getGroup(host, 1)
		return group != nil && group.ReadBarrier(c.Context()) == nil
	})
	c.expectCommands(host, 1, expected...)
	members := c.getGroup(host, 1).Status().Members
	expectTrue(c.T, len(members) == 4 && !members[3].Voter, "the members are %+v", members)
}

func TestRestoreKeepsNonVoters(t *testing.T) {
	runVariants(t, map[string]hostID{"its host is restored": 4, "its host starts empty": 3}, func(t *testing.T, last hostID) {
		runWithNonVoter(t, func(c *directoryCluster, backup []byte) {
			c.wipeHosts(c.hostIDs...)
			c.clusterID, c.usesMemory = "restored", false
			for _, id := range listHosts(1, last) {
				options := termraft.RestoreOptions{DataDir: c.getDataDir(id), ClusterID: c.clusterID, HostID: id, TrustClock: true}
				_, err := termraft.RestoreDataDir(options, bytes.NewReader(backup))
				c.checkError(err)
			}
			c.startHosts(1, 2, 3)
			time.Sleep(recoveryBound)
			expectMessage(c.T, c.getGroup(1, 1).Status().Err, "waits for hosts [4]")
			c.startHosts(4)
			c.waitForVoters(1, 2, 3)
			c.commitCommand(1, 1, "second")
			c.expectServingNonVoter(4, "first", "second")
		})
	})
}

func TestRestoreGroupKeepsNonVoters(t *testing.T) {
	runWithNonVoter(t, func(c *directoryCluster, backup []byte) {
		c.commitCommand(1, 1, "after the backup")
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		_, err := c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), termraft.GroupRestoreOptions{TrustClock: true})
		c.checkError(err)
		c.expectServingNonVoter(4, "first")
	})
}
