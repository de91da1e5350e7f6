package termraft_test

import (
	"context"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func returnInjectedError() error { return errInjected }

// haltStateMachines makes Apply panic on hosts, none of which may lead.
func (c *fixture) haltStateMachines(hosts ...hostID) {
	for _, host := range hosts {
		c.GetStateMachine(host, 1).setHook(stepApply, returnInjectedError)
	}
	c.commit(1, 0)
}

func TestReplacementThatCannotApplyIsNotPromoted(t *testing.T) {
	steps := map[string]step{"Restore fails": stepRestore, "Apply panics": stepApply}
	runCases(t, options{hostCount: 4, voterCount: 3}, steps, func(t *testing.T, c *fixture, failing step) {
		leader := c.setLeader(1)
		c.StopHost(4)
		c.commit(10, 0)
		_, err := leader.Snapshot(t.Context())
		requireNoError(t, err)
		time.Sleep(4 * electionTimeout) // until the log is compacted
		c.commit(10, 0)
		c.startPrepared(4, func(m *machine) { m.setHook(failing, returnInjectedError) })
		requireNoError(t, leader.ReplaceMember(t.Context(), 3, 4))
		time.Sleep(5 * electionTimeout)
		expectMessage(t, c.getStatus(4).Err, errInjected.Error())
		members := leader.Status().Members
		expectTrue(t, len(members) == 4 && members[2].Voter && !members[3].Voter, "members are %+v", members)

		c.RestartHost(4)
		c.waitForVoters(1, 2, 4)
		c.expectSameState(4)
	})
}

func TestLearnerThatAlwaysLagsIsPromotedUnderLoad(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 3}, func(t *testing.T, c *fixture) {
		const interval = 5 * time.Millisecond
		leader := c.setLeader(1)
		c.commit(20, 0)
		c.GetStateMachine(4, 1).setHook(stepApply, func() error {
			time.Sleep(interval)
			return nil
		})
		l := c.newLoad()
		l.addClient(1, 1, interval, 0)
		defer l.stop()
		requireNoError(t, leader.ReplaceMember(t.Context(), 3, 4))
		startedAt := time.Now()
		c.waitForVoters(1, 2, 4)
		c.expectWithin("the promotion", startedAt, 3*electionTimeout) // two of them prove its stability
		elapsed := time.Since(startedAt)
		expectTrue(t, elapsed >= 2*electionTimeout, "the promotion took %v, expected two election timeouts", elapsed)
	})
}

func TestHaltedVotersGiveNoRedundancy(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.haltStateMachines(2)
		// The first check begins before host 2 has reached the entry on which it halts.
		for _, host := range []hostID{1, 3} {
			expectMessage(t, c.GetHost(host).CheckSafeToStop(t.Context()), "no healthy majority")
		}
		requireNoError(t, c.GetHost(2).CheckSafeToStop(t.Context()))
		c.RestartHost(2)
		c.WaitForReplicas(1)
		requireNoError(t, c.GetHost(1).CheckSafeToStop(t.Context()))
	})
}

func TestRemovalKeepsAMajorityThatCanApply(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.haltStateMachines(2)
		time.Sleep(electionTimeout)
		expectError(t, leader.RemoveMember(t.Context(), 3), termraft.ErrTimeout)
		requireNoError(t, leader.RemoveMember(t.Context(), 2))
		c.waitForVoters(1, 3)
	})
}

func TestFailingJobsDoNotMakeVotersUnhealthy(t *testing.T) {
	o := withJob(func(context.Context, *termraft.Term) error { return errInjected })
	runCluster(t, o, func(t *testing.T, c *fixture) {
		time.Sleep(5 * electionTimeout)
		c.expectLog(errInjected.Error())
		requireNoError(t, c.GetHost(1).CheckSafeToStop(t.Context()))
	})
}

func TestOneLearnerCannotReplaceTwoVoters(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 3}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.StopHost(4)
		requireNoError(t, leader.ReplaceMember(t.Context(), 2, 4))
		for _, host := range []hostID{1, 3} {
			expectError(t, c.getReplica(host).ReplaceMember(t.Context(), 3, 4), termraft.ErrInvalidChange)
		}
		c.StartHost(4)
		c.waitForVoters(1, 3, 4)
	})
}
