package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Admission lets a saturated group commit as fast as its state machine applies. A replica that is behind applies no
// faster, so it would stay behind for as long as the load lasts. Its leader therefore refuses a part of the commands
// until it has caught up. See journal/capacity.md.
const (
	// headroomShare is the part of the group's rate that it gives up.
	headroomShare = 0.25
	// A state machine is saturated if the entries of this fraction of an election timeout wait for it. That is a quarter
	// of the queue that admission aims for.
	saturationDivisor = 64
	// highPriorityLeadDivisor gives the part of the election timeout by which entries of a high priority may exceed the limit.
	highPriorityLeadDivisor = 16
)

// headroom limits a leader's rate of commands for the sake of one follower.
type headroom struct {
	// The rates are sampled once in an election timeout. minBacklog is the fewest entries that have waited for the
	// leader's state machine since sampledAt.
	sampledAt                 time.Duration
	sampledCommit, minBacklog uint64

	// follower is nil unless the limit applies. The log may then grow by entriesPerSecond from startIndex at startedAt.
	follower         *follower
	entriesPerSecond float64
	startIndex       uint64
	startedAt        time.Duration
	// minLag is the follower's least lag so far, which it reached at shrunkAt.
	minLag            uint64
	shrunkAt, retryAt time.Duration
}

// CheckHeadroom returns RejectionOverloaded if an entry of kind must give way to a follower that is catching up, or to the
// state machines of the majority. One with isHighPriority may be ahead of the limits, and ordinary entries make up for it.
func (r *Replica) CheckHeadroom(kind wire.EntryKind, isHighPriority bool) wire.RejectionReason {
	l, now := r.leadership, r.environment.Now
	if !l.limitsCommands() || kind == wire.EntryMembership || kind == wire.EntryNoop {
		return wire.RejectionNone
	}
	var leadTime time.Duration
	if isHighPriority {
		leadTime = r.environment.ElectionTimeout / highPriorityLeadDivisor
	}
	h := &l.headroom
	hasHeadroom := h.follower == nil || float64(r.log.last-h.startIndex) <= h.entriesPerSecond*(now-h.startedAt+leadTime).Seconds()
	if hasHeadroom && l.applyLag.admitEntry(now, leadTime, r.log.last) {
		return wire.RejectionNone
	}
	return wire.RejectionOverloaded
}

// limitsCommands reports whether CheckHeadroom may refuse. It then needs every entry, and the followers' applied indexes.
func (l *leadership) limitsCommands() bool {
	return l.headroom.follower != nil || l.applyLag.entriesPerSecond != 0
}

// MaintainHeadroom starts and ends the limits of CheckHeadroom. The applied index must be current, and calls should be a
// heartbeat interval apart.
func (r *Replica) MaintainHeadroom() {
	if r.leadership == nil {
		return
	}
	if r.group != wire.CatalogGroup { // no load may keep a host from joining
		r.maintainApplyLag()
	}
	e, h := r.environment, &r.leadership.headroom
	if h.follower != nil {
		r.reviewHeadroom()
	}
	h.minBacklog = min(h.minBacklog, r.commit-min(r.applied, r.commit))
	elapsed := e.Now - h.sampledAt
	if elapsed < e.ElectionTimeout {
		return
	}
	committedCount := r.commit - h.sampledCommit
	canStart := committedCount > 0 && h.minBacklog*saturationDivisor >= committedCount && e.Now >= h.retryAt
	for _, f := range r.leadership.followers {
		// A slower follower would not catch up even so, and a faster one needs no help.
		speed := float64(f.applied-f.sampledApplied) / float64(committedCount)
		f.sampledApplied = f.applied
		if canStart && h.follower == nil && speed > 1-headroomShare && speed < 1+headroomShare &&
			r.getApplyLag(f) >= committedCount/2 {
			*h = headroom{
				follower: f, entriesPerSecond: (1 - headroomShare) * float64(committedCount) / elapsed.Seconds(),
				startIndex: r.log.last, startedAt: e.Now, minLag: r.getApplyLag(f), shrunkAt: e.Now,
			}
		}
	}
	h.sampledAt, h.sampledCommit, h.minBacklog = e.Now, r.commit, r.commit
}

// reviewHeadroom ends the limit if its follower has caught up, or makes no use of it.
func (r *Replica) reviewHeadroom() {
	e, h := r.environment, &r.leadership.headroom
	switch lag := r.getApplyLag(h.follower); {
	case float64(lag) <= h.entriesPerSecond*e.ElectionTimeout.Seconds()/4: // its report is a heartbeat interval old
		h.follower = nil
	case lag < h.minLag:
		h.minLag, h.shrunkAt = lag, e.Now
	case e.Now-h.shrunkAt >= headroomStallTimeout.ToDuration(e.ElectionTimeout):
		h.follower = nil
		h.retryAt = e.Now + headroomRetryDelay.ToDuration(e.ElectionTimeout)
	}
}

// IsFollowerUnableToApply reports whether the replica leads, and the state machine on host has halted or is far behind.
func (r *Replica) IsFollowerUnableToApply(host wire.HostID) bool {
	if r.leadership == nil {
		return false
	}
	f := r.leadership.findFollower(host)
	return f != nil && !f.canApply
}

func (r *Replica) getApplyLag(f *follower) uint64 { return r.commit - min(f.applied, r.commit) }
