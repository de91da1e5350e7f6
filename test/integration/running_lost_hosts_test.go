package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// expectStoppedWithCommands checks that hosts serve nothing of group id and store commands, also after a restart.
func (c *directoryCluster) expectStoppedWithCommands(hosts []hostID, id groupID, commands ...string) {
	c.Helper()
	c.expectNoAnswers(id, hosts...)
	time.Sleep(4 * recoveryBound)
	c.restartHosts(hosts...)
	time.Sleep(recoveryBound)
	c.expectNoAnswers(id, hosts...)
	for _, host := range hosts {
		for _, other := range c.hostIDs { // so that the backup has no other source
			if other != host {
				c.partitionHosts([]hostID{host}, []hostID{other})
			}
		}
		restored := newDirectoryCluster(c.T, "restored", 1, 0)
		c.checkError(restored.restoreHost(1, c.takeBackup(host, termraft.BackupOptions{AllowStale: true, Groups: []groupID{id}})))
		restored.startHosts(1)
		restored.startGroup(1, id, nil)
		restored.waitForCommands(1, id, commands...)
	}
	c.network.HealAll()
}

// Both sides commit while they are disconnected. See journal/bugs/recovery-beside-cut-off-hosts.md.
func TestLostHostsOfARecoveryStopAndKeepTheirDataOnceTheyReachTheSurvivor(t *testing.T) {
	runVariants(t, map[string]bool{"running": false, "restarted": true}, func(t *testing.T, isRestarted bool) {
		lostHosts := []hostID{2, 3}
		runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
			c.usesCallback = true
			c.restartHosts(lostHosts...)
			c.waitForVoters(c.hostIDs...)
			c.stopHosts(1)
			c.partitionHosts([]hostID{1}, lostHosts)
			time.Sleep(3 * electionTimeout)
			c.commitCommand(2, 1, "second")
			c.expectRecovery(1, nil, lostHosts, 1, 0)
			c.startHosts(1)
			if isRestarted {
				c.restartHosts(lostHosts...)
			}
			time.Sleep(recoveryBound)
			c.commitCommand(1, 1, "on the survivor")
			c.commitCommand(2, 1, "on the lost hosts")
			c.createGroup(2, 2, lostHosts...)
			c.commitCommand(2, 2, "in a later group")

			c.network.HealAll()
			time.Sleep(2 * electionTimeout)
			c.expectStoppedWithCommands(lostHosts, 1, "first", "second", "on the lost hosts")
			c.expectStoppedWithCommands(lostHosts, 2, "in a later group")
			c.expectCommands(1, 1, "first", "on the survivor")
		})
	})
}

// Behind the partition, hosts 1 and 2 see only that host 4 is down, as after a power loss.
func TestLostHostsOfARebuildStopAndKeepTheirDataOnceTheyAreRefused(t *testing.T) {
	lostHosts := listHosts(1, 3)
	runDeployment(t, 4, placement{1: lostHosts}, func(c *directoryCluster) {
		c.stopHosts(lostHosts...)
		c.checkError(c.hosts[4].RebuildCatalog(c.newContext(), lostHosts...))
		c.partitionHosts(lostHosts, []hostID{4})
		c.startHosts(1, 2)
		time.Sleep(recoveryBound)
		c.commitCommand(1, 1, "on the lost hosts")
		c.checkError(c.hosts[4].ForceDestroyGroup(c.newContext(), 1))

		c.network.HealAll()
		time.Sleep(2 * electionTimeout)
		c.partitionHosts(lostHosts, []hostID{4})
		c.expectStoppedWithCommands([]hostID{1, 2}, 1, "first", "on the lost hosts")
	})
}
