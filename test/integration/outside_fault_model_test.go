package termraft_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// No host can prevent these faults. Each test checks that the host which sees one stops, and keeps its data.

// expectStoredCommands stops all hosts, and checks that a stale backup of group 1 on host alone holds commands.
func (c *directoryCluster) expectStoredCommands(host hostID, commands ...string) {
	c.Helper()
	c.stopAllHosts()
	c.usesCallback = false
	c.startHosts(host)
	if c.getGroup(host, 1) == nil {
		c.startGroup(host, 1, nil)
	}
	time.Sleep(recoveryBound)
	restored := newDirectoryCluster(c.T, "restored", 1, 1)
	c.checkError(restored.restoreHost(1, c.takeBackup(host, termraft.BackupOptions{AllowStale: true})))
	restored.startHosts(1)
	restored.waitForCommands(1, 1, commands...)
}

// expectHaltOfOneSide starts witness, whose log of group 1 conflicts with that of other. Either of them may see that first.
func (c *directoryCluster) expectHaltOfOneSide(witness, other hostID) {
	c.Helper()
	c.startHosts(witness)
	time.Sleep(2 * recoveryBound)
	witnessErr, otherErr := c.getGroup(witness, 1).ReadBarrier(c.Context()), c.getGroup(other, 1).ReadBarrier(c.Context())
	expectTrue(c.T, witnessErr != nil, "host %d serves a read of a history that its peers lack", witness)
	expectError(c.T, errors.Join(witnessErr, otherErr), termraft.ErrHalted)
}

// Hosts 2 and 3 store the same bytes as after a crash at the time of the image. See journal/bugs/unwitnessed-rollback.md.
func TestRollbackHaltsOneSideAndDeletesNothingWhenItsWitnessReturns(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.rollBackWithoutAWitness()
		c.startHosts(2, 3)
		c.waitForVoters(2, 3)
		c.commitCommand(2, 1, "forked")
		c.expectHaltOfOneSide(1, 2)
		c.expectStoredCommands(1, "first", "second")
		c.expectStoredCommands(2, "first", "forked")
	})
}

// Hosts 7 and 8 see only that host 6 is down, and that host 7 has not run since it enrolled.
func TestRollbackToAnEnrolledReplicaHaltsOneSideAndDeletesNothing(t *testing.T) {
	runDeployment(t, 8, nil, func(c *directoryCluster) {
		c.usesCallback = true
		c.stopHosts(6, 7, 8)
		c.startHosts(6, 7)
		expectMessage(c.T, c.requestGroup(1, 1, 6, 7, 8), "waiting for hosts [8]")
		c.stopHosts(6, 7)
		image := c.cloneDisk(7)
		for _, host := range []hostID{8, 6} { // each stores the first entry, without a majority
			c.startHosts(host)
			time.Sleep(recoveryBound)
			c.stopHosts(host)
		}
		c.partitionHosts(listHosts(1, 5), listHosts(6, 7))
		c.startHosts(6, 7)
		time.Sleep(recoveryBound)
		c.commitCommand(6, 1, "acknowledged")
		c.stopHosts(6, 7)
		c.disks[7] = image
		c.network.HealAll()
		c.startHosts(7, 8)
		time.Sleep(recoveryBound)
		c.commitCommand(8, 1, "forked")
		c.expectHaltOfOneSide(6, 8)
		c.expectStoredCommands(6, "acknowledged")
		c.expectStoredCommands(8, "forked")
	})
}

// The host observes exactly what the first host of a new cluster does. See journal/bugs/init-on-an-isolated-host.md.
func TestEmptiedHostThatWasInitializedAgainHaltsWhenItsClusterReachesIt(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.wipeHosts(1)
		c.partitionHosts([]hostID{1}, listHosts(2, 3))
		c.hostIDs, c.placement = []hostID{1}, placement{1: {1}}
		c.startNewCluster(1)
		c.waitForVoters(1)
		c.commitCommand(1, 1, "in the second cluster")
		c.network.HealAll()
		time.Sleep(recoveryBound)
		c.commitCommand(2, 1, "second")
		c.expectCommandsOn(listHosts(2, 3), 1, "first", "second")
		expectMessage(c.T, c.getGroup(1, 1).Status().Err, "hosts [2 3] expect it in another cluster")
		expectError(c.T, c.getGroup(1, 1).ReadBarrier(c.Context()), termraft.ErrHalted)
		c.expectStoredCommands(1, "in the second cluster")
		expectMessage(c.T, c.getGroup(1, 1).Status().Err, "hosts [2 3] expect it in another cluster") // after a restart without them
		c.expectNoAnswers(1, 1)

		c.stopHosts(1)
		c.adoptHosts(1)
		c.startHosts(1)
		c.waitForVoters(1)
		c.commitCommand(1, 1, "adopted")
		c.expectCommandsOn([]hostID{1}, 1, "in the second cluster", "adopted")
	})
}

// The Peers of host 2 name only host 5, which runs a retired cluster.
func TestEmptyHostThatJoinedARetiredClusterHaltsWhenItsClusterReachesIt(t *testing.T) {
	runDeployment(t, 4, placement{1: listHosts(1, 4)}, func(c *directoryCluster) {
		c.wipeHosts(2)
		c.partitionHosts([]hostID{1, 3, 4}, []hostID{2, 5})
		retired := newDirectoryCluster(c.T, c.clusterID, 0, 0)
		retired.hostIDs, retired.placement, retired.network, retired.usesMemory = []hostID{5}, placement{1: {5}}, c.network, true
		retired.startNewCluster(5)
		retired.restartHosts(5)
		retired.startHosts(2)
		retired.waitForVoters(2, 5)
		retired.startGroup(2, 1, nil)
		c.checkError(retired.getGroup(5, 1).AddNonVoter(c.newContext(), 2))
		time.Sleep(recoveryBound)
		retired.commitCommand(2, 1, "in the retired cluster")
		c.network.HealAll()
		time.Sleep(recoveryBound)
		c.commitCommand(1, 1, "second")
		expectError(c.T, retired.getGroup(2, 1).ReadBarrier(c.Context()), termraft.ErrHalted)
		retired.expectStoredCommands(2, "in the retired cluster")
		c.expectCommandsEverywhere("first", "second")
	})
}

// Both clusters have had seven hosts. Host 7 first sees the same as in TestEmptiedVoterRejoinsTwoVotersWithoutTheCatalog.
func TestEmptyHostThatJoinedTwoRetiredHostsHaltsWhenMostOfItsPeersAnswer(t *testing.T) {
	runRetiredHosts(t, func(c *directoryCluster) {
		c.startHosts(5, 6, 7)
		c.waitForCommands(7, 1, "first", "in the retired cluster")
		c.startHosts(1, 2, 3, 4)
		time.Sleep(recoveryBound)
		c.commitCommand(1, 2, "second")
		expectError(c.T, c.getGroup(7, 1).ReadBarrier(c.Context()), termraft.ErrHalted)
		c.expectStoredCommands(7, "first", "in the retired cluster")
	})
}
