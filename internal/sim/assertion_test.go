package sim

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The checker cannot follow two histories, so a heartbeat of the second one is added to a frame of the real leader.
func TestConflictingHeartbeatHaltsOnlyItsRecipient(t *testing.T) {
	termIncrements := map[string]uint64{"equal term": 0, "later term": 1}
	runVariants(t, getScriptSettings(3), 3, termIncrements, func(s *script, termIncrement uint64) {
		leader := s.getRaft(1)
		first := wire.Position{Index: s.getLastIndex(1), Term: leader.GetTerm() + termIncrement}
		envelope := wire.Envelope{
			Group: s.group.id, Term: leader.GetTerm(), Lineage: leader.GetMembership().Lineage,
			From: leader.GetHardState().Replica, To: s.getRaft(3).GetHardState().Replica,
		}
		held := s.holdFrames(func(m message) bool { return m.sender == 1 && m.receiver == 3 })
		s.waitUntil(electionTimeout, "a frame for host 3", func() bool { return len(held.frames) > 0 })
		frame := &held.stop().frames[0].frame
		heartbeat := wire.Heartbeat{Starts: []wire.TermStart{{Position: first, ID: 1}}}
		frame.Data = append(wire.AppendMessage(nil, &envelope, heartbeat), frame.Data...)
		s.getReplica(3).isHaltExpected = true
		s.deliverFrames(held.frames...)
		s.waitUntil(electionTimeout, "the halt of host 3", func() bool {
			return errors.Is(s.getReplica(3).handle.GetView().Err, request.ErrHalted)
		})

		s.requireError(s.submitRead(3), request.ErrHalted)
		s.requireError(s.getReplica(3).propose(0), request.ErrHalted)
		s.commitEntries(1, 3)
		s.requireAlways(2*electionTimeout, "an unchanged log", func() bool { return s.getLastIndex(3) == first.Index })
		s.getHost(3).restart(false, 0)
	})
}
