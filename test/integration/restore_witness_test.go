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

// Host 1 answers like the empty replacement of a dead voter. See journal/bug-restore-waits-for-every-voter.md.
func TestHostWithoutItsVolumeIsNoWitnessOfARestore(t *testing.T) {
	knownissue.ExpectFailure(t, "host 2 serves a read", func(t *testing.T) {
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
			c.runEmptyHostBriefly(1)
			c.expectNoAnswers(1, 2)
		})
	})
}
