package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// forwarding is what a leader needs to give a removed follower the results of the proposals that it has forwarded.
type forwarding struct {
	// lastIndex is the index of the last of their entries.
	lastIndex uint64
	// releaseAt is zero while the host is a member.
	releaseAt time.Duration
}

// retainRemovedFollower reports whether f, whose removal has committed, must get more entries. It learns the outcome of
// its calls only from them.
func (r *Replica) retainRemovedFollower(f *follower) bool {
	e := r.environment
	if f.forwarding.releaseAt == 0 {
		f.forwarding.releaseAt = e.Now + removedHostCallTimeout.ToDuration(e.ElectionTimeout)
	}
	return (f.match < f.forwarding.lastIndex || r.mayAwaitEarlierTerms(f)) && e.Now < f.forwarding.releaseAt
}

// mayAwaitEarlierTerms reports whether f may have attempts of earlier terms, which this term's first entry resolves. A
// snapshot would resolve none.
func (r *Replica) mayAwaitEarlierTerms(f *follower) bool {
	e, l := r.environment, r.leadership
	return f.match < l.firstIndex && f.mode != modeSnapshot && !f.link.Down &&
		e.Now-max(f.getContactTime(), l.startedAt) < responseTimeout.ToDuration(e.ElectionTimeout)
}

// ReportUnresolvedAttempts makes a removed replica, which has forwarded proposals without an outcome, ask for their entries. The
// leader that has appended them may have failed, and its successor knows nothing of this host.
func (r *Replica) ReportUnresolvedAttempts() {
	if r.state.Removed && r.log.last > 0 {
		r.sendWaitingCallQueries(func(*Link) bool { return true })
	}
}

// AdoptRemovedFollower makes a leader replicate to the replica id on the host of link, which is no member, until that has the term's
// first entry. The leader must have no follower on that host.
func (r *Replica) AdoptRemovedFollower(link *Link, id wire.ReplicaID) {
	e, l := r.environment, r.leadership
	if r.commit < l.firstIndex {
		return // the follower would be released without an outcome
	}
	r.leaveFastPath()
	l.followers = append(l.followers, &follower{
		link: link, replica: id, mode: modeMatchSearch, next: r.log.last + 1,
		contactAt: e.Now, progressAt: e.Now, awaitedCommit: l.firstIndex, firstBatch: e.sender.nextNumber,
	})
	r.refreshFollowers()
}

func (f *follower) isRemoved() bool { return f.forwarding.releaseAt != 0 }

// isFormerMember reports whether the latest membership lacks the host of f. It searches that only during a change.
func (r *Replica) isFormerMember(f *follower) bool {
	return (f.isRemoved() || r.leadership.committedMembership != r.membership) && !r.membership.HasHost(f.link.Host)
}

// isAwaitedByRemovedFollower reports whether a transfer must wait, because no successor replicates to a removed host.
func (r *Replica) isAwaitedByRemovedFollower() bool {
	e := r.environment
	return !e.DiskFaulty && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		removedAt := f.forwarding.releaseAt - removedHostCallTimeout.ToDuration(e.ElectionTimeout)
		return f.isRemoved() && r.isResponsive(f) && e.Now-removedAt < e.ElectionTimeout
	})
}

func (r *Replica) releaseRemovedFollowers() {
	isReleasable := func(f *follower) bool { return f.isRemoved() && !r.retainRemovedFollower(f) }
	if slices.ContainsFunc(r.leadership.followers, isReleasable) {
		r.refreshFollowers()
	}
}

// SetDestroyed sets wire.HardState.Destroyed.
func (r *Replica) SetDestroyed(isDestroyed bool) {
	r.stateDirty = r.stateDirty || r.state.Destroyed != isDestroyed
	r.state.Destroyed = isDestroyed
}

// SetDeletionUnreported sets wire.HardState.DeletionUnreported.
func (r *Replica) SetDeletionUnreported(isUnreported bool) {
	r.stateDirty = r.stateDirty || r.state.DeletionUnreported != isUnreported
	r.state.DeletionUnreported = isUnreported
}

// ReleaseSlot drops the host's reference to a stopped replica, and frees its slot for another group.
func (r *Replica) ReleaseSlot() {
	x := &r.environment.receiver
	slot := x.slots[r.group]
	if slot == 0 {
		return
	}
	for _, b := range x.live.GetItems() {
		for i := range b.records {
			if b.records[i].slot == slot {
				b.records[i].slot = 0 // or its commit would reach the slot's next group
			}
		}
	}
	x.hotStates[slot], r.slot = hotState{}, 0
	delete(x.slots, r.group)
	x.freeSlots = append(x.freeSlots, slot)
}
