package termraft_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// beginDrainOfNeededHost leaves host draining, and waits until its peers know that. Drain times out on a sole voter.
func (c *fixture) beginDrainOfNeededHost(host hostID) {
	c.t.Helper()
	err := c.GetHost(host).Drain(newTimeout(c.t, 2*electionTimeout))
	c.t.Logf("Drain on host %d returned %v", host, err)
	expectTrue(c.t, c.GetHost(host).Stats().Draining, "host %d is not draining", host)
	time.Sleep(electionTimeout)
}

func TestDrainingSoleVoterPromotesALearner(t *testing.T) {
	runCluster(t, options{hostCount: 2, voterCount: 1}, func(t *testing.T, c *fixture) {
		leader := c.getReplica(c.WaitForLeader(1))
		c.beginDrainOfNeededHost(1)
		requireNoError(t, leader.AddMember(t.Context(), 2))
		time.Sleep(8 * electionTimeout)
		expectTrue(t, leader.Status().Members[1].Voter, "host 2 is no voter: %+v", leader.Status().Members)
	})
}

func TestDeadVoterIsRemovedWhileAFollowerDrains(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.CrashHost(3)
		time.Sleep(2 * electionTimeout)
		c.beginDrainOfNeededHost(2)
		err := leader.RemoveMember(t.Context(), 3)
		expectTrue(t, err == nil, "RemoveMember returned %v", err)
	})
}

func TestDrainingFollowerWithAStalledDiskAllowsNoRemoval(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.CrashHost(3)
		c.beginDrainOfNeededHost(2)
		c.StallDisk(2)
		defer c.RepairDisk(2)
		_, err := leader.Propose(t.Context(), newPayload(0))
		expectTrue(t, err != nil, "a proposal has committed on one disk")
		expectTrue(t, leader.RemoveMember(t.Context(), 3) != nil, "RemoveMember succeeded")
		expectTrue(t, !leader.Status().ChangingMembers, "the leader has appended the removal")
	})
}

func TestHealthyVoterIsNotRemovedWhileAFollowerDrains(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		requireNoError(t, c.GetHost(2).Drain(t.Context()))
		time.Sleep(electionTimeout)
		expectTrue(t, leader.RemoveMember(t.Context(), 3) != nil, "RemoveMember succeeded")
	})
}

func TestTransferToADrainedHostNamesTheDrain(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		requireNoError(t, c.GetHost(2).Drain(t.Context()))
		time.Sleep(electionTimeout)
		for _, caller := range listHosts(1, 3) {
			err := c.getReplica(caller).TransferLeadership(newTimeout(t, electionTimeout), 2)
			expectError(t, err, termraft.ErrInvalidChange)
			expectMessage(t, err, "host 2", "draining")
			expectTrue(t, !errors.Is(err, termraft.ErrOutcomeUnknown), "the outcome on host %d is unknown: %v", caller, err)
		}
		time.AfterFunc(electionTimeout/10, c.GetHost(2).Undrain)
		requireNoError(t, leader.TransferLeadership(t.Context(), 2))
	})
}
