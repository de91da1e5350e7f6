package raft

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Raft identifies an entry by its index and term. An undetected rollback breaks that:
//
//  1. Hosts 1, 2 and 3 elect host 1 in term 2, and commit entry 5.
//  2. The disk of host 3 is rolled back to term 1.
//  3. Hosts 3, 4 and 5 elect host 4 in term 2, and commit a different entry 5.
//
// So the first entry of each term holds a random id, which a follower compares before it relies on a match. A replica
// learns the ids from the entries that it appends or replays, and from its leaders. It stores those
// that it would not replay with its snapshot.
//
// The starts also show a follower that the leader's snapshot lacks entries which it has committed. So a replica keeps
// those that a member may not have stored, and offers them with its snapshot.

// maxTermStarts bounds the latest starts in a message, and those that Replica.termStarts keeps after their compaction.
const maxTermStarts = 8

// maxUnreplicatedStarts replaces maxTermStarts for the starts after Replica.replicatedIndex.
const maxUnreplicatedStarts = 256

func (r *Replica) findTermStart(term uint64) (i int, isKnown bool) {
	return slices.BinarySearchFunc(r.termStarts, term, func(start wire.TermStart, term uint64) int {
		return cmp.Compare(start.Position.Term, term)
	})
}

// listTermStarts returns the starts for a message to f: those from firstTerm on until f has matched this leader's log,
// and then none. A restarted follower gets all of them again until it has replayed its log, because an earlier run may
// have acknowledged entries before its replay reached the ids. So does every follower after the leader's own replay has
// reached an id, until it has answered leadership.startsRound.
func (r *Replica) listTermStarts(f *follower, firstTerm uint64) []wire.TermStart {
	oldest := max(0, len(r.termStarts)-maxTermStarts)
	switch {
	case f.round < r.leadership.startsRound:
	case f.match < r.leadership.firstIndex:
		i, _ := r.findTermStart(firstTerm)
		return r.termStarts[max(i, oldest):]
	case f.canApply || f.link.Down:
		return nil
	}
	return r.termStarts[oldest:]
}

// listStartsToMatch returns the starts for a message with which f may match an entry of term, however old that is.
func (r *Replica) listStartsToMatch(f *follower, term uint64) []wire.TermStart {
	starts := r.listTermStarts(f, 0)
	if len(starts) > 0 && term < starts[0].Position.Term {
		if i, isKnown := r.findTermStart(term); isKnown {
			return slices.Concat(r.termStarts[i:i+1], starts)
		}
	}
	return starts
}

// findUnreplicatedStart returns the position in Replica.termStarts of the first start to keep for a member that may lack it.
func (r *Replica) findUnreplicatedStart() int {
	count := sort.Search(len(r.termStarts), func(i int) bool { return r.termStarts[i].Position.Index > r.replicatedIndex })
	return max(count, len(r.termStarts)-maxUnreplicatedStarts)
}

// listOfferedStarts returns the starts for an offer to f, whose log may end in any term that some member has not passed.
func (r *Replica) listOfferedStarts(f *follower) []wire.TermStart {
	starts := r.listStartsToMatch(f, r.snapshot.Position.Term)
	if len(starts) == 0 {
		return nil
	}
	first := r.findUnreplicatedStart()
	if i, _ := r.findTermStart(starts[0].Position.Term); first < i {
		return r.termStarts[first:]
	}
	return starts
}

// SetReplicatedIndex records that every member has stored the log up to index.
func (r *Replica) SetReplicatedIndex(index uint64) {
	r.replicatedIndex = index
	r.dropCompactedStarts()
}

// dropCompactedStarts keeps the latest starts, those that a member may lack, and that of the snapshot's last command.
func (r *Replica) dropCompactedStarts() {
	if len(r.termStarts) <= maxTermStarts {
		return
	}
	compactedCount, _ := r.findTermStart(r.log.base.Term)
	droppedCount := min(compactedCount, len(r.termStarts)-maxTermStarts, r.findUnreplicatedStart())
	if kept, isKnown := r.findCommandStart(&r.snapshot); isKnown && kept < droppedCount {
		droppedCount--
		r.termStarts[droppedCount] = r.termStarts[kept]
	}
	r.termStarts = slices.Delete(r.termStarts, 0, droppedCount)
}

// ListSnapshotStarts returns the starts to store with snapshot. The result is valid until the next call on the replica.
func (r *Replica) ListSnapshotStarts(snapshot *wire.Snapshot) []wire.TermStart {
	first, _ := r.findTermStart(min(r.log.base.Term, snapshot.Position.Term))
	first = min(first, r.findUnreplicatedStart())
	if i, isKnown := r.findCommandStart(snapshot); isKnown {
		first = min(first, i)
	}
	end, isKnown := r.findTermStart(snapshot.Position.Term)
	if isKnown {
		end++
	}
	return r.termStarts[first:end]
}

// dropTermStarts forgets the terms that start after index last.
func (r *Replica) dropTermStarts(last uint64) {
	r.termStarts = slices.DeleteFunc(r.termStarts, func(s wire.TermStart) bool { return s.Position.Index > last })
}

// assertTermStarts compares the starts in a leader's message with this replica's log.
func (r *Replica) assertTermStarts(starts []wire.TermStart) bool {
	for _, start := range starts {
		if !r.assertCompatible(start.Position) || !r.recordTermStart(start) {
			return false
		}
	}
	return true
}

// checkOutdatedHeartbeat compares the committed starts of a leader of an earlier term, if this replica has no leader.
// Otherwise the side of a conflict that lacks a majority would depose that leader, and could halt the side that serves.
func (r *Replica) checkOutdatedHeartbeat(m wire.Heartbeat) {
	if r.GetLeader() == 0 {
		isUncommitted := func(start wire.TermStart) bool { return start.Position.Index > m.Commit }
		r.assertTermStarts(slices.DeleteFunc(m.Starts, isUncommitted))
	}
}

// recordTermStart remembers start if the log has entries of its term. It asserts that they are of the same leader.
func (r *Replica) recordTermStart(start wire.TermStart) bool {
	l := &r.log
	position := start.Position
	latest := l.findPossibleMatch(wire.Position{Index: l.last, Term: position.Term})
	if position.Term == 0 || latest.Term != position.Term {
		return true
	}
	isFirst := position.Term == l.base.Term
	if position.Index > l.base.Index {
		isFirst = l.contains(position) && l.getTerm(position.Index-1) < position.Term
	}
	i, isKnown := r.findTermStart(position.Term)
	if !isFirst || isKnown && r.termStarts[i] != start {
		r.haltWithCause(fmt.Errorf("term %d has had two leaders, and this replica's entries conflict with the leader's",
			position.Term))
		return false
	}
	if !isKnown {
		r.termStarts = slices.Insert(r.termStarts, i, start)
		r.dropCompactedStarts()
	}
	return true
}

// ObserveEntries learns the term ids in entries of this replica's log, which the loop has read from disk. It reports
// false if one differs from what a leader has said, which halts the replica.
func (r *Replica) ObserveEntries(entries []wire.Entry) bool {
	hasNewStart := false
	for i := range entries {
		if start, isStart := entries[i].GetTermStart(); isStart {
			_, isKnown := r.findTermStart(start.Position.Term)
			hasNewStart = hasNewStart || !isKnown
			if !r.recordTermStart(start) {
				return false
			}
		}
	}
	// A leader that was elected before its replay has let the followers match without these ids.
	if l := r.leadership; l != nil && hasNewStart {
		l.startsRound = l.reads.round + 1
		r.startRound()
	}
	return true
}

func (r *Replica) observeNoop(entry *wire.Entry) bool {
	start, isStart := entry.GetTermStart()
	return !isStart || r.recordTermStart(start)
}

// adoptOfferedStart learns the starts of the terms of snapshot, which has replaced the log, from the leader's offer.
func (r *Replica) adoptOfferedStart(snapshot *wire.Snapshot) {
	r.dropTermStarts(r.commit)
	if offer := r.following.offer; offer != nil && offer.Snapshot.Membership.Lineage == snapshot.Membership.Lineage {
		for _, start := range offer.Starts {
			r.adoptStart(start)
		}
	}
}

// adoptStart is recordTermStart, and also remembers the start of a term that ends within the snapshot.
func (r *Replica) adoptStart(start wire.TermStart) {
	if start.Position.Term >= r.log.base.Term {
		r.recordTermStart(start)
	} else if i, isKnown := r.findTermStart(start.Position.Term); !isKnown {
		r.termStarts = slices.Insert(r.termStarts, i, start)
	}
}
