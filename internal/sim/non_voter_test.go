package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The leader crashes while it demotes itself. It converges as a non-voter, and is not promoted again.
func TestDemotedLeaderStaysANonVoter(t *testing.T) {
	runScript(t, getScriptSettings(5), 20, func(s *script) {
		s.changeMember(1, wire.ChangeAddNonVoter, 1)
		s.runFor(time.Duration(s.seed) * 200 * time.Microsecond)
		s.getHost(1).crash(true)
		s.getHost(1).start()
		s.waitForConvergence()
		s.waitForSuccess(s.changeMember(2, wire.ChangeAddNonVoter, 1))
		s.waitForConvergence()
		s.requireAlways(4*electionTimeout, "host 1 is a non-voter", func() bool {
			m := s.group.membership
			return len(m.Voters) == 4 && slices.Equal(m.NonVoters, []wire.HostID{1})
		})
	})
}
