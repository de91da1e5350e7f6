package termraft_test

import (
	"fmt"
	"net/http"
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
		learner := c.waitForLearnerOnHost7()
		c.stopHosts(stoppedHosts...)
		c.changeMemberOnHost7(action, learner)
		c.startHosts(stoppedHosts...)
		c.expectSettledVoters(0, 7, 8, 9)
	})
}

func (c *directoryCluster) waitForLearnerOnHost7() hostID {
	c.Helper()
	var learner hostID
	for deadline := time.Now().Add(recoveryBound); learner == 0; time.Sleep(electionTimeout / 100) {
		expectTrue(c.T, time.Now().Before(deadline), "no move has added a learner")
		for _, member := range c.getGroup(7, 1).Status().Members {
			if !member.Voter {
				learner = member.HostID
			}
		}
	}
	return learner
}

// Host 1 runs only group 2, but pins group 1 too. It must not wait until the learner is a voter of group 1.
func TestRemovalOfALearnerFromAllGroupsDoesNotWaitForMovesOnOtherHosts(t *testing.T) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.createGroup(1, 2, 1, 2, 3)
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 2))
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 4}))
		learner := c.waitForLearnerOnHost7()
		c.stopHosts(learner)
		c.checkError(c.getGroup(1, 2).AddMember(c.newContext(), learner))
		path := fmt.Sprintf("/api/remove-member?groups=all&host=%d&wait=true&timeout=%v", learner, 2*electionTimeout)
		for _, id := range []hostID{1, 7} {
			expectEqual(c.T, "status", sendAdminRequest(c.hosts[id], http.MethodPost, path).Code, http.StatusOK)
		}
		c.startHosts(learner)
		c.expectSettledVoters(0, 7, 8, 9)
	})
}

func TestCanceledPromotionOfARequestedMoveIsNotRepeated(t *testing.T) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{6, 7, 8}}))
		c.changeMemberOnHost7("remove-member", c.waitForLearnerOnHost7())
		c.expectSettledVoters(0, 7, 8, 9)
	})
}
