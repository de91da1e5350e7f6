package raft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// On a saturated host, a leader sends each entry at once only to the followers that its quorum needs. The others get
// the entries in batches, once per tick. That nearly halves the messages of the many groups that have one entry in
// flight at a time. The price is that a slow follower is no longer hidden by the faster ones, until a tick finds it
// behind. See journal/saturation.md.

// maxDeferredEntries is the number of entries at which a deferred follower's batch leaves early.
const maxDeferredEntries = 64

// selectDeferredFollowers runs at each tick. The choice rotates by group, which spreads the load over the hosts.
func (r *Replica) selectDeferredFollowers() {
	l := r.leadership
	if !r.environment.IsSaturated || r.membership.IsJoint() || !r.canServe() || r.log.durable < l.commitAtTick {
		r.endDeferral()
		return
	}
	neededCount, start := l.voterCount/2, int(mixBits(uint64(r.group))>>48)
	for i := range l.followers {
		f := l.followers[(start+i)%len(l.followers)]
		member := wire.Member{Host: f.link.Host, Replica: f.replica}
		f.isDeferred = neededCount == 0
		if !f.isDeferred && r.membership.HasVoter(member) && r.isHealthyVoter(member) {
			neededCount--
		}
	}
}

// canDefer reports whether f's new entries may wait: no call on its host waits for them, and nothing unusual happens.
func (r *Replica) canDefer(f *follower) bool {
	return f.isDeferred && f.mode == modeReplicate && f.next > max(f.awaitedCommit, f.dueIndex) &&
		r.log.last < f.next+maxDeferredEntries && r.leadership.transfer.deadline == 0
}

// SendDeferred makes the next Flush send every follower all entries so far.
func (r *Replica) SendDeferred() {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			f.dueIndex = r.log.last
		}
	}
}

// endDeferral returns to sending every entry to every follower, until the next tick.
func (r *Replica) endDeferral() {
	for _, f := range r.leadership.followers {
		f.isDeferred = false
	}
}

// HasUnsentEntries reports whether the replica leads and has not yet sent all entries to a follower that is in step.
func (r *Replica) HasUnsentEntries() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return f.mode == modeReplicate && f.next <= r.log.last
	})
}
