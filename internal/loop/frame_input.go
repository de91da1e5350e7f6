package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (l *Loop) handleFrame(frame *Frame) {
	p := l.getPeer(l.environment.GetLink(frame.Peer))
	info, messages, err := wire.SplitFrame(frame.Data)
	if err == nil && l.isForeignIncarnation(info.Incarnation) {
		// The connection was made before one side had its incarnation, so the handshake could not refuse it.
		l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "dropped a frame of another incarnation", Peer: frame.Peer})
		return
	}
	if err == nil {
		l.handleFrameInfo(p, frame, &info)
		err = l.handleMessages(p, messages)
	}
	if err != nil {
		l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "dropped an invalid frame", Peer: frame.Peer, Err: err})
	}
	if p.link.Down {
		l.handlePeerTermination(p) // the frame left before the process ended, and must not make its leaderships look alive
	}
}

// handleFrameInfo updates what the host knows about p from the host-level part of a frame.
func (l *Loop) handleFrameInfo(p *peer, frame *Frame, info *wire.FrameInfo) {
	e, link := &l.environment, p.link
	if info.Boot != p.boot {
		if p.boot != 0 {
			l.handlePeerTermination(p)
		}
		p.boot, p.sequence, link.HeartbeatSequence, link.Down = info.Boot, 0, 0, false
		p.health = health.Link{}
		l.publishSuspicion(p)
	}
	if e.Now-p.refusedAt >= e.GetHeartbeatInterval()/2 {
		link.Down = false
	}
	if info.Sequence > p.sequence {
		l.timers.hasWork = l.timers.hasWork || link.Priority != info.Report.Priority
		p.sequence = info.Sequence
		p.health.Report = info.Report
		link.Priority = info.Report.Priority
		link.Load = info.Report.Load
		e.SetPeerDiskFull(link, info.DiskFull)
	}
	if info.Heartbeat {
		l.joinPeerTick()
		link.HeartbeatSequence = max(link.HeartbeatSequence, info.Sequence-min(info.RoundSteps, info.Sequence))
	}
	if info.Hello {
		l.requestFrame(p, frame.Lane)
	}
	if info.Suspects {
		l.recordBrokenLink(p)
		e.Await(link) // only the followers can replace a leader whose entries do not arrive
	}
	e.FrameSequence = info.Sequence
	l.handleTiming(p, frame, info.Timing)
	p.incarnation = info.Incarnation
	p.contactAt = e.Now
	if info.Incarnation == 0 {
		l.markVerified(p) // it holds no watermarks
		return
	}
	l.checkEcho(p, info.Echo)
	if !l.sharesIncarnation(p) {
		return
	}
	l.compareStamp(p, info.Catalog)
	if info.AppVersion != p.state.AppVersion {
		l.endIdleness() // so that housekeeping publishes the new MinAppVersion
	}
	l.recordPeerState(p, info)
}

func (l *Loop) handleMessages(p *peer, messages []byte) error {
	frame := wire.NewDecoder(messages)
	for frame.Len() > 0 {
		l.decoder.Reset(wire.DecodeMessage(&frame, &l.envelope))
		if err := frame.Err(); err != nil {
			return err
		}
		if l.envelope.Kind == wire.KindCatalog {
			wire.Dispatch(&l.decoder, wire.DecodeCatalogMessage, func(m wire.CatalogMessage) { l.handleCatalogMessage(p, m) })
		} else if l.sharesIncarnation(p) || l.admitUninitialized(p) {
			l.handleMessage(p.link)
		}
		if err := l.decoder.Err(); err != nil {
			return err
		}
	}
	return nil
}

// handleMessage processes the message in l.envelope and l.decoder.
func (l *Loop) handleMessage(from *raft.Link) {
	envelope, body := &l.envelope, &l.decoder
	r := l.replicas[envelope.Group]
	if r == nil || r.group == nil || r.raft.IsForeign(envelope) || l.isVerifying() {
		l.handleUndeliverable(r, from)
		return
	}
	switch envelope.Kind {
	case wire.KindForward:
		wire.Dispatch(body, wire.DecodeForward, func(m wire.Forward) { l.handleForward(r, from, m) })
	case wire.KindForwardRejection:
		wire.Dispatch(body, wire.DecodeForwardRejection, func(m wire.ForwardRejection) {
			l.handleForwardRejection(r, m)
		})
	case wire.KindChunkRequest:
		wire.Dispatch(body, wire.DecodeChunkRequest, func(m wire.ChunkRequest) { l.handleChunkRequest(r, from, m) })
	case wire.KindChunk:
		wire.Dispatch(body, wire.DecodeChunk, func(m wire.Chunk) { l.handleChunk(r, from, m) })
	default:
		l.environment.Space.AwaitsResults = r.hasCalls && r.proposals.attempts.GetLength() > 0
		if !r.raft.Step(from, envelope, body) {
			return
		}
	}
	l.markDirty(r)
}

// handleUndeliverable answers for a group that cannot take the current message. r is nil if it is not stored.
func (l *Loop) handleUndeliverable(r *replica, from *raft.Link) {
	envelope := &l.envelope
	isForeign := r != nil && r.raft.IsForeign(envelope)
	switch {
	case envelope.Kind == wire.KindForward:
		wire.Dispatch(&l.decoder, wire.DecodeForward, func(m wire.Forward) { l.handleForward(nil, from, m) })
	case envelope.Kind == wire.KindProbe && r == nil:
		raft.Send(&l.environment, from, wire.LaneControl, &wire.Envelope{Group: envelope.Group}, wire.ProbeResponse{})
	case envelope.Kind == wire.KindProbe && !isForeign:
		r.raft.HandleProbe(from, envelope)
	case envelope.Kind == wire.KindProbe:
		// A group without a majority sends no heartbeats, so only its probes reveal it.
		if r.raft.GetLeader() != 0 && r.raft.GetCommit() > 0 {
			raft.SendTo(&r.raft, from, envelope.From, wire.LaneControl, wire.ProbeResponse{HoldsGroup: true})
			l.reportForeignGroup(r, from)
		}
	case envelope.Kind == wire.KindProbeResponse && isForeign && r.raft.GetCommit() > 0:
		l.reportForeignGroup(r, from)
	case envelope.Kind == wire.KindVoteRequest && !isForeign && (r == nil || r.group == nil):
		l.reportUnknownGroup(envelope.Group)
	case envelope.Kind != wire.KindHeartbeat: // the remaining cases concern heartbeats
	case isForeign && r.group != nil && r.raft.GetCommit() == 0 && !l.isVerifying():
		// A creation that never committed has left its first entry here, and the group has since been created again.
		// A lower term marks the leader of a destroyed predecessor instead, and this log may have acknowledged entries.
		if wire.DecodeHeartbeat(&l.decoder).Commit > 0 && envelope.Term >= r.raft.GetMembership().Position.Term {
			l.abortRequests(r, request.ErrSkipped)
			r.raft.Stop()
			l.deleteData(r, &request.Request{})
			r.raft.Start()
		}
	case isForeign:
		l.reportForeignGroup(r, from)
	case r == nil || r.group == nil:
		l.reportUnknownGroup(envelope.Group)
	}
}

// reportForeignGroup logs that the host of from has another lineage of r's group. One of the two has a leader.
func (l *Loop) reportForeignGroup(r *replica, from *raft.Link) {
	r.raft.RecordForeignLeader()
	l.addLogRecord(LogRecord{
		Level: slog.LevelWarn, Message: "a peer holds a different group with the same id", Group: r.id, Peer: from.Host,
	})
}

func (l *Loop) reportUnknownGroup(id wire.GroupID) {
	l.output.Observations.ContactedGroups = append(l.output.Observations.ContactedGroups, id)
}
