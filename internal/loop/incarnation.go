package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An incarnation separates clusters that have the same cluster id. A host without one is uninitialized: it stores no
// entry from a peer, and exchanges no watermark, so that a start without its volume leaves no trace on other hosts.
// See journal/catalog.md.

func (l *Loop) getIncarnation() uint64 { return l.history.state.Incarnation }

// isForeignIncarnation reports whether a frame with incarnation comes from another cluster.
func (l *Loop) isForeignIncarnation(incarnation uint64) bool {
	return incarnation != l.getIncarnation() && incarnation != 0 && l.getIncarnation() != 0
}

// sharesIncarnation reports whether the latest frame of p came from this host's cluster.
func (l *Loop) sharesIncarnation(p *peer) bool {
	return p.incarnation == l.getIncarnation() && p.incarnation != 0
}

// admitUninitialized reports whether the current message is to be processed, although its sender p or this host has no
// incarnation. It takes the incarnation of p if the message is evidence for it.
func (l *Loop) admitUninitialized(p *peer) bool {
	envelope := &l.envelope
	r := l.replicas[envelope.Group]
	if r != nil && envelope.Lineage != 0 && envelope.Lineage == r.raft.GetMembership().Lineage {
		l.bindIncarnation(p.incarnation)
	} else if envelope.Kind == wire.KindHeartbeat {
		l.considerIncarnation(p)
	}
	switch {
	case l.sharesIncarnation(p):
		return true
	case envelope.Kind == wire.KindVoteRequest, envelope.Kind == wire.KindVoteResponse, envelope.Kind == wire.KindIdentity:
		return true // a vote counts only for a candidate that knows the voter's random id
	}
	return p.incarnation == l.getIncarnation() && envelope.Group == wire.CatalogGroup // an initialization
}

// considerIncarnation takes the incarnation of p, which a quorum has confirmed, unless another peer may have a different
// one. Otherwise a retired host of an earlier cluster could capture this one.
func (l *Loop) considerIncarnation(p *peer) {
	e := &l.environment
	if l.getIncarnation() != 0 || l.isVerifying() {
		return
	}
	for _, other := range l.peers {
		isRunning := !other.link.Down && e.Now-other.contactAt < 3*e.ElectionTimeout
		if isRunning && other.incarnation != 0 && other.incarnation != p.incarnation {
			return
		}
	}
	l.bindIncarnation(p.incarnation)
}

// finishInitialization makes the lineage of a new catalog the incarnation, once its first entry has committed.
func (l *Loop) finishInitialization() {
	if l.getIncarnation() != 0 || !l.environment.LeadsCatalog {
		return
	}
	if catalog := &l.replicas[wire.CatalogGroup].raft; catalog.GetCommit() > 0 {
		l.bindIncarnation(catalog.GetMembership().Lineage)
	}
}

// bindIncarnation sets the incarnation, if the host has none. It is stored in one batch with the first entries.
func (l *Loop) bindIncarnation(incarnation uint64) {
	if l.getIncarnation() == 0 && incarnation != 0 {
		l.history.state.Incarnation = incarnation
		l.history.isDirty = true
		l.addLogRecord(LogRecord{Level: slog.LevelInfo, Message: "this host has joined its cluster"})
	}
}
