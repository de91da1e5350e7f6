package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestMajorityWithTheOlderBackupDoesNotServe(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3), 2: listHosts(1, 3)}, func(c *directoryCluster) {
		common := c.takeBackup(1, termraft.BackupOptions{Groups: []groupID{2}})
		older := c.takeBackup(1, termraft.BackupOptions{Groups: []groupID{1}})
		c.commitCommand(1, 1, "second")
		newer := c.takeBackup(1, termraft.BackupOptions{Groups: []groupID{1}})
		restored := newDirectoryCluster(c.T, "restored", 3, 2)
		for id, backup := range map[hostID][]byte{1: older, 2: older, 3: newer} {
			c.checkError(restored.restoreHost(id, backup, common))
		}
		for _, hosts := range [][]hostID{{1, 2, 3}, {1, 2}} {
			restored.stopAllHosts()
			restored.startHosts(hosts...)
			for range 5 {
				for _, id := range hosts {
					err := restored.getGroup(id, 1).ReadBarrier(c.Context())
					expectTrue(c.T, err != nil, "host %d serves a group that was restored from different backups", id)
				}
				time.Sleep(electionTimeout / 2)
			}
			for _, id := range hosts {
				expectMessage(c.T, restored.getGroup(id, 1).Status().Err, "halted", "different backup")
				restored.expectCommands(id, 2, "first")
			}
		}
	})
}

func TestRestoreRefusesAnUnrelatedGroupWithTermsFromTheClock(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		other := newDirectoryCluster(c.T, "other", 1, 0)
		other.usesCallback = true
		other.deployGroups(nil)
		other.createGroup(1, 1, 1)
		c.checkError(other.hosts[1].DestroyGroup(c.newContext(), 1))
		other.createGroup(1, 1, 1)
		other.commitCommand(1, 1, "unrelated")
		own, unrelated := c.takeBackup(1, termraft.BackupOptions{}), other.takeBackup(1, termraft.BackupOptions{})
		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.expectErrorText(restored.restoreHost(1, own, unrelated), "group 1 is unrelated")
		c.expectErrorText(restored.restoreHost(1, unrelated, own), "group 1 is unrelated")
	})
}
