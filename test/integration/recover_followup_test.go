package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestDestroyDeletesTheReplicasFromBeforeARecovery(t *testing.T) {
	runManagedDeployment(t, 7, func(c *directoryCluster) {
		c.createGroup(1, 2, listHosts(1, 7)...) // keeps a majority of the catalog among the survivors
		c.checkError(c.getGroup(5, 1).AddMember(c.Context(), 4))
		c.waitForMembers(1, 4, 5, 6, 7)
		c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 4))
		time.Sleep(3 * electionTimeout)
		c.stopHosts(5, 6, 7)
		c.expectRecovery(5, nil, []hostID{6, 7}, 1, 0)
		c.startHosts(5)
		c.waitForVoters(5)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))

		c.createGroup(1, 1, 2, 3, 4)
		c.commitCommand(4, 1, "successor")
		c.startHosts(6, 7)
		time.Sleep(recoveryBound)
		c.waitForDeletion(1, 5, 6, 7)
		c.expectCommandsOn([]hostID{2, 3, 4}, 1, "successor")
	})
}

func TestDecommissionReplacesTheLostVotersOfAPinnedGroup(t *testing.T) {
	runManagedDeployment(t, 3, func(c *directoryCluster) {
		c.stopAllHosts()
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.waitForVoters(1)
		expectMessage(c.T, c.hosts[1].DecommissionHost(c.newContext(), 2), "host 2 is a member of group 1")

		c.hostIDs = listHosts(1, 5)
		c.startHosts(4, 5)
		c.waitForVoters(4, 5)
		for _, id := range []hostID{2, 3} {
			c.checkError(c.hosts[1].DecommissionHost(newTimeout(c.T, time.Minute), id))
		}
		c.waitForMembers(1, 1, 4, 5)
	})
}

func TestStaleBackupOnAFencedHostSavesItsOwnReplica(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.stopHosts(1)
		time.Sleep(3 * electionTimeout)
		c.commitCommand(2, 1, "second")
		c.stopHosts(2, 3)
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.waitForVoters(1)
		for range 2 {
			c.restartHosts(2)
			time.Sleep(recoveryBound)
		}

		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.checkError(restored.restoreHost(1, c.takeBackup(2, termraft.BackupOptions{Groups: []groupID{1}, AllowStale: true})))
		restored.startHosts(1)
		restored.waitForCommands(1, 1, "first", "second")
	})
}

func TestStaleBackupPrefersAServingGroupToItsDestroyedPredecessor(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.stopHosts(1)
		time.Sleep(3 * electionTimeout)
		c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 1))
		c.placement[1] = []hostID{1}
		c.usesCallback = true
		c.restartHosts(2)
		c.createGroup(2, 1, 2)
		c.commitCommand(2, 1, "successor")
		c.stopHosts(3, 4, 5) // so that no catalog tells host 1 of the destruction
		c.startHosts(1)
		time.Sleep(recoveryBound)

		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.checkError(restored.restoreHost(1, c.takeBackup(1, termraft.BackupOptions{AllowStale: true})))
		restored.startHosts(1)
		restored.waitForCommands(1, 1, "successor")
	})
}
