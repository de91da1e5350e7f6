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
