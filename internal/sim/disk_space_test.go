package sim

import (
	"testing"
	"time"
)

// The checkers compare each vote and acknowledgement with what a power loss would leave.
func TestWithdrawnWritesAreRepeatedBeforeTheyAreAcknowledged(t *testing.T) {
	settings := getScriptSettings(3)
	settings.auditRate = 1
	settings.segmentBytes = 2048
	runScript(t, settings, 10, func(s *script) {
		for round := range 6 {
			s.transferLeadership(1)
			s.commitEntries(1, 3)
			h := s.getHost(3)
			h.process.reportOutdatedSpace()
			s.runFor(time.Millisecond)
			h.disk.isOverQuota = true
			withdrawnCount := s.report.Counts["withdrawn write"]
			if round%2 == 0 {
				s.commitEntries(1, 3)
			} else {
				s.transferLeadership(2)
			}
			s.waitUntil(electionTimeout, "a withdrawal", func() bool {
				return s.report.Counts["withdrawn write"] > withdrawnCount
			})
			h.disk.isOverQuota = false
			h.process.scheduleSpaceReports()
			s.runFor(3 * electionTimeout)
			s.waitForConvergence()
		}
	})
}
