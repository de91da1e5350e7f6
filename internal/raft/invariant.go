package raft

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The assertions stay on in production. One that fails halts only its replica, because the process has other groups.
// Each reports whether it holds, and the caller must return at once if it does not.

const haltAdvice = "the cause is a disk that was rolled back undetected, or a defect in termraft; " +
	"this replica keeps its data and may have the only copy of committed entries, so save it with " +
	"backup --allow-stale (BackupOptions.AllowStale) before you delete it to let it rejoin; " +
	"if the other replicas elect no leader, recover the group from the hosts whose data you choose to keep"

// checkedState holds the values that last passed assertMonotonic.
type checkedState struct {
	term, commit, applied uint64
	vote                  wire.ReplicaID
}

// GetHaltError returns the failed assertion that has halted the replica, or nil. Until Stop, a halted replica neither
// leads, campaigns, votes nor acknowledges, and accepts no entry or snapshot.
func (r *Replica) GetHaltError() error { return r.haltErr }

func (r *Replica) haltWithCause(cause error) { r.halt(fmt.Errorf("%w; %s", cause, haltAdvice)) }

func (r *Replica) halt(err error) {
	if r.haltErr != nil {
		return
	}
	r.haltErr = err
	r.becomeFollower()
	r.following = following{}
	r.grant = grant{}
	r.timer = electionTimer{deadline: Never}
	r.offer = nil
	r.confirmedRead = ConfirmedRead{}
	// The stored commit index lags. After a restart, a leader could truncate the committed entries above it.
	r.commitDirty = r.commit > r.log.base.Index
}

// assertMonotonic checks that the term, the commit index and the applied index have not decreased, and that both
// indexes are within the log.
func (r *Replica) assertMonotonic() bool {
	var cause error
	switch checked := &r.checked; {
	case r.state.Term < checked.term:
		cause = fmt.Errorf("the term has decreased from %d to %d", checked.term, r.state.Term)
		// Storing the lower term would allow a second vote after a restart.
		r.state.Term = checked.term
		r.state.Vote = checked.vote
	case r.commit < checked.commit || r.commit > r.log.last:
		cause = fmt.Errorf("commit index %d is outside the range %d to %d", r.commit, checked.commit, r.log.last)
		r.commit = min(checked.commit, r.log.last)
	case r.applied < checked.applied || r.applied > r.log.last:
		cause = fmt.Errorf("applied index %d is outside the range %d to %d", r.applied, checked.applied, r.log.last)
	default:
		*checked = checkedState{term: r.state.Term, commit: r.commit, applied: r.applied, vote: r.state.Vote}
		return true
	}
	r.haltWithCause(cause)
	return false
}

// assertSoleLeader checks that the sender of a leader's message is the only known leader of the current term.
func (r *Replica) assertSoleLeader(from *Link, envelope *wire.Envelope) bool {
	f := &r.following
	if r.leadership == nil && (f.leaderID == 0 || f.leaderID == envelope.From || f.lineage != envelope.Lineage) {
		return true
	}
	r.haltWithCause(fmt.Errorf("host %d is a second leader of term %d", from.Host, envelope.Term))
	return false
}

// assertCompatible checks that the leader's log, which has an entry at position, can also have every entry that this
// replica has committed. Terms never decrease within a log, which gives a bound where no entry can be compared.
func (r *Replica) assertCompatible(position wire.Position) bool {
	index := min(max(position.Index, r.log.base.Index), r.commit)
	term := r.log.getTerm(index)
	if position.Term == term || position.Index < index && position.Term < term ||
		position.Index > index && position.Term > term {
		return true
	}
	r.haltWithCause(fmt.Errorf("committed entry %d of term %d conflicts with the leader's entry %d of term %d",
		index, term, position.Index, position.Term))
	return false
}

// assertNoConflict checks that the leader has not refused an acknowledgement. index is a Heartbeat.ConflictIndex.
func (r *Replica) assertNoConflict(index uint64) bool {
	if index != 0 {
		r.haltWithCause(fmt.Errorf("acknowledged entry %d is not in the log of leader host %d", index, r.GetLeader()))
	}
	return index == 0
}

// truncateLog drops the entries after last. It asserts that none of them is committed.
func (r *Replica) truncateLog(last uint64) bool {
	if last < r.commit {
		r.haltWithCause(fmt.Errorf("leader host %d would truncate the log from index %d, but the commit index is %d",
			r.GetLeader(), last+1, r.commit))
		return false
	}
	tailBytes := r.log.tailBytes
	r.log.truncate(last)
	r.log.appendedBytes -= uint64(tailBytes - r.log.tailBytes)
	r.dropTermStarts(last)
	r.refreshMembership()
	return true
}
