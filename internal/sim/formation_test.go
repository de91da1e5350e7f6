package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The initial voters are still members, and the catalog loses its majority with them.
func TestF29_WipedInitialVotersCreateNothing(t *testing.T) {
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

// replaceInitialVoters makes members, which must not include an initial voter except host 1, the group's voters.
func (s *script) replaceInitialVoters(members ...wire.HostID) {
	for _, id := range members {
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, id))
		s.waitForConvergence()
	}
	for _, id := range s.group.initialVoters[1:] {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, id))
		s.waitForConvergence()
	}
}

// The group loses one disk, and keeps a majority. The rule "lineage" fails the script if it forms a second time.
func TestF29_SilentMembersKeepTheGroupFromFormingAgain(t *testing.T) {
	for name, voterCount := range map[string]int{"one initial voter": 1, "three initial voters": 3} {
		t.Run(name, func(t *testing.T) {
			settings := getScriptSettings(6)
			settings.voterCount = voterCount
			runScript(t, settings, 3, func(s *script) {
				s.replaceInitialVoters(4, 5)
				s.partition([]wire.HostID{1, 2, 3, 6}, []wire.HostID{4, 5})
				for _, id := range s.group.initialVoters {
					injectWipe(s.getHost(id), 0)
				}
				s.runFor(20 * electionTimeout)
				s.require(s.getLastIndex(1) == 0, "host 1 has entries again")
				s.require(s.getReplica(1).handle.GetView().Err != nil, "host 1 reports no reason for having no leader")
			})
		})
	}
}

// Host 1 has the address of no member. Their messages arrive for a moment, and then it is cut off from them.
func TestF29_SoleInitialVoterWithoutMemberAddressesCreatesNothing(t *testing.T) {
	for name, bookSize := range map[string]int{"no addresses": 1, "sample of a large address book": 40} {
		t.Run(name, func(t *testing.T) {
			settings := getScriptSettings(42)
			settings.voterCount = 1
			runScript(t, settings, 1, func(s *script) {
				s.replaceInitialVoters(41, 42)
				s.transferLeadership(41)
				s.holdFrames(func(m message) bool { return m.receiver == 1 && m.Kind == wire.KindAppend })
				s.getHost(1).peers = buildPeers(s.addressBook[:bookSize]...)
				injectWipe(s.getHost(1), 0)
				s.runFor(electionTimeout)
				s.cutRoutes(1, 41, 42)
				s.runFor(10 * electionTimeout)
				s.require(s.getLastIndex(1) == 0, "host 1 has entries again")
			})
		})
	}
}

// Host 1 cannot hear the leader, and no member follows it in the address book, but host 42 still sends it frames.
func TestF29_SoleInitialVoterThatCannotHearTheLeaderCreatesNothing(t *testing.T) {
	settings := getScriptSettings(42)
	settings.voterCount = 1
	runScript(t, settings, 1, func(s *script) {
		s.replaceInitialVoters(41, 42)
		s.transferLeadership(41)
		s.cutRoutes(1, 41)
		injectWipe(s.getHost(1), 0)
		s.runFor(10 * electionTimeout)
		s.require(s.getLastIndex(1) == 0, "host 1 has entries again")
	})
}

// The address book is too large to be asked whole, and the hosts start in a random order over 20 election timeouts.
func TestGroupsFormWhenHostsStartFarApart(t *testing.T) {
	settings := getManyGroupsSettings(60, 120)
	settings.voterCount, settings.isSparse, settings.segmentBytes = 3, true, 8<<10
	runFromStart(t, settings, 1, func(s *script) {
		for _, h := range s.hosts {
			h.restart(true, time.Duration(s.random.Int64N(int64(20*electionTimeout))))
		}
		s.runFor(20 * electionTimeout)
		s.waitForConvergence()
	})
}
