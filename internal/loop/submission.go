package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// handleSubmission admits a call. Admission and step-down are both steps of the loop, so they cannot interleave.
func (l *Loop) handleSubmission(submission Submission) {
	r, call := l.findRunning(submission.Group), submission.Request
	switch {
	case r == nil:
		call.Abort(request.ErrClosed)
		return
	case call.Kind == request.KindStop:
		l.stopReplica(r)
		call.Complete(wire.Position{}, nil, nil)
		return
	case !r.enforceFence(call):
		return
	}
	l.markDirty(r)
	if !r.hasCalls {
		r.hasCalls, r.proposals.examined = true, r.raft.GetCommit() // flushes without calls have not updated it
	}
	if call.Kind == request.KindStepDown || call.Kind == request.KindTransfer || call.Kind == request.KindWaitChange ||
		call.Kind == request.KindCheckRedundancy {
		l.addOperation(r, call)
		return
	}
	switch {
	case r.applier.haltErr != nil:
		call.Abort(r.applier.haltErr)
	case r.applier.assertionErr != nil && call.Kind != request.KindSnapshot:
		call.Abort(r.applier.assertionErr)
	case call.Kind == request.KindWaitApplied:
		r.awaitIndex(call, call.Argument)
	case call.Kind == request.KindSnapshot:
		l.addOperation(r, call)
	case r.raft.IsRemoved():
		call.Abort(request.ErrRemoved)
	case call.Kind == request.KindRead:
		r.reads.unconfirmed.Push(unconfirmedRead{request: call})
	case l.lacksSpaceFor(r, call.EntryKind):
		call.Abort(request.ErrDiskFull)
	case l.disk.err != nil && !r.raft.CanForward() && !r.raft.IsLeader():
		call.Abort(l.disk.err)
	case call.Fence != 0 || call.EntryKind == wire.EntryMembership:
		if r.proposals.pending.GetLength() > 0 {
			l.dispatchProposals(r) // it overtakes only those for which the window has no room
		}
		r.proposals.urgent.Push(pendingProposal{request: call})
	default:
		r.proposals.pending.Push(pendingProposal{request: call})
	}
}

// enableRetries lets the next flush send rejected proposals, transfer requests, redundancy checks and lost read
// requests again.
func (l *Loop) enableRetries(r *replica) {
	for _, pending := range [...][]pendingProposal{r.proposals.urgent.GetItems(), r.proposals.pending.GetItems()} {
		for i := range pending {
			pending[i].rejectedTerm = 0
		}
	}
	operations := r.operations.GetItems()
	for i := range operations {
		operations[i].requestedTerm = 0
	}
	l.detectLostReads(r)
	if r.proposals.attempts.GetLength() > 0 || r.proposals.hasPending() {
		r.raft.AwaitLeader()
	}
}

func (l *Loop) abortRequests(r *replica, cause error) {
	abort := func(call *request.Request) bool {
		call.Abort(cause)
		return false
	}
	r.filterRequests(abort)
	l.filterAttempts(r, abort)
	r.proposals.committed.Filter(func(committed *committedProposal) bool {
		r.proposals.window.Release(int(committed.size))
		return abort(committed.request)
	})
}

// abortAfterRemoval ends the calls that need a leader. A forwarded proposal gets one tick for its rejection to arrive.
func (l *Loop) abortAfterRemoval(r *replica) {
	e, p := &l.environment, &r.proposals
	abort := func(call *request.Request) bool {
		call.Abort(request.ErrRemoved)
		return false
	}
	p.filterWaiting(abort)
	r.reads.unconfirmed.Filter(func(item *unconfirmedRead) bool { return abort(item.request) })
	l.filterAttempts(r, func(call *request.Request) bool {
		mayBeRejected := e.Now-call.StartedAt < e.GetHeartbeatInterval()
		return mayBeRejected || abort(call)
	})
}

// filterRequests drops the waiting calls for which keep returns false, except for the dispatched proposals.
func (r *replica) filterRequests(keep func(*request.Request) bool) {
	r.proposals.filterWaiting(keep)
	r.reads.unconfirmed.Filter(func(item *unconfirmedRead) bool { return keep(item.request) })
	r.reads.waiters.Filter(func(item *indexWaiter) bool { return keep(item.request) })
	r.operations.Filter(func(item *operation) bool { return keep(item.request) })
}

func (r *replica) countRequests() int {
	p := &r.proposals
	return p.urgent.GetLength() + p.pending.GetLength() + p.attempts.GetLength() + p.committed.GetLength() +
		r.reads.unconfirmed.GetLength() + r.reads.waiters.GetLength() + r.operations.GetLength()
}
