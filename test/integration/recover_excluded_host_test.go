package termraft_test

import (
	"reflect"
	"testing"
	"time"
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
