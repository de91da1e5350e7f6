package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// PeerDown reports that a peer refuses connections, which means that its process is gone.
type PeerDown struct{ Peer wire.HostID }

func (event PeerDown) handle(l *Loop) {
	p := l.peers.GetPeer(l.environment.GetLink(event.Peer))
	if l.peers.RecordRefusal(p) {
		l.handlePeerTermination(p)
	}
}

// handlePeerTermination expires the election timer of every replica that follows p, which is down or has
// restarted.
func (l *Loop) handlePeerTermination(p *peer.Peer) {
	for _, r := range l.running {
		r.raft.HandleHostTermination(p.Link)
		l.markDirty(r)
	}
}
