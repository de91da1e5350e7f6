package peer

import (
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// releaseInterval is the period of ReleaseUnusedPeers, which visits every peer.
const releaseInterval = 10 * timing.ET

// releasedPeer is what a host must keep of an unused peer to remain a witness of that peer's disk.
type releasedPeer struct {
	state     wire.PeerState
	directory wire.DirectoryID
	contactAt time.Duration
}

// ReleaseUnusedPeers frees the link, the buffers and the measurements of each peer that has long been unused.
func (t *Table) ReleaseUnusedPeers() {
	e := t.environment
	if e.Now < t.releaseAt || t.IsVerifying() {
		return
	}
	t.releaseAt = e.Now + releaseInterval.ToDuration(e.ElectionTimeout)
	t.addPeersOfNewLinks()
	e.ReleaseLinks(func(link *raft.Link) bool {
		p := t.peers[link.Index]
		if !e.IsLinkUnused(link) || p.isStateDirty || p.IsRouteSuspected || slices.Contains(t.heldPeers, p) {
			return false
		}
		t.released[link.Host] = releasedPeer{state: p.state, directory: p.directory, contactAt: p.contactAt}
		t.peers[link.Index] = nil
		return true
	})
	t.peers = slices.DeleteFunc(t.peers, func(p *Peer) bool { return p == nil })
}

// addPeersOfNewLinks makes t.peers as long as raft.Environment.Links. A released peer returns as after this host's start.
func (t *Table) addPeersOfNewLinks() {
	for _, link := range t.environment.Links[len(t.peers):] {
		kept := t.released[link.Host]
		delete(t.released, link.Host)
		kept.state.Host = link.Host
		t.peers = append(t.peers, &Peer{Link: link, state: kept.state, directory: kept.directory, contactAt: kept.contactAt})
	}
}

func (t *Table) restoreReleasedPeers() {
	for _, host := range slices.Sorted(maps.Keys(t.released)) {
		t.GetPeer(t.environment.GetLink(host))
	}
}

// ListContactTimes returns the time of the latest frame of each peer that has sent one.
func (t *Table) ListContactTimes() map[wire.HostID]time.Duration {
	times := map[wire.HostID]time.Duration{}
	for host, kept := range t.released {
		times[host] = kept.contactAt
	}
	for _, p := range t.peers {
		times[p.Link.Host] = p.contactAt
	}
	maps.DeleteFunc(times, func(_ wire.HostID, contactAt time.Duration) bool { return contactAt == 0 })
	return times
}
