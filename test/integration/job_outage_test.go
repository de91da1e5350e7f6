package termraft_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestJobThatFailsOnAllHostsCausesFewElections(t *testing.T) {
	o := withJob(func(context.Context, *termraft.Term) error { return errInjected })
	o.hostCount = 5
	o.groupCount = 10
	o.configure = func(config *termraft.Config) { config.DisableLeaderBalancing = false }
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		for range 60 {
			time.Sleep(time.Second)
			for _, host := range c.GetHostIDs() {
				requireNoError(t, c.GetHost(host).WaitReady(newTimeout(t, electionTimeout/2)))
			}
		}
		for _, group := range c.GetHost(1).Groups() {
			term := group.Status().Term
			expectTrue(t, term <= 12, "group %d is in term %d, expected about two terms for each host", group.ID(), term)
		}
	})
}

func TestFailingJobDoesNotPreventOtherHandovers(t *testing.T) {
	o := withJob(func(context.Context, *termraft.Term) error { return errInjected })
	runCluster(t, o, func(t *testing.T, c *fixture) {
		time.Sleep(15 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.getReplica(host).TransferLeadership(t.Context(), host))
		}
		requireNoError(t, c.GetHost(3).Drain(newTimeout(t, electionTimeout)))
		leader := c.WaitForLeader(1)
		expectTrue(t, leader != 3, "the drained host leads")
		c.blockApply(leader, 1)
		c.getReplica(leader).ProposeAsync(newPayload(0))
		c.waitWithin(callBound, "the stuck replica has handed over", func() bool {
			return c.getStatus(3).Leader == 3-leader
		})
	})
}

func TestLeadershipSettlesOnTheOnlyHostWhoseJobWorks(t *testing.T) {
	var workingMachine atomic.Pointer[machine]
	runCluster(t, options{hostCount: 5, newJobs: func(m *machine) []termraft.Job {
		return makeJobs("subject", func(context.Context, *termraft.Term) error {
			if workingMachine.Load() != m {
				return errInjected
			}
			return nil
		})
	}}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		workingMachine.Store(c.GetStateMachine(5, 1))
		c.waitWithin(10*electionTimeout, "host 5 leads", func() bool { return c.WaitForLeader(1) == 5 })
		term := c.getStatus(5).Term
		time.Sleep(time.Minute)
		expectEqual(t, "term", c.getStatus(5).Term, term)
	})
}
