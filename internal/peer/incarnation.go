package peer

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An incarnation separates clusters that have the same cluster id. A host without one is uninitialized: it stores no
// entry from a peer, and exchanges no watermark, so that a start without its volume leaves no trace on other hosts.
// See journal/catalog.md.

// GetIncarnation returns the incarnation of this host, or zero.
func (t *Table) GetIncarnation() uint64 { return t.identity.state.Incarnation }

// IsForeignIncarnation reports whether a frame with incarnation comes from another cluster.
func (t *Table) IsForeignIncarnation(incarnation uint64) bool {
	return incarnation != t.GetIncarnation() && incarnation != 0 && t.GetIncarnation() != 0
}

// SharesIncarnation reports whether the latest frame of p came from this host's cluster.
func (t *Table) SharesIncarnation(p *Peer) bool {
	return p.incarnation == t.GetIncarnation() && p.incarnation != 0
}

// AdmitUninitialized reports whether the message with envelope is to be processed, although its sender p or this host
// has no incarnation. It takes the incarnation of p if the message is evidence for it. lineage is that of this host's
// replica of the group, or zero.
func (t *Table) AdmitUninitialized(p *Peer, envelope *wire.Envelope, lineage uint64) bool {
	// An incarnation is the lineage of a first entry that has committed, even if p lacks that entry.
	hasFirstEntry := envelope.Group == wire.CatalogGroup && lineage == p.incarnation
	if hasFirstEntry || envelope.Lineage != 0 && envelope.Lineage == lineage {
		t.BindIncarnation(p.incarnation)
	} else if envelope.Kind == wire.KindHeartbeat && (envelope.Group == wire.CatalogGroup || t.isCorroborated(p)) {
		t.ConsiderIncarnation(p)
	}
	switch {
	case t.SharesIncarnation(p):
		return true
	case envelope.Kind == wire.KindVoteRequest, envelope.Kind == wire.KindVoteResponse,
		envelope.Kind == wire.KindIdentity:
		return true // a vote counts only for a candidate that knows the voter's random id
	}
	return p.incarnation == t.GetIncarnation() && envelope.Group == wire.CatalogGroup // an initialization
}

// ConsiderIncarnation takes the incarnation of p, which a quorum has confirmed, unless another peer may have a
// different one. Otherwise a retired host of an earlier cluster could capture this one.
func (t *Table) ConsiderIncarnation(p *Peer) {
	if t.GetIncarnation() != 0 || t.IsVerifying() {
		return
	}
	for _, other := range t.peers {
		isRunning := t.isRunning(other)
		if isRunning && other.incarnation != 0 && other.incarnation != p.incarnation {
			return
		}
	}
	t.BindIncarnation(p.incarnation)
}

// isCorroborated reports whether a second peer has had the incarnation of p, or every known peer runs and so could object.
// A sole voter leads its group without any other host, even after its cluster has been retired.
func (t *Table) isCorroborated(p *Peer) bool {
	hasSameIncarnation := func(other *Peer) bool { return other != p && other.incarnation == p.incarnation }
	isSilent := func(other *Peer) bool { return other.contactAt == 0 || !t.isRunning(other) }
	return slices.ContainsFunc(t.peers, hasSameIncarnation) || !slices.ContainsFunc(t.peers, isSilent)
}

func (t *Table) isRunning(p *Peer) bool {
	e := t.environment
	return !p.Link.Down && e.Now-p.contactAt < runningPeerTimeout.ToDuration(e.ElectionTimeout)
}

// BindIncarnation sets the incarnation, if the host has none. It is stored in one batch with the first entries.
func (t *Table) BindIncarnation(incarnation uint64) {
	if t.GetIncarnation() == 0 && incarnation != 0 {
		t.identity.state.Incarnation = incarnation
		t.identity.isDirty = true
	}
}
