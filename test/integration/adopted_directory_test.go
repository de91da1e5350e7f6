package termraft_test

import (
	"fmt"
	"testing"
	"time"
)

// Group 1 promotes the new replica id of host 3, and group 2 needs the adoption. Host 2 witnesses the adopted directory.
func TestOutdatedCopyFromBeforeAnAdoptionIsDetected(t *testing.T) {
	runVariants(t, map[string]int{"one move": 1, "two moves": 2}, func(t *testing.T, moveCount int) {
		runDeployment(t, 3, placement{1: {1, 2, 3}, 2: {3}}, func(c *directoryCluster) {
			c.rejoinHosts(3)
			c.addresses[3] = "moved1.invalid:1"
			c.startHosts(3)
			time.Sleep(recoveryBound)
			c.stopHosts(3)
			image := c.cloneDisk(3)
			if c.addresses[3] = fmt.Sprintf("moved%d.invalid:1", moveCount); moveCount > 1 {
				c.partitionHosts([]hostID{3}, listHosts(1, 2)) // so that the adoption brings the first new id back
				c.rejoinHosts(3)
				c.startHosts(3)
				time.Sleep(recoveryBound)
			}
			c.adoptHosts(3)
			c.network.HealAll()
			c.startHosts(3)
			c.waitForVoters(c.hostIDs...)
			time.Sleep(recoveryBound)
			c.stopHosts(2)
			time.Sleep(recoveryBound)
			c.commitCommand(1, 1, "second")
			c.stopHosts(1, 3)
			c.disks[3], c.addresses[3] = image, "moved1.invalid:1"
			c.startHosts(2, 3)
			c.expectNoAnswers(1, 2, 3)
			c.startHosts(1)
			c.waitForMembers(1, c.hostIDs...)
			c.expectCommandsOn(c.hostIDs, 1, "first", "second")
		})
	})
}
