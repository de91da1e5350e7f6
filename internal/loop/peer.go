package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// peer is the host-level state of one other host.
type peer struct {
	link         *raft.Link
	state        wire.PeerState
	isStateDirty bool

	boot        wire.BootID
	sequence    uint64        // of the latest frame
	incarnation uint64        // of the latest frame
	contactAt   time.Duration // of the latest frame
	brokenAt    time.Duration // see recordBrokenLink
	refusedAt   time.Duration
	health      health.Link
	// chunkShift scales the snapshot chunks requested from the peer. The latest one was requested at chunkRequestedAt,
	// and arrived at chunkAt.
	chunkShift                int
	chunkRequestedAt, chunkAt time.Duration
	// peakFrameBytes is the size of each lane's largest frame since the last tick.
	peakFrameBytes [wire.LaneCount]int
	// isChecked says that this boot has compared the peer's echo with its history.
	isChecked bool
	// isFrameDue asks for a frame on a lane, even one without messages. The other flags are those of its FrameInfo.
	isFrameDue, isHelloDue [wire.LaneCount]bool
	isHeartbeatDue         bool
}

func (l *Loop) getPeer(link *raft.Link) *peer {
	for _, added := range l.environment.Links[len(l.peers):] {
		l.peers = append(l.peers, &peer{
			link: added, state: wire.PeerState{Host: added.Host}, chunkShift: initialChunkShift,
		})
	}
	return l.peers[link.Index]
}

func (l *Loop) requestFrame(p *peer, lane wire.Lane) {
	p.isFrameDue[lane] = true
	l.environment.Enqueue(p.link)
}

// PeerDown reports that a peer refuses connections, which means that its process is gone.
type PeerDown struct{ Peer wire.HostID }

func (event PeerDown) handle(l *Loop) {
	p := l.getPeer(l.environment.GetLink(event.Peer))
	p.refusedAt = l.environment.Now
	l.markVerified(p)
	if !p.link.Down {
		p.link.Down = true
		l.handlePeerTermination(p)
	}
}

// handlePeerTermination expires the election timer of every replica that follows p, which is down or has
// restarted.
func (l *Loop) handlePeerTermination(p *peer) {
	for _, r := range l.running {
		r.raft.HandleHostTermination(p.link)
		l.markDirty(r)
	}
}
