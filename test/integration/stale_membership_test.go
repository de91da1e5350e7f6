package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestMoveMemberOnALaggingReplicaIsNotRefusedForItsOldMembership(t *testing.T) {
	runCluster(t, options{hostCount: 5, voterCount: 4}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.IsolateHost(3)
		requireNoError(t, leader.MoveMember(t.Context(), 4, 5))
		c.WaitUntil("host 4 is removed", func() bool { return c.getStatus(4).Removed })
		time.AfterFunc(electionTimeout/10, c.HealNetwork)
		requireNoError(t, c.getReplica(3).MoveMember(t.Context(), 2, 4))
		c.waitForVoters(1, 3, 4, 5)
	})
}

func TestReplicaThatIsAddedAgainVotesOnlyAfterItHasAppliedItsBacklog(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		c.WaitUntil("host 3 is removed", func() bool { return c.getStatus(3).Removed })
		release := c.blockApply(3, 1)
		c.commit(3, 0)
		requireNoError(t, leader.AddMember(t.Context(), 3))
		time.Sleep(electionTimeout / 2)
		expectEqual(t, "role of host 3", c.getStatus(3).Role, termraft.Learner)
		release()
		c.waitForVoters(1, 2, 3)
	})
}
