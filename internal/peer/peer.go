// Package peer holds what a host knows about other hosts. It writes and reads the trailers of frames, detects by them
// that the host's disk was rolled back, and keeps clusters apart by their incarnations. It is pure, and knows no
// replica: its methods return what the event loop must do to them.
package peer

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Peer is the host-level state of one other host.
type Peer struct {
	Link         *raft.Link
	state        wire.PeerState
	isStateDirty bool
	// heldFence replaces state at ReleaseFences. It is zero for most peers.
	heldFence wire.Watermark
	// exemptDirectory, if not zero, keeps its own watermark beside that fence.
	exemptDirectory wire.DirectoryID

	boot        wire.BootID
	sequence    uint64           // of the latest frame
	incarnation uint64           // of the latest frame
	directory   wire.DirectoryID // of the latest frame
	contactAt   time.Duration    // of the latest frame
	refusedAt   time.Duration
	evidence    *joinEvidence // nil unless this host has started uninitialized
	Health      health.Link
	// IsRouteSuspected is the value of Health.IsRouteSuspected that the transport was last told.
	IsRouteSuspected bool
	// PublishedMembers is what the transport was last told: the other hosts of the groups that have this peer, or nil.
	PublishedMembers []wire.HostID
	// peakFrameBytes is the size of each lane's largest frame since the last tick.
	peakFrameBytes [wire.LaneCount]int
	// isChecked says that this boot has compared the peer's echo with its stored boots.
	isChecked bool
	// isFrameDue asks for a frame on a lane, even one without messages. The other flags are those of its FrameInfo.
	isFrameDue, isHelloDue [wire.LaneCount]bool
	isHeartbeatDue         bool
}

// Table holds the peers of one host, and the host's own durable identity, of which they are the witnesses.
type Table struct {
	environment *raft.Environment
	boot        wire.BootID
	peers       []*Peer // by raft.Link.Index
	released    map[wire.HostID]releasedPeer
	releaseAt   time.Duration // of the next ReleaseUnusedPeers
	identity    identity
	heldPeers   []*Peer // those with a heldFence
	// configuredPeers is the argument of SetConfiguredPeers.
	configuredPeers []wire.HostID
}

// ListPeers returns the peers in the order of their links. The caller must not modify the slice.
func (t *Table) ListPeers() []*Peer { return t.peers }

// ListRecentPeers yields the peers of raft.Environment.RecentLinks.
func (t *Table) ListRecentPeers(yield func(*Peer) bool) {
	for _, link := range t.environment.RecentLinks {
		if !yield(t.GetPeer(link)) {
			return
		}
	}
}

// GetAppVersion returns the peer's latest application version, or zero if it has never been heard from.
func (p *Peer) GetAppVersion() uint64 { return p.state.AppVersion }

// GetMinAppVersion returns the lowest of limit and the application versions of the peers of links.
func (t *Table) GetMinAppVersion(links []*raft.Link, limit uint64) uint64 {
	for _, link := range links {
		limit = min(limit, t.GetPeer(link).GetAppVersion())
	}
	return limit
}

// GetBoot returns the boot of the peer's latest frame, or zero.
func (p *Peer) GetBoot() wire.BootID { return p.boot }

// GetIncarnation returns the incarnation of the peer's latest frame.
func (p *Peer) GetIncarnation() uint64 { return p.incarnation }

// GetContactTime returns the time of the peer's latest frame, or zero.
func (p *Peer) GetContactTime() time.Duration { return p.contactAt }

// GetPeer returns the peer of link.
func (t *Table) GetPeer(link *raft.Link) *Peer {
	if link.Index >= len(t.peers) || t.peers[link.Index].Link != link {
		t.environment.RetainLink(link)
		t.addPeersOfNewLinks()
	}
	return t.peers[link.Index]
}

// RecordRefusal notes that p refuses connections. It reports whether p was taken to be running.
func (t *Table) RecordRefusal(p *Peer) (wasRunning bool) {
	p.refusedAt = t.environment.Now
	t.markVerified(p)
	wasRunning = !p.Link.Down
	p.Link.Down = true
	return wasRunning
}
