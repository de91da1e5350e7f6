package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runWithForgottenDestruction runs test while host 7 stores an uncommitted entry 1 of a first group. A rebuilt catalog has
// forgotten that group's destruction, and has recorded the next one's.
func runWithForgottenDestruction(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 8, nil, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(6, 8)
		c.stopHosts(7)
		expectMessage(c.T, c.requestGroup(1, 1, 6, 7), "waiting for hosts [7]")
		c.stopHosts(6)
		c.startHosts(7)
		time.Sleep(recoveryBound)
		c.stopHosts(7)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.startHosts(6)
		options := termraft.GroupCreationOptions{SkippedHosts: []hostID{7}}
		c.checkError(c.hosts[1].CreateGroupWithOptions(c.newContext(), 1, termraft.Placement{Voters: []hostID{8}}, options))
		time.Sleep(recoveryBound)
		c.commitCommand(8, 1, "second group")

		lostHosts := listHosts(1, 5)
		c.stopHosts(lostHosts...)
		c.startHosts(7)
		c.checkError(c.hosts[8].RebuildCatalog(c.newContext(), lostHosts...))
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[8].DestroyGroup(c.newContext(), 1))
		test(c)
	})
}

func TestCreateGroupWaitsBesideTheFirstEntryOfAForgottenGroup(t *testing.T) {
	runWithForgottenDestruction(t, func(c *directoryCluster) {
		expectMessage(c.T, c.requestGroup(8, 1, 6, 7, 8), "waiting for hosts [7]", "keeps that replica until Host.DeleteGroup")
		time.Sleep(recoveryBound)
		expectEqual(c.T, "the number of groups that host 7 stores", len(c.hosts[7].StoredGroups()), 1)
	})
}

func TestCreateGroupFinishesOnceTheReplicaOfAForgottenGroupIsDeleted(t *testing.T) {
	runWithForgottenDestruction(t, func(c *directoryCluster) {
		expectMessage(c.T, c.requestGroup(8, 1, 7, 8), "waiting for hosts [7]; one that stores an earlier group")
		c.checkError(c.hosts[7].DeleteGroup(c.newContext(), 1))
		time.Sleep(recoveryBound)
		c.waitForVoters(7, 8)
		c.commitCommand(7, 1, "third group")
	})
}

// Host 6 has never heard of hosts 7 and 8, so its rebuilt catalog uses the id of their group again.
func TestDestroyGroupDeletesNoLogOfAForgottenGroupWithTheSameID(t *testing.T) {
	runDeployment(t, 6, nil, func(c *directoryCluster) {
		c.usesCallback = true
		c.stopHosts(6)
		c.growCluster(7, 8)
		c.createGroup(7, 1, 7, 8)
		time.Sleep(recoveryBound)
		c.stopAllHosts()

		c.startHosts(6)
		c.checkError(c.hosts[6].RebuildCatalog(c.newContext(), listHosts(1, 5)...))
		c.createGroup(6, 1, 6)
		c.checkError(c.hosts[6].DestroyGroup(c.newContext(), 1))
		c.startHosts(7)
		time.Sleep(2 * recoveryBound)
		expectEqual(c.T, "the number of groups that host 7 stores", len(c.hosts[7].StoredGroups()), 1)
	})
}
