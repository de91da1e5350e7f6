package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (l *Loop) handleFrame(frame *Frame) {
	p := l.peers.GetPeer(l.environment.GetLink(frame.Peer))
	info, messages, err := wire.SplitFrame(frame.Data)
	if err == nil && l.peers.IsForeignIncarnation(info.Incarnation) {
		// The connection was made before one side had its incarnation, so the handshake could not refuse it.
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "dropped a frame of another incarnation", Peer: frame.Peer,
		})
		return
	}
	if err == nil {
		l.handleFrameInfo(p, frame, &info)
		if !l.peers.MayHideRollback(&info) {
			if frame.IsOwned {
				l.environment.OwnedFrameBytes = len(frame.Data)
			}
			err = l.handleMessages(p, messages)
			l.environment.OwnedFrameBytes = 0
		}
	}
	if err != nil {
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "dropped an invalid frame", Peer: frame.Peer, Err: err,
		})
	}
	if p.Link.Down {
		// the frame left before the process ended, and must not make its leaderships look alive
		l.handlePeerTermination(p)
	}
}

// handleFrameInfo updates what the host knows about p from the host-level part of a frame.
func (l *Loop) handleFrameInfo(p *peer.Peer, frame *Frame, info *wire.FrameInfo) {
	e := &l.environment
	link := p.Link
	if p.HasRestarted(info.Boot) {
		l.handlePeerTermination(p)
	}
	if p.RecordBoot(info.Boot) {
		l.publishSuspicion(p)
	}
	if l.peers.RecordTrailer(p, frame.Lane, info) {
		l.timers.hasWork = true
	}
	if link.IsAbsent && !link.Down {
		l.handlePeerReturn(link)
	}
	if info.Heartbeat {
		l.joinPeerTick()
	}
	if info.Suspects {
		l.recordBrokenLink(p)
		e.Await(link) // only the followers can replace a leader whose entries do not arrive
	}
	l.handleTiming(p, frame, info.Timing)
	if l.peers.DetectRollback(p, info) {
		l.replaceIDs(false, link.Host, "a peer has seen data that this disk lacks; replicas rejoin as new members")
	}
	if !l.peers.SharesIncarnation(p) {
		return
	}
	l.compareStamp(p, info.Catalog)
	if info.AppVersion != p.GetAppVersion() {
		l.endIdleness() // so that housekeeping publishes the new MinAppVersion
	}
	l.peers.RecordPeerState(p, info)
}

func (l *Loop) handleMessages(p *peer.Peer, messages []byte) error {
	frame := wire.NewDecoder(messages)
	for frame.Len() > 0 {
		l.decoder.Reset(wire.DecodeMessage(&frame, &l.envelope))
		if err := frame.Err(); err != nil {
			return err
		}
		switch {
		case l.envelope.Kind == wire.KindCatalog:
			wire.Dispatch(&l.decoder, wire.DecodeCatalogMessage, func(m wire.CatalogMessage) {
				l.handleCatalogMessage(p, m)
			})
		case l.envelope.Kind.IsBatch():
			if l.peers.SharesIncarnation(p) && !l.peers.IsVerifying() {
				l.handleBatchMessage(p.Link)
			}
		case l.envelope.Kind == wire.KindExchange:
			if l.peers.SharesIncarnation(p) && !l.peers.IsVerifying() {
				wire.Dispatch(&l.decoder, wire.DecodeExchange, func(m wire.Exchange) { l.handleExchange(p, m) })
			}
		case l.envelope.Kind.IsReadQuery():
			if l.peers.SharesIncarnation(p) && !l.peers.IsVerifying() {
				l.handleReadQueryMessage(p.Link)
			}
		case l.peers.SharesIncarnation(p) || l.admitUninitialized(p):
			l.handleMessage(p.Link)
		}
		if err := l.decoder.Err(); err != nil {
			return err
		}
	}
	return nil
}

// handleMessage processes the message in l.envelope and l.decoder.
func (l *Loop) handleMessage(from *raft.Link) {
	envelope := &l.envelope
	body := &l.decoder
	r := l.replicas[envelope.Group]
	if r == nil || r.group == nil || r.raft.IsForeign(envelope) || l.peers.IsVerifying() {
		l.handleUndeliverable(r, from)
		return
	}
	if envelope.Kind == wire.KindMemberQuery {
		l.handleMemberQuery(r, from)
		return
	}
	l.wakeReplica(r)
	switch envelope.Kind {
	case wire.KindForward:
		wire.Dispatch(body, wire.DecodeForward, func(m wire.Forward) {
			r.calls.HandleForward(from, envelope, m)
		})
		if l.markActive(r); r.raft.IsOnFastPath() {
			return
		}
	case wire.KindDelegation:
		wire.Dispatch(body, wire.DecodeForward, func(m wire.Forward) {
			l.trackCalls(r)
			r.calls.HandleDelegation(from, envelope, m)
		})
	case wire.KindDelegatedCommit:
		wire.Dispatch(body, wire.DecodeDelegatedCommit, r.calls.HandleDelegatedCommit)
	case wire.KindForwardRejection:
		wire.Dispatch(body, wire.DecodeForwardRejection, func(m wire.ForwardRejection) {
			r.calls.HandleForwardRejection(m)
		})
	case wire.KindRetentionNotice, wire.KindStateHash:
		if !l.handleStateMessage(r, from) {
			return
		}
	case wire.KindChunkRequest, wire.KindChunk, wire.KindStreamRequest, wire.KindStreamDescription, wire.KindFetchNotice:
		l.handleTransferMessage(r, from)
	case wire.KindHeartbeat:
		l.observeBypassed(r)
		fallthrough
	default:
		l.environment.Space.AwaitsResults = r.hasCalls && r.calls.HasAttempts()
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
	case envelope.Kind == wire.KindForward || envelope.Kind == wire.KindDelegation:
		wire.Dispatch(&l.decoder, wire.DecodeForward, func(m wire.Forward) {
			l.calls.HandleForward(nil, from, envelope, m)
		})
	case envelope.Kind == wire.KindMemberQuery && r == nil:
		raft.Send(&l.environment, from, wire.LaneControl, &wire.Envelope{Group: envelope.Group},
			wire.MemberQueryResponse{})
	case envelope.Kind == wire.KindMemberQuery && !isForeign:
		r.raft.HandleMemberQuery(from, envelope)
	case envelope.Kind == wire.KindMemberQuery:
		// A group without a majority sends no heartbeats, so only its member queries reveal it.
		if r.raft.GetLeader() != 0 && r.raft.GetCommit() > 0 {
			r.raft.AnswerForeignQuery(from, envelope)
			if !wire.IsRecoveredLineage(r.raft.GetMembership().Lineage, envelope.Lineage) { // the sender reports that, or yields
				l.reportForeignGroup(r, from)
			}
		}
	case isForeign && r.raft.MayYieldTo(envelope.Lineage):
		if !l.peers.IsVerifying() {
			l.handleRecoveredLineage(r, from)
		}
	case envelope.Kind == wire.KindMemberQueryResponse && isForeign && r.raft.GetCommit() > 0:
		l.reportForeignGroup(r, from)
	case envelope.Kind == wire.KindVoteRequest && !isForeign && (r == nil || r.group == nil):
		l.reportContact(envelope, CandidateContact)
	case envelope.Kind != wire.KindHeartbeat: // the remaining cases concern heartbeats
	case isForeign && r.group != nil && r.raft.GetCommit() == 0 && !l.peers.IsVerifying():
		// A creation that never committed has left its first entry here, and the group has since been created again.
		// A lower term marks the leader of a destroyed predecessor instead, and this log may have acknowledged entries.
		if wire.DecodeHeartbeat(&l.decoder).Commit > 0 && envelope.Term >= r.raft.GetMembership().Position.Term {
			l.restartEmpty(r)
		}
	case isForeign:
		l.reportForeignGroup(r, from)
	case r == nil || r.group == nil:
		// The leader serves a removed host only for the calls of its replica, so a deleted one must not start again.
		if r != nil && r.raft.GetLastIndex() > 0 || !wire.DecodeHeartbeat(&l.decoder).IsForFormerMember {
			l.reportContact(envelope, LeaderContact)
		}
	}
}

// reportForeignGroup logs that the host of from has another lineage of r's group. One of the two has a leader.
func (l *Loop) reportForeignGroup(r *replica, from *raft.Link) {
	r.raft.RecordForeignLeader()
	l.addLogRecord(LogRecord{
		Level: slog.LevelWarn, Message: "a peer holds a different group with the same id", Group: r.id, Peer: from.Host,
	})
}

func (l *Loop) reportContact(envelope *wire.Envelope, kind ContactKind) {
	contact := Contact{Group: envelope.Group, Kind: kind, Term: envelope.Term}
	l.output.Observations.Contacts = append(l.output.Observations.Contacts, contact)
}
