package termraft_test

import (
	"maps"
	"testing"
	"time"
)

// runWithoutVolumes runs hosts on empty directories until they have joined the cluster, and stops them again.
func (c *directoryCluster) runWithoutVolumes(hosts ...hostID) {
	c.Helper()
	c.stopHosts(hosts...)
	volumes := maps.Clone(c.disks)
	c.wipeHosts(hosts...)
	c.startHosts(hosts...)
	time.Sleep(recoveryBound)
	for _, host := range hosts {
		c.checkError(c.hosts[host].GetCatalogStatus().Err)
	}
	c.stopHosts(hosts...)
	c.disks = volumes
}

func TestRunsWithoutVolumesCostTheRealDisksNoVote(t *testing.T) {
	runVariants(t, map[string]int{"one run": 1, "twelve runs": 12}, func(t *testing.T, runCount int) {
		// Group 2 keeps its majority, so it replaces the replica of host 2 in each run.
		runDeployment(t, 5, placement{1: {1, 2, 3}, 2: {2, 4, 5}}, func(c *directoryCluster) {
			for range 200 {
				c.commitCommand(4, 2, "filler")
			}
			for range runCount {
				c.runWithoutVolumes(2, 3)
			}
			c.restartHosts(1) // the watermarks must be on its disk
			c.startHosts(2, 3)
			c.waitForVoters(c.hostIDs...)
			c.commitCommand(2, 1, "second")
			c.expectCommandsOn([]hostID{1, 2, 3}, 1, "first", "second")
			expectEqual(c.T, "identity resets", c.hosts[2].Stats().IdentityResets+c.hosts[3].Stats().IdentityResets, 0)
		})
	})
}

func TestRunWithoutAVolumeHidesNoRollbackOfIt(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		image := c.cloneDisk(3)
		c.commitCommand(1, 1, "second")
		time.Sleep(electionTimeout)
		c.runWithoutVolumes(3)
		c.disks[3] = image
		c.startHosts(3)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first", "second")
		expectEqual(c.T, "identity resets", c.hosts[3].Stats().IdentityResets, 1)
	})
}
