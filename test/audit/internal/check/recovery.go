package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

const recoveryLimit = 5 * time.Second

// The growth that is attributed to connections, to the runtime and to log tails, and not to a leak.
const (
	goroutineAllowance = 30
	threadAllowance    = 16
	heapAllowanceBytes = 8 << 20
)

// checkRecovery verifies that the group commits after its faults have ended, and while another group is overloaded.
func (g *group) checkRecovery() {
	for _, event := range g.events {
		switch event.Kind {
		case record.Healed:
			g.Counts["recoveries of a group"]++
			g.checkNextCommit(event, "P4 recovery", "time from healing to a commit, ms")
		case record.Overloaded:
			g.Counts["commits expected beside an overloaded group"]++
			g.checkNextCommit(event, "fairness", "time to a commit beside an overloaded group, ms")
		}
	}
}

// checkNextCommit verifies that a proposal made after origin, on its Host if it has one, commits within recoveryLimit.
func (g *group) checkNextCommit(origin *record.Event, rule, maximumName string) {
	index := slices.IndexFunc(g.events, func(event *record.Event) bool {
		return event.Start >= origin.Time && event.Outcome == record.Committed &&
			(origin.Host == 0 || event.Host == origin.Host)
	})
	if index < 0 {
		g.addViolation(rule, "the group never committed again", origin)
		return
	}
	duration := g.events[index].Time - origin.Time
	g.raiseMaximum(maximumName, duration.Seconds()*1000)
	if duration > recoveryLimit {
		g.addViolation(rule, fmt.Sprintf("the first commit took %v", duration), origin, g.events[index])
	}
}

// checkLostMajority verifies that a group neither continues nor forms again after the loss of its majority.
func (g *group) checkLostMajority() {
	for _, call := range g.events {
		if g.majorityLoss == nil || call.Kind != record.End || call.Start < g.majorityLoss.Time {
			continue
		}
		g.Counts["calls after the loss of a majority"]++
		if call.Outcome == record.Committed || isSuccessfulRead(call) {
			g.addViolation("P5 lost majority", "a call succeeded without a majority of disks", g.majorityLoss, call)
		}
	}
}

func (c *checker) checkGrowth() {
	for _, event := range c.byKind[record.Growth] {
		goroutines, threads := event.After.Goroutines-event.Before.Goroutines, event.After.Threads-event.Before.Threads
		heapBytes := event.After.HeapBytes - event.Before.HeapBytes
		c.raiseMaximum("growth in goroutines", float64(goroutines))
		c.raiseMaximum("growth in threads", float64(threads))
		c.raiseMaximum("growth in heap, KiB", float64(heapBytes>>10))
		if goroutines > goroutineAllowance || threads > threadAllowance || heapBytes > heapAllowanceBytes {
			c.addViolation("P4 growth", "the process grew during the step-downs", event)
		}
	}
}

// checkQuorumWindows verifies that no call succeeded while its host had no quorum of durable, valid voters.
func (c *checker) checkQuorumWindows() {
	for _, window := range c.byKind[record.NoQuorum] {
		for _, call := range c.byKind[record.End] {
			if call.Host != window.Host || call.Group != window.Group ||
				call.Start < window.Start || call.Time > window.Time {
				continue
			}
			c.Counts["calls without a quorum"]++
			// Voters with stalled disks may still confirm a read.
			if call.Outcome == record.Committed || isSuccessfulRead(call) && window.Rule != "P2 sync" {
				c.addViolation(window.Rule, "a call succeeded without a quorum", window, call)
			}
		}
	}
}

// checkSafeToStop verifies that CheckSafeToStop never returned nil on a host that a group needed for its majority.
func (c *checker) checkSafeToStop() {
	for _, call := range c.byKind[record.End] {
		if call.Operation != record.CheckSafeToStop {
			continue
		}
		index := slices.IndexFunc(c.byKind[record.Unsafe], func(window *record.Event) bool {
			return call.Host == window.Host && call.Start >= window.Start && call.Time <= window.Time
		})
		if index < 0 {
			continue
		}
		c.Counts["CheckSafeToStop calls on a host that a group needs"]++
		if isSuccessful(call) {
			c.addViolation("safe to stop", "the call returned nil, but the group needs the host for its majority",
				c.byKind[record.Unsafe][index], call)
		}
	}
}

// checkIdentityResets verifies that a host reports lost data only if it lost some since the cluster last settled.
func (c *checker) checkIdentityResets() {
	for _, reset := range c.byKind[record.IdentityReset] {
		var settledTime time.Duration
		for _, settled := range c.byKind[record.Settled] {
			if settled.Time < reset.Start {
				settledTime = settled.Time
			}
		}
		if !slices.ContainsFunc(c.byKind[record.DataLoss], func(loss *record.Event) bool {
			return loss.Host == reset.Host && loss.Time > settledTime && loss.Time < reset.Time
		}) {
			c.addViolation("P5 false loss", "the host gave up its votes although its disk was intact", reset)
		}
	}
}
