package loop

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxStoredBoots bounds the boots that a host remembers.
const maxStoredBoots = 256

// history detects that the host's disk has lost data. Each frame carries the sender's durable watermark. Peers store
// it and echo it, and a host that is echoed a watermark which its own history never reached was rolled back.
type history struct {
	state              wire.HostState
	isDirty, isWriting bool
	// The revisions are those of state.Registry, of the one in the batch in flight, and of the one on disk.
	revision, submittedRevision, durableRevision uint64
	isRegistryDirty                              bool
	// submitted and durable are batch sequences. Batches that hold only peer states do not advance them, or two idle
	// hosts would keep each other writing.
	submitted, durable uint64
	// hasNewIDs says that every replica id was created in this boot, so that no earlier loss can concern it.
	hasNewIDs bool

	// unverified lists the peers that have neither answered nor refused since the start. While it is not empty, and
	// until verifyDeadline, the host takes part in no group: any one of them may know of a rollback.
	unverified     []*peer
	verifyDeadline time.Duration

	// contactDeadline ends the wait for the peers that are in no stored membership. isAwaitingContact makes it last
	// that long in any case.
	contactDeadline   time.Duration
	isAwaitingContact bool
	memberLinkCount   int // the links below this index lead to members of the stored groups
	dirtyPeers        []*peer
	isPeerWriteDue    bool
}

func (l *Loop) recoverHistory(stored *wire.StoredHost) {
	h, e := &l.history, &l.environment
	boots := stored.State.Boots[max(0, len(stored.State.Boots)+1-maxStoredBoots):]
	*h = history{
		state: stored.State, isDirty: true, submitted: stored.Sequence, durable: stored.Sequence,
		hasNewIDs: len(stored.Groups) == 0,
	}
	h.state.Boots = append(slices.Clone(boots), wire.Boot{ID: l.boot, StartSequence: stored.Sequence})
	l.beginVerification()
	for _, state := range stored.Peers {
		p := l.getPeer(e.GetLink(state.Host))
		p.state = state
		if h.state.Incarnation == 0 {
			l.setPeerState(p, wire.PeerState{Host: state.Host}) // it may concern another cluster
		}
	}
	for _, r := range l.listReplicas() {
		if h.state.Incarnation == 0 && r.id != wire.CatalogGroup {
			r.raft.ReplaceID(false) // the disk may have been rolled back to before the id was used
		} else if stored.IsMigrated {
			r.raft.MarkStateDirty()
		}
	}
	switch stored.Loss {
	case wire.LossCopied:
		l.replaceIDs(true, 0, "the data directory is a copy; replicas rejoin as new members, unless it is adopted")
	case wire.LossDamaged:
		h.state.Generation++
		l.replaceIDs(false, 0, "the data directory is damaged; replicas rejoin as new members")
	}
}

// beginVerification selects the peers that are asked about a rollback. A rolled-back membership may lack every witness,
// so the contacts are asked too, and a sole voter, which needs no answer to lead, gives other hosts time to connect.
func (l *Loop) beginVerification() {
	h, e := &l.history, &l.environment
	h.verifyDeadline = e.Now + e.ElectionTimeout
	h.contactDeadline = e.Now + e.ElectionTimeout/2
	h.memberLinkCount = len(e.Links)
	for _, host := range l.config.Contacts {
		e.GetLink(host)
	}
	for _, link := range e.Links {
		h.unverified = append(h.unverified, l.getPeer(link))
	}
	for _, r := range l.replicas {
		voters := r.raft.GetMembership().Voters
		h.isAwaitingContact = h.isAwaitingContact || len(voters) == 1 && voters[0].Host == e.Host
	}
}

func (l *Loop) replaceIDs(adoptable bool, witness wire.HostID, message string) {
	for _, r := range l.listReplicas() {
		r.raft.ReplaceID(adoptable)
		l.markDirty(r)
	}
	l.history.hasNewIDs = !adoptable
	l.stats.IdentityResets.Add(1)
	l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: message, Peer: witness})
}

// checkEcho compares the watermark that a peer holds for this host with the host's history.
func (l *Loop) checkEcho(p *peer, echo wire.Watermark) {
	h := &l.history
	if !h.includes(echo) {
		if !h.hasNewIDs || echo.Boot == l.boot {
			l.replaceIDs(false, p.link.Host,
				"a peer has seen data that this disk lacks; replicas rejoin as new members")
		}
		// All watermarks of lower generations are void from here on.
		h.state.Generation, h.isDirty = max(h.state.Generation, echo.Generation)+1, true
	}
	if !p.isChecked {
		p.isChecked = true
		l.markVerified(p)
	}
}

// includes reports whether the disk holds everything that watermark vouches for, or whether watermark is void.
func (h *history) includes(watermark wire.Watermark) bool {
	if watermark.Boot == 0 || watermark.Generation != h.state.Generation {
		return watermark.Boot == 0 || watermark.Generation < h.state.Generation
	}
	end := h.durable
	for _, boot := range slices.Backward(h.state.Boots) {
		if boot.ID == watermark.Boot {
			return watermark.Sequence <= end
		}
		end = boot.StartSequence
	}
	return len(h.state.Boots) == maxStoredBoots && watermark.Sequence <= end
}

func (l *Loop) markVerified(p *peer) {
	l.history.unverified = slices.DeleteFunc(l.history.unverified, func(other *peer) bool { return other == p })
}

func (l *Loop) isVerifying() bool {
	return len(l.history.unverified) > 0 || l.history.isAwaitingContact
}

func (l *Loop) tickHistory() {
	h, e := &l.history, &l.environment
	h.isPeerWriteDue = len(h.dirtyPeers) > 0
	if e.Now >= max(h.contactDeadline, e.ResumeAt) {
		h.isAwaitingContact = false
		h.unverified = slices.DeleteFunc(h.unverified, func(p *peer) bool { return p.link.Index >= h.memberLinkCount })
	}
	if e.Now >= max(h.verifyDeadline, e.ResumeAt) {
		h.unverified = nil
	}
	for _, p := range h.unverified {
		p.isHelloDue[wire.LaneControl] = true
		l.requestFrame(p, wire.LaneControl)
	}
}

// getWatermark returns what p may store about this host. A peer must keep its old watermark until the host has
// checked it, and until the consequences are durable.
func (l *Loop) getWatermark(p *peer) wire.Watermark {
	h := &l.history
	if !p.isChecked || h.isDirty || h.isWriting || !l.sharesIncarnation(p) {
		return wire.Watermark{}
	}
	return wire.Watermark{Generation: h.state.Generation, Boot: l.boot, Sequence: h.durable}
}

// recordPeerState keeps the latest watermark and application version of a peer.
func (l *Loop) recordPeerState(p *peer, info *wire.FrameInfo) {
	state := p.state
	state.AppVersion = info.AppVersion
	next, last := info.Watermark, state.Watermark
	isOlder := next.Generation < last.Generation || next.Generation == last.Generation && next.Sequence < last.Sequence
	if next.Boot != 0 && !isOlder {
		state.Watermark = next
	}
	l.setPeerState(p, state)
}

func (l *Loop) setPeerState(p *peer, state wire.PeerState) {
	if state != p.state {
		p.state = state
		if !p.isStateDirty {
			p.isStateDirty = true
			l.history.dirtyPeers = append(l.history.dirtyPeers, p)
		}
	}
}

func (l *Loop) encodeHistory(batch *wal.Batch) {
	h := &l.history
	h.isWriting, h.isDirty = h.isDirty, false
	if h.isWriting || h.isRegistryDirty {
		h.isRegistryDirty = false
		h.submittedRevision = h.revision
		batch.PutHostState(h.state)
	}
	if batch.Len() > 0 {
		h.submitted++
	}
	batch.SetSequence(h.submitted)
	for _, p := range h.dirtyPeers {
		p.isStateDirty = false
		batch.PutPeerState(p.state)
	}
	h.dirtyPeers, h.isPeerWriteDue = h.dirtyPeers[:0], false
}

func (h *history) handleWritten() {
	h.durable = h.submitted
	h.durableRevision = h.submittedRevision
	h.isWriting = false
}
