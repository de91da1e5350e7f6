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
