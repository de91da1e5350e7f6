package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// The silent voter may have committed with an earlier restore of another. See journal/bug-restore-waits-for-every-voter.md.
func TestRestoredMajorityServesWithoutItsThirdVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "start hosts [3]", func(t *testing.T) {
		runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
			backup := original.takeBackup(1, termraft.BackupOptions{})
			c := newDirectoryCluster(original.T, "restored", 3, 1)
			for _, id := range listHosts(1, 2) {
				c.checkError(c.restoreHost(id, backup))
			}
			c.startHosts(1, 2)
			time.Sleep(recoveryBound)
			c.expectCommands(1, 1, "first")
		})
	})
}

func TestHostWithoutItsVolumeIsNoWitnessOfARestore(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := original.startRestoredCluster(backup)
		c.commitCommand(1, 1, "second")
		time.Sleep(electionTimeout)
		c.stopHosts(1)
		c.wipeHosts(2, 3)
		for _, id := range listHosts(2, 3) {
			c.checkError(c.restoreHost(id, backup))
		}
		c.startHosts(2, 3)
		c.startWithoutVolumes(1)
		c.expectNoAnswers(1, 2)
	})
}

// Hosts 4 to 7 found the catalog, so the empty directory of host 1 joins the cluster.
func TestJoinedHostWithoutItsVolumeIsNoWitnessOfARestore(t *testing.T) {
	runDeployment(t, 7, placement{1: listHosts(1, 3), 2: listHosts(4, 7)}, func(c *directoryCluster) {
		c.restoreToNewDisks()
		c.startHosts(listHosts(4, 7)...)
		mountVolumes := c.startWithoutVolumes(1)
		time.Sleep(2 * recoveryBound)
		c.describeCluster(1)
		c.startHosts(2, 3)
		c.expectNoAnswers(1, 2)
		expectMessage(c.T, c.getGroup(2, 1).Status().Err, "start hosts [1] on their restored directories")
		mountVolumes()
		c.waitForCommands(2, 1, "first")
	})
}
