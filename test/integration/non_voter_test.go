package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func (c *fixture) waitForNonVoter(host hostID) {
	c.waitWithin(5*electionTimeout, "the role of a non-voter", func() bool {
		status := c.getStatus(host)
		return status.Role == termraft.NonVoter && status.Leader != 0 && !status.ChangingMembers
	})
}

func TestNonVoterServesAndIsNeverPromoted(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 3}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		requireNoError(t, c.getTerm(1).AddNonVoter(t.Context(), 4))
		c.commit(10, 0)
		_, err := leader.Snapshot(t.Context())
		requireNoError(t, err)
		for host := hostID(1); host <= 4; host++ {
			c.RestartHost(host)
		}
		time.Sleep(10 * electionTimeout)
		c.waitForNonVoter(4)
		member := c.getStatus(1).Members[3]
		expectTrue(t, member.NonVoter && !member.Voter, "host 4 is listed as %+v", member)
		requireNoError(t, c.GetHost(4).WaitReady(newTimeout(t, 5*electionTimeout)))
		requireNoError(t, c.GetHost(4).CheckSafeToStop(t.Context()))
		c.expectSameState(1, 4)

		requireNoError(t, c.getReplica(4).AddMember(t.Context(), 4))
		c.waitForVoters(1, 2, 3, 4)
	})
}

func TestDemotedVotersCountForNoMajority(t *testing.T) {
	runCluster(t, options{hostCount: 3, voterCount: 3}, func(t *testing.T, c *fixture) {
		group := c.setLeader(1)
		requireNoError(t, group.AddNonVoter(t.Context(), 2))
		requireNoError(t, group.AddNonVoter(t.Context(), 1))
		c.waitForNonVoter(1)
		expectError(t, group.AddNonVoter(t.Context(), 3), termraft.ErrInvalidChange)
		expectError(t, group.AddNonVoter(t.Context(), 9), termraft.ErrInvalidChange)
		c.StopHost(1)
		c.StopHost(2)
		c.commit(5, 0)
	})
}

func TestRecoveryKeepsNonVoters(t *testing.T) {
	runDeployment(t, 4, placement{1: {1, 2, 3, 4}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).AddNonVoter(c.newContext(), 4))
		c.wipeHosts(2, 3, 4)
		c.stopHosts(1)
		_, err := c.recoverHost(1, nil, 2, 3, 4)
		c.checkError(err)
		c.startHosts(1, 2, 3, 4)
		c.waitWithin(recoveryBound, "hosts 2 and 3 vote, and host 4 is a non-voter", func() bool {
			members := c.getGroup(1, 1).Status().Members
			return len(members) == 4 && members[1].Voter && members[2].Voter && members[3].NonVoter
		})
	})
}
