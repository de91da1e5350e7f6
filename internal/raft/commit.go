package raft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/budget"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// CheckAdmission returns the reason why the replica cannot append size bytes as the leader of term, if there is one.
func (r *Replica) CheckAdmission(term uint64, size int) wire.RejectionReason {
	switch {
	case r.leadership == nil || term != r.state.Term || r.leadership.transfer.isHolding || r.leadership.isDestroying:
		return wire.RejectionRetry
	case !r.hasMemoryFor(size):
		r.log.evict(r.applied)
		if !r.hasMemoryFor(size) {
			return wire.RejectionOverloaded
		}
	}
	return wire.RejectionNone
}

// hasMemoryFor applies the host's memory limit. The catalog is exempt, so that no load keeps a host from joining.
func (r *Replica) hasMemoryFor(size int) bool {
	e := r.environment
	return budget.Fits(e.Limits.MemoryBytes, e.GroupCount, e.MemoryBytes, r.log.tailBytes, size) ||
		r.group == wire.CatalogGroup
}

// Propose appends an entry that CheckAdmission has allowed. Its Data must be immutable, unless
// Environment.CopiesData. from is the link to the host that forwarded it, or nil.
func (r *Replica) Propose(entry *wire.Entry, from *Link) wire.RejectionReason {
	r.leaveFastPath()
	var origin *follower
	if from != nil {
		origin = r.leadership.findFollower(from.Host)
		isLeaving := r.leadership.committedMembership != r.membership && !r.membership.HasHost(from.Host)
		if origin == nil || isLeaving || origin.isRemoved() {
			return wire.RejectionRetry // a host that gets no entries could never see the result
		}
	}
	if entry.Kind == wire.EntryMembership {
		if reason := r.proposeChange(entry); reason != wire.RejectionNone {
			return reason
		}
	} else {
		r.appendAsLeader(entry)
	}
	if origin != nil {
		r.environment.CountNewCall()
		origin.awaitedCommit = r.log.last
		origin.forwarding.lastIndex = r.log.last
	}
	return wire.RejectionNone
}

func (r *Replica) appendAsLeader(entry *wire.Entry) {
	r.leaveFastPath()
	entry.Index = r.log.last + 1
	entry.Term = r.state.Term
	r.log.append(entry)
}

// flushLeader advances the commit index, then sends appends, commit notices, read rounds and a due transfer.
func (r *Replica) flushLeader() {
	l := r.leadership
	if l.matchChanged {
		l.matchChanged = false
		r.advanceCommit()
	}
	r.streamEntries()
	for _, f := range l.followers {
		r.replicate(f)
		if f.sentCommit < min(r.commit, f.awaitedCommit) {
			r.sendCommitNotice(f)
		}
	}
	r.flushReads()
	if len(l.checks) > 0 {
		r.flushRedundancyChecks()
	}
	r.advanceTransfer()
}

// recordMatch notes that some voter has reached index, and reports whether that may advance the commit index.
func (r *Replica) recordMatch(index uint64) bool {
	l := r.leadership
	if index <= r.commit {
		return false
	}
	aheadCount := 0
	if r.log.durable > r.commit {
		aheadCount++
	}
	for _, f := range l.followers {
		if f.match > r.commit {
			aheadCount++
		}
	}
	l.matchChanged = l.matchChanged || aheadCount > l.voterCount/2
	return l.matchChanged
}

// recordOwnMatch is recordMatch for the leader's own log.
func (r *Replica) recordOwnMatch() bool {
	if !r.environment.HasUnsealedWrite() {
		r.leadership.sealing.sealedIndex = r.log.durable
	}
	return r.recordMatch(r.log.durable)
}

func (r *Replica) computeQuorumIndexes() quorumIndexes {
	l := r.leadership
	return computeQuorumIndexes(r.membership, func(voter wire.Member) (stored, sealed uint64) {
		if voter == r.getSelf() {
			return r.log.durable, l.sealing.sealedIndex
		}
		if f := l.findVoter(voter); f != nil {
			return f.match, f.sealedMatch
		}
		return 0, 0
	})
}

// advanceCommit moves the commit index to the last entry that a majority has sealed, or a fast quorum has stored.
func (r *Replica) advanceCommit() {
	l := r.leadership
	indexes := r.computeQuorumIndexes()
	if indexes.majority >= l.firstIndex {
		r.watchFastQuorum(&indexes)
	}
	index := indexes.committable
	// An entry of an earlier term can be on a majority and still be replaced, so it commits only through a later one.
	if index <= r.commit || index < l.firstIndex {
		return
	}
	r.raiseCommit(index)
	if l.committedMembership != r.membership && r.membership.Position.Index <= index {
		r.refreshFollowers()
	}
	r.leaveJointMembership()
}

// raiseCommit raises the commit index to index. The catalog stores it without waiting for its next entries, because a
// rebuild begins with what a replica can apply without a leader.
func (r *Replica) raiseCommit(index uint64) {
	if index > r.commit {
		r.commit = index
		r.commitDirty = r.commitDirty || r.group == wire.CatalogGroup
	}
}

// HasCommitNotices reports whether a follower has not been sent the commit index. Followers that wait for a forwarded
// proposal get it at once. The others get it with the next append, or from SendCommitNotices.
func (r *Replica) HasCommitNotices() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, r.needsCommitNotice)
}

// SendCommitNotices sends the commit index to every follower that has not been sent it.
func (r *Replica) SendCommitNotices() {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			if r.needsCommitNotice(f) {
				r.sendCommitNotice(f)
			}
		}
	}
}

func (r *Replica) needsCommitNotice(f *follower) bool {
	return f.sentCommit < r.commit && f.mode == modeReplicate
}

func (r *Replica) sendCommitNotice(f *follower) {
	f.sentCommit = r.commit
	SendTo(r, f.link, f.replica, wire.LaneData, wire.CommitNotice{
		Commit: r.commit, Starts: r.listTermStarts(f, r.state.Term),
	})
}
