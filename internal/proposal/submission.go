package proposal

import (
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Faults describes what keeps a replica from serving calls.
type Faults struct {
	// HaltErr is set once the state machine has halted, AssertionErr once the protocol has, and DiskErr while writes
	// fail or stall.
	HaltErr, AssertionErr, DiskErr error
	// IsStatePartial says that a restore has started and none has succeeded since, so the state must not be read.
	IsStatePartial bool
}

// Submit queues call, which has passed EnforceFence, for the next Flush, or ends it if faults rule it out.
func (t *Tracker) Submit(call *request.Request, faults *Faults) {
	if call.Kind == request.KindStepDown || call.Kind == request.KindTransfer || call.Kind == request.KindWaitChange ||
		call.Kind == request.KindCheckRedundancy {
		t.addOperation(call)
		return
	}
	isFenced := call.Fence != 0 // a call that has ended may already be reused
	switch {
	case faults.HaltErr != nil:
		call.Abort(faults.HaltErr)
	case faults.AssertionErr != nil && call.Kind != request.KindSnapshot:
		call.Abort(faults.AssertionErr)
	case call.Kind == request.KindWaitApplied, call.Kind == request.KindRead && call.Argument != 0:
		t.awaitIndex(readWaiter{request: call, index: call.Argument}, faults.IsStatePartial)
	case call.Kind == request.KindSnapshot:
		t.addOperation(call)
	case t.raft.IsRemoved():
		call.Abort(request.ErrRemoved)
	case call.Kind == request.KindRead:
		t.reads.unconfirmed.Push(unconfirmedRead{request: call})
	case t.isRefusedForSpace(call):
		call.Abort(request.ErrDiskFull)
	case faults.DiskErr != nil && !t.raft.CanForward() && !t.raft.IsLeader() && !t.raft.ShouldDelegate():
		call.Abort(faults.DiskErr)
	case call.EntryKind == wire.EntryMembership:
		if t.proposals.pending.GetLength() > 0 {
			t.dispatchProposals() // it overtakes only those for which the window has no room
		}
		t.proposals.urgent.Push(pendingProposal{request: call})
	default:
		t.proposals.addPending(call)
	}
	t.proposals.mayHaveFenced = t.proposals.mayHaveFenced || isFenced
}

// EnableRetries lets the next flush send rejected proposals, transfer requests, redundancy checks and lost read
// requests again.
func (t *Tracker) EnableRetries() {
	urgent := t.proposals.urgent.GetItems()
	for i := range urgent {
		urgent[i].rejectedTerm = 0
	}
	operations := t.operations.GetItems()
	for i := range operations {
		operations[i].requestedTerm = 0
	}
	t.detectLostReads()
	if t.proposals.attempts.GetLength() > 0 || t.proposals.hasPending() {
		t.raft.AwaitLeader()
	}
}

// AbortRequests ends every call with cause.
func (t *Tracker) AbortRequests(cause error) {
	abort := func(call *request.Request) bool {
		call.Abort(cause)
		return false
	}
	t.proposals.filterWaiting(abort)
	t.filterReadsAndOperations(abort)
	t.filterAttempts(abort)
	t.dropDelegatedEntries(t.proposals.delegatedEntries.GetLength())
	t.proposals.committed.Filter(func(committed *committedProposal) bool {
		t.proposals.releaseWindow(&committed.dispatch)
		committed.useRequest(func(call *request.Request) { call.Abort(cause) })
		return false
	})
}

// abortAfterRemoval ends the calls that need a leader. A forwarded proposal waits for its rejection until its
// deadline, because it would end as Unknown now.
func (t *Tracker) abortAfterRemoval() {
	abort := func(call *request.Request) bool {
		call.Abort(request.ErrRemoved)
		return false
	}
	t.proposals.filterWaiting(abort)
	t.reads.unconfirmed.Filter(func(item *unconfirmedRead) bool { return abort(item.request) })
	t.operations.Filter(func(o *operation) bool { return o.request.Kind != request.KindTransfer || abort(o.request) })
	t.reads.waiters.Filter(func(item *readWaiter) bool {
		return item.request.Kind != request.KindRead || item.index <= t.raft.GetCommit() || abort(item.request)
	})
}

// filterReadsAndOperations drops the calls, other than proposals, for which keep returns false.
func (t *Tracker) filterReadsAndOperations(keep func(*request.Request) bool) {
	t.reads.unconfirmed.Filter(func(item *unconfirmedRead) bool { return keep(item.request) })
	t.reads.waiters.Filter(func(item *readWaiter) bool { return keep(item.request) })
	t.operations.Filter(func(item *operation) bool { return keep(item.request) })
}

// CountRequests returns the number of calls that t holds.
func (t *Tracker) CountRequests() int {
	p := &t.proposals
	return p.countPending() + p.attempts.GetLength() + p.committed.GetLength() + p.delegatedEntries.GetLength() +
		t.reads.unconfirmed.GetLength() + t.reads.waiters.GetLength() + t.operations.GetLength()
}
