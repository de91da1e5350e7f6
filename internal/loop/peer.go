package loop

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/raft"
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
	l.resetExchange(p.Link)
	for _, r := range l.running {
		r.raft.HandleHostTermination(p.Link)
		if !l.deferWake(r) {
			l.markDirty(r)
		}
	}
}

// GroupPeer says whether a running replica has Peer in its membership. Members lists the other hosts of all such
// memberships, Peer included, and is never modified. It is empty if there is none.
type GroupPeer struct {
	Peer    wire.HostID
	Members []wire.HostID
}

// publishGroupPeer outputs the GroupPeer of p if it has changed.
func (l *Loop) publishGroupPeer(p *peer.Peer) {
	hasHost := func(link *raft.Link, host wire.HostID) bool { return link.Host == host }
	if slices.EqualFunc(p.Link.SharedLinks, p.PublishedMembers, hasHost) {
		return
	}
	p.PublishedMembers = nil
	for _, link := range p.Link.SharedLinks {
		p.PublishedMembers = append(p.PublishedMembers, link.Host)
	}
	l.output.GroupPeers = append(l.output.GroupPeers, GroupPeer{Peer: p.Link.Host, Members: p.PublishedMembers})
}
