package check

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// checkQuietPeriods verifies the workload: a call in a quiet period would end the idle state that it tests.
func (c *checker) checkQuietPeriods() {
	for _, period := range c.byKind[record.Quiet] {
		for _, call := range c.byKind[record.Begin] {
			if call.Time > period.Start && call.Time < period.Time && call.Operation != record.Close {
				c.addViolation("record", "a call began in a quiet period", period, call)
			}
		}
	}
}

// checkIdleLeaders verifies that idle hosts send enough heartbeats to keep their leaders. A heartbeat may be 0.7 ET
// late, so an election is excused only by a stall of ET/2, in any process, in the three election timeouts before it.
func (c *checker) checkIdleLeaders() {
	stalls := mergeIntervals(c.byKind[record.Stall])
	for _, period := range c.byKind[record.Undisturbed] {
		lastTerms := map[uint64]uint64{} // by group
		for _, job := range c.byKind[record.JobStart] {
			isNewTerm := job.Term > lastTerms[job.Group]
			lastTerms[job.Group] = max(lastTerms[job.Group], job.Term)
			if !isNewTerm || job.Time < period.Start || job.Time > period.Time {
				continue
			}
			isExcused := false
			for _, intervals := range stalls {
				isExcused = isExcused || slices.ContainsFunc(intervals, func(stall interval) bool {
					return min(stall.end, job.Time)-max(stall.start, job.Time-3*c.electionTimeout) >= c.electionTimeout/2
				})
			}
			if isExcused {
				c.Counts["idle leader changes explained by measured starvation"]++
			} else {
				c.addViolation("idle leader", "an idle group changed its leader without a cause", period, job)
			}
		}
	}
}

// checkIdleElections verifies that a group replaces a failed leader within recoveryLimit, although it has no call.
func (c *checker) checkIdleElections() {
	for _, election := range c.byKind[record.IdleElection] {
		duration := election.Time - election.Start
		c.raiseMaximum("time to replace an idle leader, % of ET", float64(100*duration/c.electionTimeout))
		if duration > recoveryLimit {
			c.addViolation("P4 idle election", fmt.Sprintf("the group had no leader for %v", duration), election)
		}
	}
}
