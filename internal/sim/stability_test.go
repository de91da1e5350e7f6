package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runWithSpareHost runs body with voters 1 to 3, of which host 1 leads, and with host 4.
func runWithSpareHost(t *testing.T, body func(s *script)) {
	settings := getScriptSettings(4)
	settings.voterCount = 3
	runScript(t, settings, 3, body)
}

func (s *script) beginReplacement() {
	change := wire.MembershipChange{Kind: wire.ChangeAdd, Host: 4, Replaces: 3}
	s.waitForSuccess(s.getReplica(1).changeMembership(change, 0))
}

func (s *script) hasLearner() bool { return len(s.group.membership.Learners) > 0 }

func TestFlappingLearnerReplacesNoHealthyVoter(t *testing.T) {
	for name, interrupt := range map[string]func(s *script){
		"isolation under changing leaders": func(s *script) {
			s.partition([]wire.HostID{1, 2, 3}, []wire.HostID{4})
			for _, id := range []wire.HostID{2, 1, 2, 1} {
				s.runFor(electionTimeout / 4)
				s.transferLeadership(id)
			}
		},
		"lost responses": func(s *script) {
			responses := s.holdFrames(func(m message) bool { return m.sender == 4 })
			s.runFor(electionTimeout)
			responses.stop()
		},
		"restart": func(s *script) {
			s.getHost(4).crash(false)
			s.getHost(4).start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSpareHost(t, func(s *script) {
				s.beginReplacement()
				for range 5 {
					s.requireAlways(3*electionTimeout/2, "host 4 is a learner", s.hasLearner)
					interrupt(s)
					s.healNetwork()
				}
				s.waitUntil(5*electionTimeout, "the promotion", func() bool { return !s.hasLearner() })
			})
		})
	}
}

func TestLearnerProvesStableAcrossShortTerms(t *testing.T) {
	runWithSpareHost(t, func(s *script) {
		s.beginReplacement()
		deadline := s.now + 4*electionTimeout
		for i := wire.HostID(1); s.hasLearner(); i++ {
			s.require(s.now < deadline, "host 4 is a learner after %d terms", i)
			s.transferLeadership(1 + i%2)
		}
	})
}

func TestFailedVoterIsReplacedWithoutDelay(t *testing.T) {
	runWithSpareHost(t, func(s *script) {
		s.getHost(3).crash(false)
		s.beginReplacement()
		s.waitUntil(electionTimeout, "the promotion", func() bool { return !s.hasLearner() })
	})
}
