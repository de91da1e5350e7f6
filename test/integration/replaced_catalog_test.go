package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func runBeforeAndAfterFinalization(t *testing.T, hostCount int, groups placement, test func(c *directoryCluster)) {
	runVariants(t, map[string]bool{"unfinalized": false, "finalized": true}, func(t *testing.T, isFinalized bool) {
		runDeployment(t, hostCount, groups, func(c *directoryCluster) {
			if !isFinalized {
				c = c.startUnfinalizedCluster(c.takeBackup(1, termraft.BackupOptions{}))
			}
			test(c)
		})
	})
}

func (c *directoryCluster) startInitialVoters(id groupID, voters []hostID) {
	for _, host := range voters {
		c.startGroup(host, id, voters)
	}
	time.Sleep(recoveryBound)
}

// expectCreationOnlyOnRequest starts the empty voters of the forgotten group id, and then restores a backup of their cluster.
func (c *directoryCluster) expectCreationOnlyOnRequest(id groupID, voters []hostID) {
	c.Helper()
	c.startHosts(voters...)
	c.startInitialVoters(id, voters)
	c.expectMissingGroup(voters[0], id)

	restored := newDirectoryCluster(c.T, "copy", 1, 0)
	c.checkError(restored.restoreHost(1, c.takeBackup(voters[0], termraft.BackupOptions{})))
	restored.startHosts(1)
	restored.startInitialVoters(id, []hostID{1})
	restored.expectMissingGroup(1, id)

	c.checkError(c.requestGroup(voters[0], id, voters...))
	time.Sleep(recoveryBound)
	c.commitCommand(voters[0], id, "empty group")
}

func TestOutdatedCatalogCreatesNoForgottenGroup(t *testing.T) {
	lostHosts := []hostID{2, 3}
	runVariants(t, map[string]func(*directoryCluster){
		"rebuild": func(c *directoryCluster) {
			c.startHosts(1)
			c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), lostHosts...))
		},
		"recovery": func(c *directoryCluster) {
			_, err := c.recoverHost(1, nil, lostHosts...)
			c.checkError(err)
			c.startHosts(1)
		},
	}, func(t *testing.T, replaceCatalog func(*directoryCluster)) {
		runBeforeAndAfterFinalization(t, 3, placement{1: {1}, 3: listHosts(1, 3)}, func(c *directoryCluster) {
			c.waitForCatalogVoterSet("all hosts vote in the catalog", c.hostIDs...)
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 3))
			c.stopHosts(1)
			c.startInitialVoters(2, lostHosts)
			c.commitCommand(2, 2, "acknowledged")
			c.wipeHosts(lostHosts...)
			replaceCatalog(c)
			c.expectCreationOnlyOnRequest(2, lostHosts)
		})
	})
}

func TestCatalogWithoutACopyCreatesNoForgottenGroup(t *testing.T) {
	lostHosts := listHosts(1, 5)
	runBeforeAndAfterFinalization(t, 5, placement{1: lostHosts}, func(c *directoryCluster) {
		c.waitForCatalogVoterSet("all hosts vote in the catalog", lostHosts...)
		c.hostIDs = listHosts(1, 6)
		c.startHosts(6)
		c.startInitialVoters(2, []hostID{6})
		c.wipeHosts(lostHosts...)
		c.checkError(c.hosts[6].RebuildCatalog(c.newContext(), lostHosts...))
		c.placement = placement{}
		c.expectCreationOnlyOnRequest(1, lostHosts)
	})
}
