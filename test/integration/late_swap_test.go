package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

func TestHostKeepsItsVotesIfItsSwapPartnerStartsLate(t *testing.T) {
	knownissue.ExpectFailure(t, "read group 2 on host 4", func(t *testing.T) {
		runGrownDeployment(t, placement{1: {1, 4, 5}, 2: {4}}, func(c *directoryCluster) {
			c.stopHosts(4, 5)
			c.addresses[4], c.addresses[5] = c.getAddress(5), c.getAddress(4)
			c.startHosts(4)
			time.Sleep(30 * electionTimeout)
			c.startHosts(5)
			time.Sleep(recoveryBound)
			c.expectCommands(4, 2, "first")
		})
	})
}
