package termraft_test

import (
	"testing"
	"time"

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

// Hosts 7 and 8 see only that host 6 is down, and that host 7 has not run since it enrolled.
func TestRollbackToAnEnrolledReplicaLosesNoCommittedEntry(t *testing.T) {
	knownissue.ExpectFailure(t, "host 7 serves a read of group 1", func(t *testing.T) {
		runDeployment(t, 8, nil, func(c *directoryCluster) {
			c.usesCallback = true
			c.stopHosts(6, 7, 8)
			c.startHosts(6, 7)
			expectMessage(c.T, c.requestGroup(1, 1, 6, 7, 8), "waiting for hosts [8]")
			c.stopHosts(6, 7)
			image := c.cloneDisk(7)
			for _, host := range []hostID{8, 6} { // each stores the first entry, without a majority
				c.startHosts(host)
				time.Sleep(recoveryBound)
				c.stopHosts(host)
			}
			c.partitionHosts(listHosts(1, 5), listHosts(6, 7))
			c.startHosts(6, 7)
			time.Sleep(recoveryBound)
			c.commitCommand(6, 1, "acknowledged")
			c.stopHosts(6, 7)
			c.disks[7] = image
			c.network.HealAll()
			c.startHosts(7, 8)
			time.Sleep(recoveryBound)
			c.expectNoAnswers(1, 7)
		})
	})
}
