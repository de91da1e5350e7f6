package termraft_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runWithExcludedHost runs test once host 4 has stored that it was declared lost. Hosts 4 and 5, the voters of group 2,
// are stopped.
func runWithExcludedHost(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: listHosts(1, 5), 2: {4, 5}}, func(c *directoryCluster) {
		c.stopHosts(4, 5)
		c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 4))
		c.startHosts(4)
		time.Sleep(recoveryBound)
		c.stopHosts(4)
		test(c)
	})
}

func TestRecoveryIsRefusedOnAHostThatKnowsItWasDeclaredLost(t *testing.T) {
	runWithExcludedHost(t, func(c *directoryCluster) {
		reports := c.inspectDisks(4)
		_, err := c.recoverHost(4, nil, 5)
		c.expectErrorText(err, "backup --allow-stale")
		expectTrue(c.T, reflect.DeepEqual(c.inspectDisks(4), reports), "the refused recovery has changed the directory")
	})
}

func TestHostThatWasDeclaredLostRecoversOnceItsPeersAreLost(t *testing.T) {
	runWithExcludedHost(t, func(c *directoryCluster) {
		c.stopAllHosts()
		c.expectRecovery(4, nil, []hostID{1, 2, 3, 5}, 2, 0)
		c.startHosts(4)
		c.waitForCommands(4, 2, "first")
	})
}

func TestEverySurvivorRefusesTheReportOfAnExcludedHost(t *testing.T) {
	runVariants(t, map[string][]hostID{"three voters": {6}, "five voters": {6, 7, 8}}, func(t *testing.T, lostHosts []hostID) {
		runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
			voters := append([]hostID{4, 5}, lostHosts...)
			c.hostIDs, c.usesCallback = append(listHosts(1, 3), voters...), true
			c.startHosts(voters...)
			c.waitForVoters(voters...)
			for _, id := range []groupID{2, 3} { // equal logs select a different source for each
				c.createGroup(1, id, voters...)
				c.commitCommand(4, id, "first")
			}
			time.Sleep(electionTimeout)
			c.stopHosts(voters...)
			c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 4))
			c.startHosts(4)
			time.Sleep(recoveryBound)
			c.stopHosts(4)

			reports := c.inspectDisks(4, 5)
			for _, host := range []hostID{5, 4} {
				_, err := c.recoverHost(host, reports, lostHosts...)
				c.expectErrorText(err, "host 4 was declared lost")
			}
			c.expectRecovery(5, nil, append([]hostID{4}, lostHosts...), 2, 0)
			c.startHosts(5)
			time.Sleep(recoveryBound)
			c.waitForCommands(5, 2, "first")
			c.waitForCommands(5, 3, "first")
		})
	})
}

// Host 4 has not run since its declaration, so only the report of host 3 shows it.
func TestRecoveryIsRefusedIfAnotherSurvivorKnowsOfTheExclusion(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopHosts(4)
		c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 4))
		time.Sleep(recoveryBound)
		c.stopAllHosts()
		reports := c.inspectDisks(3, 4)
		for _, host := range []hostID{3, 4} {
			_, err := c.recoverHost(host, reports, 1, 2, 5)
			c.expectErrorText(err, "host 4 was declared lost or decommissioned, and hosts [3]")
		}
		expectTrue(c.T, reflect.DeepEqual(c.inspectDisks(3, 4), reports), "the refused recovery has changed a directory")
		c.expectRecovery(3, nil, []hostID{1, 2, 4, 5}, 1, 0)
		c.startHosts(3)
		c.waitForCommands(3, 1, "first")
	})
}

func TestRecoveryOfAnExcludedHostIsRefusedWhileOneVoterOfTheCatalogRemains(t *testing.T) {
	runWithExcludedHost(t, func(c *directoryCluster) {
		_, err := c.recoverHost(4, nil, 2, 3, 5)
		c.expectErrorText(err, "and hosts [1]")
	})
}

// No stopped directory records this declaration, so the host learns of it at its start.
func TestRecoveredHostThatWasDeclaredLostHaltsAndKeepsItsGroup(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5), 2: {4, 5}}, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(1)
		c.stopHosts(4, 5)
		c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 4))
		c.expectRecovery(4, nil, []hostID{5}, 1, 0)
		c.startHosts(4)
		time.Sleep(recoveryBound)
		c.expectErrorText(c.getGroup(4, 2).Status().Err, "backup --allow-stale")
		backup := c.takeBackup(4, termraft.BackupOptions{AllowStale: true, Groups: []groupID{2}})
		c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 5))
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 2))
		options := termraft.GroupRestoreOptions{Voters: []hostID{1}, TrustClock: true, AllowOtherCluster: true}
		_, err := c.hosts[1].RestoreGroup(c.newContext(), 2, bytes.NewReader(backup), options)
		c.checkError(err)
		c.expectCommands(1, 2, "first")
	})
}
