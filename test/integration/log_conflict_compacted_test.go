package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// See journal/bugs/snapshot-overwrites-a-conflict.md.

// compactManyTerms lets hosts 2 and 3 commit and compact a command of group 1 in each of forgottenTermCount terms.
func (c *directoryCluster) compactManyTerms() {
	c.snapshotLogBytes = 1
	for range forgottenTermCount {
		c.restartHosts(2, 3)
		c.waitForVoters(2, 3)
		c.commitCommand(2, 1, fileSizedCommand)
		time.Sleep(recoveryBound)
	}
}

func TestWitnessOfARollbackKeepsItsEntryBesideACompactedLog(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.rollBackWithoutAWitness()
		c.compactManyTerms()
		c.startHosts(1)
		c.expectCommandOrNoAnswer(1, "second")
		expectError(t, c.getGroup(1, 1).Status().Err, termraft.ErrHalted)
		c.expectStoredCommands(1, "first", "second")
	})
}

func TestVoterThatHasMissedManyCompactedTermsCatchesUp(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.compactManyTerms()
		c.startHosts(1)
		c.waitForVoters(1, 2, 3)
		c.stopHosts(3)
		time.Sleep(recoveryBound)
		c.commitCommand(1, 1, "second")
		expectEqual(t, "command count", len(c.readCommands(1, 1)), 2+forgottenTermCount)
	})
}
