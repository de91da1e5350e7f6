package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestCanceledPromotionOfAMoveIsNotRepeated(t *testing.T) {
	runVariants(t, map[string][]hostID{"with the catalog": nil, "without the catalog": {1, 2, 3}}, func(t *testing.T, stopped []hostID) {
		for _, action := range []string{"remove-member", "add-non-voter"} {
			t.Run(action, func(t *testing.T) { expectPinAfterLearnerChange(t, action, stopped) })
		}
	})
}

// expectPinAfterLearnerChange sends action for the learner of a move, while stoppedHosts are down.
func expectPinAfterLearnerChange(t *testing.T, action string, stoppedHosts []hostID) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 4}))
		var learner hostID
		for deadline := time.Now().Add(recoveryBound); learner == 0; time.Sleep(electionTimeout / 100) {
			expectTrue(t, time.Now().Before(deadline), "no move has added a learner")
			for _, member := range c.getGroup(7, 1).Status().Members {
				if !member.Voter {
					learner = member.HostID
				}
			}
		}
		c.stopHosts(stoppedHosts...)
		c.changeMemberOnHost7(action, learner)
		c.startHosts(stoppedHosts...)
		c.expectSettledVoters(0, 7, 8, 9)
	})
}
