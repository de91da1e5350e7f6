package termraft_test

import (
	"testing"
	"time"
)

// Both sets of images were declared to be the only one, and the drill's host 3 keeps its address, so it needs no further command.
func TestCopyOfTheSameImagesThatWasAdoptedTooNeverJoinsTheMovedCluster(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(original *directoryCluster) {
		original.stopAllHosts()
		c, drill := original.takeImages(), original.takeImages()
		c.moveCluster("moved")
		drill.moveCluster("drill")
		c.commitCommand(1, 1, "second")
		for range 3 { // the drill gets the higher term
			drill.restartHosts(drill.hostIDs...)
			drill.waitForVoters(drill.hostIDs...)
			drill.commitCommand(3, 1, "drill")
		}
		drill.stopAllHosts()
		c.stopHosts(1, 3)
		drill.addresses[1], drill.addresses[2] = c.addresses[1], c.addresses[2]
		drill.startHosts(3)
		time.Sleep(recoveryBound)
		drill.expectNoAnswers(1, 3)
		refusal := drill.hosts[3].GetCatalogStatus().Err
		drill.stopHosts(3)
		c.startHosts(1, 3)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first", "second")
		c.expectNoIdentityResets()
		expectMessage(c.T, refusal, "has met another one")
	})
}
