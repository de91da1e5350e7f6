package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The initial voters are still members, so only the veto of a later member keeps them from forming the group again.
func TestF29_LaterMemberVetoesFormation(t *testing.T) {
	settings := getScriptSettings(4)
	settings.voterCount = 3
	runScript(t, settings, 3, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 4))
		s.waitForConvergence()
		for _, id := range s.group.initialVoters {
			injectWipe(s.getHost(id), 0)
		}
		s.runFor(10 * electionTimeout)
		for _, id := range s.group.initialVoters {
			s.require(s.getLastIndex(id) == 0, "initial voter %d has entries again", id)
		}
	})
}

// No leader contacts a former member, so it must ask, or it would report a lost majority.
func TestF29_WipedFormerMemberLearnsOfItsRemoval(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.waitForConvergence()
		s.runFor(5 * electionTimeout)
		injectWipe(s.getHost(3), 0)
		s.runFor(10 * electionTimeout)
		s.require(s.getRaft(3).IsRemoved(), "host 3 does not know that it is no member")
	})
}
