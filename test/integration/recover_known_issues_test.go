package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// See journal/bugs/recovery-fences-replacement-disks.md.
func TestRecoveryKeepsTheVotesOfStoppedReplacementDisks(t *testing.T) {
	knownissue.ExpectFailure(t, "waiting until the group has a leader", func(t *testing.T) {
		runRecoveryBesideReplacementDisks(t, func(c *directoryCluster) {
			c.stopHosts(2, 3)
			c.recoverSurvivors([]hostID{1}, 2, 3)
			time.Sleep(2 * recoveryBound)
			c.expectCommands(1, 1, "first")
			c.startHosts(2, 3)
		})
	})
}

// runRecoveryBesideReplacementDisks calls recoverGroup for group 1, whose voters 2 and 3 have lost their disks. Their
// new disks are the majority of group 2.
func runRecoveryBesideReplacementDisks(t *testing.T, recoverGroup func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(4)
		c.wipeHosts(2, 3)
		c.startHosts(2, 3)
		time.Sleep(2 * recoveryBound)
		c.checkError(c.requestGroup(4, 2, 2, 3, 4))
		time.Sleep(recoveryBound)
		c.commitCommand(4, 2, "first")
		recoverGroup(c)
		time.Sleep(recoveryBound)
		c.waitForCommands(4, 2, "first")
		c.waitForCommands(1, 1, "first")
	})
}
