package sim

import (
	"errors"
	"math"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *script) requireError(c *call, expected error) {
	s.waitForResults(c)
	s.require(errors.Is(c.getResult().Err, expected), "call ends with %v, expected %v", c.getResult().Err, expected)
}

func TestOnlyVotersThatApplyGiveRedundancy(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		injectStuckJob(s.getReplica(2), 4*electionTimeout)
		s.runFor(electionTimeout)
		s.waitForSuccess(s.submitCall(1, request.KindCheckRedundancy))

		s.getReplica(2).stuckUntil = s.now + 5*electionTimeout
		s.commitEntries(1, 1)
		s.requireError(s.submitCall(1, request.KindCheckRedundancy), request.ErrTimeout)
		s.requireError(s.changeMember(1, wire.ChangeRemove, 3), request.ErrTimeout)
	})
}

func TestReplacementWaitsForRestoreAndKeepsItsTarget(t *testing.T) {
	settings := getScriptSettings(4)
	settings.voterCount = 3
	runScript(t, settings, 3, func(s *script) {
		replaceMember := func(old wire.HostID) *call {
			change := wire.MembershipChange{Kind: wire.ChangeAdd, Host: 4, Replaces: old}
			return s.getReplica(1).changeMembership(change, 0)
		}
		s.compactLog(1)
		s.getReplica(4).stuckUntil = s.now + electionTimeout
		s.getReplica(4).state.failureCount = math.MaxInt
		s.waitForSuccess(replaceMember(3))
		s.requireError(replaceMember(2), request.ErrInvalidChange)
		hasOldVoter := func() bool { return s.getRaft(1).GetMembership().HasHost(3) }
		s.requireAlways(3*electionTimeout, "host 3 is a member", hasOldVoter)
		s.getReplica(4).state.failureCount = 0
		s.requireAlways(2*electionTimeout, "host 3 is a member while host 4 proves stable", hasOldVoter)
		s.waitUntil(3*electionTimeout/2, "the removal of host 3", func() bool { return !hasOldVoter() })
	})
}
