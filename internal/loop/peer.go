package loop

import (
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// peer is the host-level state of one other host.
type peer struct {
	link         *raft.Link
	state        wire.PeerState
	isStateDirty bool

	boot      wire.BootID
	sequence  uint64 // of the latest frame
	refusedAt time.Duration
	timing    peerTiming
	// chunkShift scales the snapshot chunks requested from the peer. The latest one was requested at chunkRequestedAt,
	// and arrived at chunkAt.
	chunkShift                int
	chunkRequestedAt, chunkAt time.Duration
	// peakFrameBytes is the size of each lane's largest frame since the last tick.
	peakFrameBytes [wire.LaneCount]int
	// isChecked says that this boot has compared the peer's echo with its history.
	isChecked bool
	// These flags ask for a frame on the control lane, even one without messages.
	isHeartbeatDue, isHelloDue, isReplyDue bool
}

func (l *Loop) getPeer(link *raft.Link) *peer {
	for _, added := range l.environment.Links[len(l.peers):] {
		l.peers = append(l.peers, &peer{link: added, state: wire.PeerState{Host: added.Host}, chunkShift: initialChunkShift})
	}
	return l.peers[link.Index]
}

// PeerDown reports that a peer refuses connections, which means that its process is gone.
type PeerDown struct{ Peer wire.HostID }

func (event PeerDown) handle(l *Loop) {
	p := l.getPeer(l.environment.GetLink(event.Peer))
	p.refusedAt = l.environment.Now
	l.markVerified(p)
	if !p.link.Down {
		p.link.Down = true
		l.suspectPeer(p)
	}
}

// suspectPeer expires the election timer of every replica that follows p.
func (l *Loop) suspectPeer(p *peer) {
	for _, r := range l.running {
		r.raft.SuspectHost(p.link)
		l.markDirty(r)
	}
}

// SetAddressBook replaces the list of known hosts.
type SetAddressBook struct{ Hosts []wire.HostID }

func (event SetAddressBook) handle(l *Loop) { l.environment.AddressBook = event.Hosts }

func (l *Loop) handleFrame(frame *Frame) {
	p := l.getPeer(l.environment.GetLink(frame.Peer))
	info, messages, err := wire.SplitFrame(frame.Data)
	if err == nil {
		l.handleFrameInfo(p, &info)
		err = l.handleMessages(p.link, messages)
	}
	if err != nil {
		l.notify(Notice{Level: slog.LevelWarn, Message: "dropped an invalid frame", Peer: frame.Peer, Err: err})
	}
	if p.link.Down {
		l.suspectPeer(p) // the frame left before the process ended, and must not make its leaderships look alive
	}
}

func (l *Loop) handleFrameInfo(p *peer, info *wire.FrameInfo) {
	e, link := &l.environment, p.link
	if info.Boot != p.boot {
		if p.boot != 0 {
			l.suspectPeer(p)
		}
		p.boot, p.sequence, link.HeartbeatSequence, link.Down = info.Boot, 0, 0, false
		p.timing, link.Slow = peerTiming{}, false
	}
	if e.Now-p.refusedAt >= e.GetHeartbeatInterval()/2 {
		link.Down = false
	}
	if info.Sequence > p.sequence {
		p.sequence, link.Unavailable, link.LeaderCount = info.Sequence, info.Unavailable, int(info.LeaderCount)
	}
	if info.Heartbeat {
		link.HeartbeatSequence = max(link.HeartbeatSequence, info.Sequence-min(info.RoundSteps, info.Sequence))
	}
	if info.Hello {
		p.isReplyDue = true
		e.Enqueue(link)
	}
	e.FrameSequence = info.Sequence
	l.handleTiming(p, &info.Timing)
	l.checkEcho(p, info.Echo)
	if info.AppVersion != p.state.AppVersion {
		for _, r := range l.running {
			r.isIdle = false
		}
	}
	l.recordPeerState(p, info)
}

func (l *Loop) handleMessages(from *raft.Link, messages []byte) error {
	frame := wire.NewDecoder(messages)
	for frame.Len() > 0 {
		l.decoder.Reset(wire.DecodeMessage(&frame, &l.envelope))
		if err := frame.Err(); err != nil {
			return err
		}
		l.handleMessage(from)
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
		wire.Dispatch(body, wire.DecodeForwardRejection, func(m wire.ForwardRejection) { l.handleForwardRejection(r, m) })
	case wire.KindChunkRequest:
		wire.Dispatch(body, wire.DecodeChunkRequest, func(m wire.ChunkRequest) { l.handleChunkRequest(r, from, m) })
	case wire.KindChunk:
		wire.Dispatch(body, wire.DecodeChunk, func(m wire.Chunk) { l.handleChunk(r, from, m) })
	default:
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
	case envelope.Kind != wire.KindHeartbeat:
	case isForeign && r.group != nil && r.raft.GetCommit() == 0 && !l.isVerifying():
		// A formation that never committed has left its first entry here, and the group has since formed again.
		if wire.DecodeHeartbeat(&l.decoder).Commit > 0 {
			l.abortRequests(r, request.ErrSkipped)
			r.raft.Stop()
			l.deleteData(r, &request.Request{})
			r.raft.Start(r.group.InitialVoters)
		}
	case isForeign:
		r.raft.RecordForeignLeader()
		l.notify(Notice{
			Level: slog.LevelWarn, Message: "a peer leads a different group with the same id", Group: r.id, Peer: from.Host,
		})
	case r == nil || r.group == nil:
		l.output.UnknownGroups = append(l.output.UnknownGroups, envelope.Group)
	}
}

// finishFrames moves the messages of this step into the output.
func (l *Loop) finishFrames() {
	e := &l.environment
	for _, link := range e.Outgoing {
		p := l.getPeer(link)
		info := wire.FrameInfo{
			Boot: l.boot, Sequence: l.stepCount, Watermark: l.getWatermark(p), Echo: p.state.Watermark,
			AppVersion: l.config.AppVersion, LeaderCount: uint64(e.LeaderCount), Unavailable: e.Draining || e.DiskFaulty,
		}
		for lane := range wire.LaneCount {
			info.Heartbeat, info.Hello = false, false
			for _, messages := range link.Full[lane] {
				e.SpareBuffers = append(e.SpareBuffers, l.emitFrame(link, lane, messages, &info))
			}
			link.Full[lane] = nil
			isControl := lane == wire.LaneControl
			info.Heartbeat, info.Hello = isControl && p.isHeartbeatDue, isControl && p.isHelloDue
			if info.RoundSteps = 0; info.Heartbeat {
				info.RoundSteps = l.stepCount - l.getRoundStart().step
			}
			if len(link.Buffers[lane]) > 0 || info.Heartbeat || info.Hello || isControl && p.isReplyDue {
				link.Buffers[lane] = l.emitFrame(link, lane, link.Buffers[lane], &info)[:0]
			}
		}
		link.Queued, p.isHeartbeatDue, p.isHelloDue, p.isReplyDue = false, false, false, false
	}
	e.Outgoing = e.Outgoing[:0]
}

func (l *Loop) emitFrame(link *raft.Link, lane wire.Lane, messages []byte, info *wire.FrameInfo) []byte {
	p := l.peers[link.Index]
	info.Timing = l.takeTiming(p, lane)
	data := wire.FinishFrame(messages, info)
	p.peakFrameBytes[lane] = max(p.peakFrameBytes[lane], len(data))
	l.output.Frames = append(l.output.Frames, Frame{Peer: link.Host, Lane: lane, Data: data})
	return data
}

// maxIdleBufferBytes bounds the frame buffer that a lane keeps once its frames have become small.
const maxIdleBufferBytes = 64 << 10

// tickPeers sends one heartbeat frame to each host that shares a group with this one. It runs after the replicas'
// ticks, which have added their heartbeats.
func (l *Loop) tickPeers() {
	e, hadFullFrame := &l.environment, false
	for _, link := range e.Links {
		p := l.getPeer(link)
		if l.isShared(link) {
			p.isHeartbeatDue = true
			e.Enqueue(link)
		}
		for lane, buffer := range link.Buffers {
			if len(buffer) == 0 && cap(buffer) > max(maxIdleBufferBytes, 16*p.peakFrameBytes[lane]) {
				link.Buffers[lane] = nil
			}
			hadFullFrame = hadFullFrame || p.peakFrameBytes[lane] >= e.Limits.FrameBytes
			p.peakFrameBytes[lane] = 0
		}
	}
	if !hadFullFrame {
		e.SpareBuffers = nil
	}
}
