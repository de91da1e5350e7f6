package proposal

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// operation is a step-down, a transfer, the wait for a membership change, a redundancy check or an explicit snapshot
// that has not finished.
type operation struct {
	request *request.Request
	// index is the least index of the snapshot, or the read index by which the target of a transfer must be a voter.
	index uint64
	// lastSequence is that of the last attempt before the call. Only a later redundancy check or read answers it.
	lastSequence uint64
	// requestedTerm is the term whose leader was last asked for the transfer or the check. Housekeeping clears it.
	requestedTerm uint64
	// isTargetUnknown says that a transfer has not begun, because its target is no voter of this replica's membership.
	isTargetUnknown bool
	// isDeferred says that a transfer has not begun, because its target has been ineligible since the call.
	isDeferred bool
	// hasSeenOtherLeader says that a transfer has asked a leader other than its target, whose handover pins the target.
	hasSeenOtherLeader bool
	// Every read request of pinTerm from pinSequence on asks the leader to pin itself.
	pinTerm, pinSequence uint64
}

func (t *Tracker) addOperation(call *request.Request) {
	voters := t.raft.GetMembership().Voters
	isOtherVoter := func(voter wire.Member) bool { return voter.Host != t.host.Environment.Host }
	switch {
	case call.Kind == request.KindStepDown && !slices.ContainsFunc(voters, isOtherVoter):
		call.Abort(fmt.Errorf("%w: group %d has no other voter", request.ErrInvalidChange, t.id))
	case call.Kind == request.KindTransfer && t.raft.IsRemoved():
		call.Abort(request.ErrRemoved)
	case call.Kind == request.KindTransfer && !t.mayBeVoter(wire.HostID(call.Argument)):
		t.operations.Push(operation{request: call, isTargetUnknown: true, isDeferred: true, lastSequence: t.host.attemptCount})
	case call.Kind == request.KindTransfer && t.raft.IsIneligibleSuccessor(wire.HostID(call.Argument)):
		t.supersedeTransfers(call)
		t.operations.Push(operation{request: call, isDeferred: true})
	case call.Kind == request.KindSnapshot || call.BeginAttempt(t.host.Environment.Now):
		t.supersedeTransfers(call)
		index := min(t.group.AppliedIndex.Load(), cmp.Or(call.Argument, math.MaxUint64))
		t.operations.Push(operation{request: call, index: index, lastSequence: t.host.attemptCount})
	}
}

func (t *Tracker) mayBeVoter(host wire.HostID) bool {
	voters := t.raft.GetMembership().Voters
	return len(voters) == 0 || slices.ContainsFunc(voters, func(voter wire.Member) bool { return voter.Host == host })
}

// checkUnknownTarget refuses the transfer o only if its target is no voter after a read barrier, because the replica may lag.
func (t *Tracker) checkUnknownTarget(o *operation) {
	call := o.request
	if o.index == 0 && t.reads.confirmedSequence > o.lastSequence {
		o.index = t.reads.confirmedIndex
	}
	switch term := t.raft.GetTerm(); {
	case t.mayBeVoter(wire.HostID(call.Argument)):
		o.isTargetUnknown, o.requestedTerm = false, 0
		t.supersedeTransfers(call)
	case o.index != 0 && t.raft.GetCommit() >= o.index:
		call.Abort(fmt.Errorf("%w: host %d is not a voter of group %d", request.ErrInvalidChange, call.Argument, t.id))
	case o.index != 0 || t.raft.GetLeader() == 0 || o.requestedTerm == term:
	case t.isAwaitingPin():
		o.requestedTerm = term
		t.raft.RequestReadAndPin(t.newAttemptID()) // its answer may replace that of the other operation's request
	default:
		o.requestedTerm = term
		t.raft.RequestRead(t.newAttemptID())
	}
}

// supersedeTransfers ends the earlier transfers to another host than that of call, whose retries would undo it.
func (t *Tracker) supersedeTransfers(call *request.Request) {
	for _, earlier := range t.operations.GetItems() {
		if earlier.request == call {
			return
		}
		if call.Kind == request.KindTransfer && earlier.request.Kind == call.Kind &&
			earlier.request.Argument != call.Argument {
			earlier.request.Abort(fmt.Errorf("a later call transfers the leadership to host %d", call.Argument))
		}
	}
}

func (t *Tracker) advanceOperations() {
	if operations := t.operations.GetItems(); len(operations) > 0 {
		for i := range operations {
			if o := &operations[i]; o.isTargetUnknown && !o.request.IsDone() {
				t.checkUnknownTarget(o)
			}
		}
		t.operations.Filter(func(o *operation) bool { return !o.request.IsDone() && t.advanceOperation(o) })
	}
}

// advanceOperation reports whether o has yet to finish.
func (t *Tracker) advanceOperation(o *operation) bool {
	call := o.request
	term := t.raft.GetTerm()
	leader := t.raft.GetLeader()
	var position wire.Position
	switch call.Kind {
	case request.KindStepDown:
		if t.raft.GetLeaderTerm() == call.Fence {
			t.raft.StepDown()
		}
		if term == call.Fence || leader == 0 {
			return true
		}
	case request.KindTransfer:
		if o.isTargetUnknown || o.isDeferred && !t.beginDeferredTransfer(o) {
			return !call.IsDone()
		}
		if t.advanceTransfer(o) {
			return true
		}
	case request.KindCheckRedundancy:
		if passed := t.raft.GetConfirmedRedundancy(); passed.Boot != t.host.Environment.Boot || passed.Sequence <= o.lastSequence {
			if leader != 0 && o.requestedTerm != term {
				o.requestedTerm = term
				t.raft.RequestRedundancyCheck(t.newAttemptID())
			}
			return true
		}
	case request.KindWaitChange:
		if !t.raft.HasFinishedChange(call.Argument) {
			// The call has used part of its time as a proposal, and may have just missed a housekeeping.
			if call.StartedAt <= t.getExpiryCutoff() {
				call.Abort(request.ErrTimeout)
			}
			return !call.IsDone()
		}
	default:
		isStored, err := t.host.EnsureSnapshot(t.id, o.index)
		if err != nil {
			call.Abort(err)
		}
		if !isStored {
			return err == nil
		}
		position = t.raft.GetSnapshot().Position
	}
	// Publish first, so that the caller finds the new leader or membership in the status.
	t.host.PublishView(t.id)
	call.Complete(position, nil, nil)
	return false
}

// beginDeferredTransfer reports whether o has begun. It waits for a while, because the target's drain may just have ended.
func (t *Tracker) beginDeferredTransfer(o *operation) bool {
	call, e := o.request, t.host.Environment
	if !t.raft.IsIneligibleSuccessor(wire.HostID(call.Argument)) {
		o.isDeferred = !call.BeginAttempt(e.Now)
	} else if e.Now-call.StartedAt >= e.ElectionTimeout/2 {
		call.Abort(fmt.Errorf("%w: host %d takes no leadership, because it is draining, or its disk is full or fails",
			request.ErrInvalidChange, call.Argument))
	}
	return !o.isDeferred
}

// advanceTransfer reports whether o has yet to finish. If the target leads already, only the answer to a read shows that
// it has not been deposed, and has received the request.
func (t *Tracker) advanceTransfer(o *operation) bool {
	target, leader, term := wire.HostID(o.request.Argument), t.raft.GetLeader(), t.raft.GetTerm()
	if leader == 0 {
		return true
	}
	if fence := o.request.Fence; fence != 0 && fence != t.raft.GetLeaderTerm() {
		// A fenced transfer asks no later leader. Only the first outcome of a request counts.
		if leader != target {
			o.request.Abort(request.ErrTermEnded)
		}
		return false
	}
	o.hasSeenOtherLeader = o.hasSeenOtherLeader || leader != target
	isDue := o.requestedTerm != term
	o.requestedTerm = term
	if o.hasSeenOtherLeader {
		if isDue {
			t.raft.RequestTransfer(target)
		}
		return leader != target || t.raft.IsPinDelayed()
	}
	if isDue {
		id := t.newAttemptID()
		if o.pinTerm != term {
			o.pinTerm, o.pinSequence = term, id.Sequence
		}
		t.raft.RequestReadAndPin(id)
	}
	return t.reads.confirmedSequence < o.pinSequence
}

func (t *Tracker) isAwaitingPin() bool {
	return slices.ContainsFunc(t.operations.GetItems(), func(o operation) bool { return o.pinTerm == t.raft.GetTerm() })
}

// FailSnapshotOperations ends the explicit snapshot calls with cause.
func (t *Tracker) FailSnapshotOperations(cause error) {
	for _, o := range t.operations.GetItems() {
		if o.request.Kind == request.KindSnapshot {
			o.request.Abort(cause)
		}
	}
}
