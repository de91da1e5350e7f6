package raft

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRolledBackPeerGetsNoMessageThatWasEncodedForVersion6(t *testing.T) {
	e := &Environment{Limits: Limits{FrameBytes: 1}}
	link := e.GetLink(2)
	for _, speaksProtocol6 := range []bool{true, true, false} {
		for range 2 {
			Send(e, link, wire.LaneControl, &wire.Envelope{}, wire.CatalogMessage{})
		}
		link.RecordProtocolVersion(&wire.FrameInfo{SpeaksProtocol6: speaksProtocol6})
		hasMessages := len(link.Buffers[wire.LaneControl])+len(link.Full[wire.LaneControl]) > 0
		if e.SpeaksProtocol6(link) != speaksProtocol6 || hasMessages != speaksProtocol6 {
			t.Errorf("SpeaksProtocol6 is %t and hasMessages %t, expected %t", e.SpeaksProtocol6(link), hasMessages, speaksProtocol6)
		}
	}
}

// A learner of protocol version 6 that was removed and added again in one run reports CanApply with any backlog.
func TestLearnerOfVersion6IsPromotedOnlyAfterItHasAppliedItsBacklog(t *testing.T) {
	s := newScript(false)
	s.executeLines(t, "init voters=1 empty=1", "elect 1", "compact 1", "add 1 host=2", "settle 1 2", "install 2",
		"settle 1 2", "apply 2", "run 1 2 ms=2200")
	r := s.hosts[0].replica
	index := r.membership.Position.Index
	for applied, expected := range map[uint64]bool{index - 2: false, index - 1: true} {
		r.handleHeartbeatResponse(r.leadership.findFollower(2), wire.HeartbeatResponse{CanApply: true, Applied: applied, Stable: true})
		if actual := r.HasPromotable(); actual != expected {
			t.Errorf("with applied index %d and membership index %d, HasPromotable is %t, expected %t", applied, index, actual, expected)
		}
	}
}
