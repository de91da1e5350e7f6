package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// See journal/bugs/recovery-after-a-move-to-lost-hosts.md.
func TestRecoveredGroupServesAfterAMoveToHostsThatAreLost(t *testing.T) {
	knownissue.ExpectFailure(t, "waiting until the group has a leader", func(t *testing.T) {
		runDeployment(t, 5, placement{1: listHosts(1, 5), 2: {4}}, func(c *directoryCluster) {
			c.startGroup(5, 2, nil)
			c.checkError(c.getGroup(4, 2).AddMember(c.newContext(), 5))
			time.Sleep(recoveryBound)
			c.startGroup(3, 2, nil)
			c.checkError(c.getGroup(4, 2).AddMember(c.newContext(), 3))
			time.Sleep(recoveryBound)
			c.stopHosts(3)
			c.startGroup(2, 2, nil)
			c.checkError(c.getGroup(4, 2).AddMember(c.newContext(), 2))
			time.Sleep(recoveryBound)
			for _, host := range listHosts(3, 5) {
				c.checkError(c.getGroup(2, 2).RemoveMember(c.newContext(), host))
			}
			time.Sleep(recoveryBound)
			c.stopHosts(2, 4, 5)
			c.startHosts(3)
			c.recoverSurvivors([]hostID{1, 3}, 2, 4, 5)
			c.startGroup(3, 2, nil)
			c.waitForCommands(3, 2, "first")
		})
	})
}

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
