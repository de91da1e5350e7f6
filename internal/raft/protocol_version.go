package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// SpeaksProtocol6 reports whether the peer of link may be sent tagged fields and the messages of protocol version 6.
// Before the finalization, that follows the peer's latest frame.
func (e *Environment) SpeaksProtocol6(link *Link) bool {
	return e.IsProtocol6Finalized || link.speaksProtocol6
}

// RecordProtocolVersion takes the trailer of the peer's latest frame. If the peer was rolled back, it drops the unsent
// messages, which may require protocol version 6.
func (l *Link) RecordProtocolVersion(info *wire.FrameInfo) {
	if l.speaksProtocol6 && !info.SpeaksProtocol6 {
		clear(l.Buffers[:])
		clear(l.Full[:])
	}
	l.speaksProtocol6 = info.SpeaksProtocol6
}
