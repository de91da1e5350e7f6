package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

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
