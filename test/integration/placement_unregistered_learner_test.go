package termraft_test

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestLearnerWhoseHostHasNeverRunDoesNotBlockARepair(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback, c.configure = true, c.configureZone
		c.deployGroups(placement{1: {1, 2, 3}})
		for _, host := range c.hosts {
			c.checkError(host.SetPeerAddress(9, c.getAddress(9)))
		}
		c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 9))
		c.stopHosts(3)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
		c.waitWithin(10*deadHostTimeout, "host 4 has replaced host 3", func() bool {
			location := c.describeCluster(1).Groups[0]
			return slices.Equal(location.Voters, []hostID{1, 2, 4}) && len(location.Others) == 0
		})
		c.expectCommands(4, 1, "first")
	})
}
