package termraft_test

import (
	"bytes"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// runWithBackupOfSoleSurvivor passes a backup in which hosts 2 and 3 are learners, because they had not returned yet.
func runWithBackupOfSoleSurvivor(t *testing.T, test func(c *directoryCluster, backup []byte)) {
	runManagedDeployment(t, 3, func(c *directoryCluster) {
		c.stopAllHosts()
		c.wipeHosts(2, 3)
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.waitForVoters(1)
		test(c, c.takeBackup(1, termraft.BackupOptions{}))
	})
}

func TestRestoreGroupKeepsTheLearnersOfARecovery(t *testing.T) {
	runWithBackupOfSoleSurvivor(t, func(c *directoryCluster, backup []byte) {
		c.startHosts(2, 3)
		c.waitForMembers(1, 1, 2, 3)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		_, err := c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), termraft.GroupRestoreOptions{TrustClock: true})
		c.checkError(err)
		c.waitForMembers(1, 1, 2, 3)
		c.expectCommandsOn(c.hostIDs, 1, "first")
	})
}

func TestRestoreKeepsTheLearnersOfARecovery(t *testing.T) {
	runWithBackupOfSoleSurvivor(t, func(c *directoryCluster, backup []byte) {
		restored := c.restoreCluster(backup)
		restored.waitForMembers(1, 1, 2, 3)
		restored.expectCommandsOn(restored.hostIDs, 1, "first")
	})
}
