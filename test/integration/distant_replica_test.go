package termraft_test

import (
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// withDistantHost returns options under which the round trips of distantHost take 2.2 heartbeat intervals, and those
// between the other hosts 2 ms.
func withDistantHost(hostCount int, distantHost hostID) options {
	configure := wrapConnections(func(conn net.Conn, from, to hostID) net.Conn {
		delay := time.Millisecond
		if from == distantHost || to == distantHost {
			delay = electionTimeout * 11 / 100
		}
		return netfault.AddDelays(conn, func() time.Duration { return delay }, func() time.Duration { return 0 })
	})
	return options{hostCount: hostCount, voterCount: 3, configure: configure}
}

// startSteadyLoadOnLeader makes host 1 the leader, and proposes there 20 times in each heartbeat interval.
func (c *fixture) startSteadyLoadOnLeader() *termraft.Group {
	leader := c.setLeader(1)
	c.newLoad().addClient(1, 1, electionTimeout/200, 0)
	time.Sleep(2 * electionTimeout)
	return leader
}

func TestDistantLearnerIsPromotedUnderLoad(t *testing.T) {
	runCluster(t, withDistantHost(4, 4), func(t *testing.T, c *fixture) {
		leader := c.startSteadyLoadOnLeader()
		requireNoError(t, leader.AddMember(t.Context(), 4))
		time.Sleep(8 * electionTimeout)
		expectTrue(t, leader.Status().Members[3].Voter, "host 4 is no voter: %+v", leader.Status().Members)
	})
}

func TestDistantVoterTakesOverUnderLoad(t *testing.T) {
	runCluster(t, withDistantHost(3, 3), func(t *testing.T, c *fixture) {
		err := c.startSteadyLoadOnLeader().TransferLeadership(t.Context(), 3)
		expectTrue(t, err == nil, "TransferLeadership returned %v", err)
	})
}

func TestDistantVoterAllowsStopAndRemovalUnderLoad(t *testing.T) {
	runCluster(t, withDistantHost(3, 3), func(t *testing.T, c *fixture) {
		leader := c.startSteadyLoadOnLeader()
		err := c.GetHost(2).CheckSafeToStop(t.Context())
		expectTrue(t, err == nil, "CheckSafeToStop returned %v", err)
		err = leader.RemoveMember(t.Context(), 2)
		expectTrue(t, err == nil, "RemoveMember returned %v", err)
	})
}

// The calls begin one round trip after the stall, when the voter is still less than ET/2 behind.
func TestDistantVoterWithStalledDiskAllowsNoStopOrRemoval(t *testing.T) {
	runCluster(t, withDistantHost(3, 3), func(t *testing.T, c *fixture) {
		leader := c.startSteadyLoadOnLeader()
		c.StallDisk(3)
		defer c.RepairDisk(3)
		time.Sleep(electionTimeout * 22 / 100)
		stopResult := make(chan error, 1)
		go func() { stopResult <- c.GetHost(2).CheckSafeToStop(t.Context()) }()
		expectTrue(t, leader.RemoveMember(t.Context(), 2) != nil, "RemoveMember succeeded")
		expectTrue(t, <-stopResult != nil, "CheckSafeToStop succeeded")
		expectTrue(t, !leader.Status().ChangingMembers, "the leader has appended the removal")
		c.commit(1, 0)
	})
}

func TestDistantNonVoterAppliesDuringShortTerms(t *testing.T) {
	runCluster(t, withDistantHost(4, 4), func(t *testing.T, c *fixture) {
		requireNoError(t, c.setLeader(1).AddNonVoter(t.Context(), 4))
		c.waitForNonVoter(4)
		c.startLoad(1)
		alternateLeaders := func(termCount int) {
			for term := range termCount {
				c.SetLeader(1, hostID(2-term%2))
				time.Sleep(electionTimeout / 4)
			}
		}
		alternateLeaders(10)
		expectedIndex := c.getStatus(1).AppliedIndex
		alternateLeaders(30)
		appliedIndex := c.getStatus(4).AppliedIndex
		expectTrue(t, appliedIndex >= expectedIndex, "host 4 has applied index %d, expected at least %d, which "+
			"was committed 30 terms earlier", appliedIndex, expectedIndex)
	})
}
