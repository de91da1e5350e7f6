package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// Hosts 1 and 2 see only that host 4 is down, as after a power loss.
func TestLostHostsThatReturnBehindAPartitionServeNothing(t *testing.T) {
	knownissue.ExpectFailure(t, "host 1 serves a read of group 1", func(t *testing.T) {
		lostHosts := listHosts(1, 3)
		runDeployment(t, 4, placement{1: lostHosts}, func(c *directoryCluster) {
			c.stopHosts(lostHosts...)
			c.checkError(c.hosts[4].RebuildCatalog(c.newContext(), lostHosts...))
			c.partitionHosts(lostHosts, []hostID{4})
			c.startHosts(1, 2)
			c.expectNoAnswers(1, 1, 2)
		})
	})
}
