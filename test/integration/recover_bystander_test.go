package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

func TestRefusedRecoveryDoesNotBlockALaterOneOnAnotherSurvivor(t *testing.T) {
	knownissue.ExpectFailure(t, "the later recovery does not serve", func(t *testing.T) {
		runDeployment(t, 6, placement{1: {1, 2, 3}, 2: {4, 5, 6}}, func(c *directoryCluster) {
			c.recoverSurvivors([]hostID{1, 4, 5, 6}, 2, 3) // hosts 2 and 3 run, and object
			time.Sleep(2 * recoveryBound)
			c.wipeHosts(1)
			c.startHosts(1)
			c.waitForVoters(c.hostIDs...)

			c.stopHosts(5, 6)
			c.recoverSurvivors([]hostID{4}, 5, 6)
			time.Sleep(4 * recoveryBound)
			err := c.getGroup(4, 2).ReadBarrier(c.Context())
			expectTrue(c.T, err == nil, "the later recovery does not serve: %v", c.getGroup(4, 2).Status().Err)
		})
	})
}
