package termraft_test

import (
	"testing"
	"time"
)

// Only host 1 keeps the fences of the recovery, which cover every directory that it has not met.
func TestFenceOfARecoveryTakesNoVoteFromALaterDisk(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopAllHosts()
		c.wipeHosts(2, 3, 4, 5)
		c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		time.Sleep(4 * recoveryBound)
		c.stopHosts(1)
		for _, id := range listHosts(2, 4) {
			c.wipeHosts(id)
			for range 2 {
				c.restartHosts(id)
				c.waitForVoters(id)
				time.Sleep(recoveryBound)
			}
		}
		c.startHosts(1)
		time.Sleep(recoveryBound)
		for _, id := range listHosts(2, 4) {
			expectEqual(c.T, "identity resets of a replaced disk", c.hosts[id].Stats().IdentityResets, 0)
		}
		c.expectCommandsOn(c.hostIDs, 1, "first")
	})
}
