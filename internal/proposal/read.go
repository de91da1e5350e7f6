package proposal

import (
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// reads holds a replica's linearizable reads, and the other calls that wait for an index to be applied.
type reads struct {
	unconfirmed fifo.Queue[unconfirmedRead] // in order of arrival
	waiters     fifo.Queue[readWaiter]
	// term is the term of the last read request. Zero makes the next flush send one again.
	term uint64
	// sequenceAtHousekeeping is the last attempt sequence at the previous housekeeping. A request up to it that is
	// still unanswered is presumed lost.
	sequenceAtHousekeeping uint64
	// confirmedSequence is that of the latest request that was answered, and confirmedIndex its read index.
	confirmedSequence, confirmedIndex uint64
}

// unconfirmedRead waits for a read index. The answer to any request that was sent after the read arrived serves it.
type unconfirmedRead struct {
	request  *request.Request
	sequence uint64 // of the first such request, or zero
}

// readWaiter is a call that waits until index is applied. term is raft.ConfirmedRead.Term, or zero for a caller's index.
type readWaiter struct {
	request     *request.Request
	index, term uint64
}

// dispatchReads sends one request for all reads that have none, or whose request may have been lost.
func (t *Tracker) dispatchReads() {
	items := t.reads.unconfirmed.GetItems()
	if len(items) == 0 || t.raft.GetLeader() == 0 {
		return
	}
	if items[len(items)-1].sequence != 0 && t.reads.term == t.raft.GetTerm() {
		return // every read has a request in this term
	}
	isRepeated := items[0].sequence != 0 && t.reads.term != t.raft.GetTerm()
	id := t.newAttemptID()
	for i := len(items) - 1; i >= 0 && items[i].sequence == 0; i-- {
		items[i].sequence = id.Sequence
	}
	t.reads.term = t.raft.GetTerm()
	switch {
	case t.isAwaitingPin():
		t.raft.RequestReadAndPin(id) // its answer may replace that of the operation's own request
	case isRepeated:
		t.raft.RequestRead(id) // the leader may reach voters that this host cannot
	default:
		t.raft.QueryRead(id)
	}
}

// confirmReads makes the reads that the latest response serves wait for its index.
func (t *Tracker) confirmReads(isStatePartial bool) {
	response := t.raft.TakeConfirmedRead()
	if response.ID.Boot != t.host.Environment.Boot {
		return
	}
	if response.ID.Sequence > t.reads.confirmedSequence {
		t.reads.confirmedSequence, t.reads.confirmedIndex = response.ID.Sequence, response.Index
	}
	items := t.reads.unconfirmed.GetItems()
	count := 0
	for ; count < len(items) && items[count].sequence != 0 && items[count].sequence <= response.ID.Sequence; count++ {
		t.awaitIndex(readWaiter{request: items[count].request, index: response.Index, term: response.Term}, isStatePartial)
	}
	t.reads.unconfirmed.Drop(count)
}

func (t *Tracker) detectLostReads() {
	items := t.reads.unconfirmed.GetItems()
	if len(items) > 0 && items[0].sequence <= t.reads.sequenceAtHousekeeping {
		t.reads.term = 0
	}
	t.reads.sequenceAtHousekeeping = t.host.attemptCount
}

// awaitIndex completes the call of waiter once its index is applied.
func (t *Tracker) awaitIndex(waiter readWaiter, isStatePartial bool) {
	if isStatePartial || t.completeUnlessWaiting(&waiter) {
		t.reads.waiters.Push(waiter)
	}
}

// completeUnlessWaiting completes and releases the call if its index is applied. It reports whether the call is still
// waiting.
func (t *Tracker) completeUnlessWaiting(waiter *readWaiter) bool {
	if commit := t.raft.GetCommit(); waiter.term != 0 && waiter.index > commit && t.raft.GetCommitTerm() > waiter.term {
		waiter.index = commit // the later leader's log may end before the index
	}
	if waiter.index > t.raft.GetApplied() {
		return true
	}
	waiter.request.Complete(wire.Position{Index: waiter.index}, nil, nil)
	waiter.request.Release()
	return false
}
