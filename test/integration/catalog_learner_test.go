package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// The catalog adds host 6 while that is down, and drops it as a silent learner.
func TestCatalogAddsADroppedLearnerOnceItHasRestarted(t *testing.T) {
	runDeployment(t, 6, placement{1: {1, 2, 6}}, func(c *directoryCluster) {
		c.stopHosts(6)
		c.checkError(c.hosts[1].DecommissionHost(c.newContext(), 5))
		c.waitForLocation(1, termraft.CatalogGroupID, 1, 2, 3, 4)
		c.startHosts(6)
		c.waitForLocation(1, termraft.CatalogGroupID, 1, 2, 3, 4, 6)
	})
}
