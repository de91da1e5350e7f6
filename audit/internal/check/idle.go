package check

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/audit/internal/record"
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
