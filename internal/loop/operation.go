package loop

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
	// index is the least index of the snapshot.
	index uint64
	// lastSequence is that of the last attempt before the call. Only a later redundancy check answers it.
	lastSequence uint64
	// requestedTerm is the term whose leader was last asked for the transfer or the check. Housekeeping clears it.
	requestedTerm uint64
}

func (l *Loop) addOperation(r *replica, call *request.Request) {
	voters := r.raft.GetMembership().Voters
	isTarget := func(voter wire.Member) bool { return voter.Host == wire.HostID(call.Argument) }
	isOtherVoter := func(voter wire.Member) bool { return voter.Host != l.config.Host }
	switch {
	case call.Kind == request.KindStepDown && !slices.ContainsFunc(voters, isOtherVoter):
		call.Abort(fmt.Errorf("%w: group %d has no other voter", request.ErrInvalidChange, r.id))
	case call.Kind == request.KindTransfer && len(voters) > 0 && !slices.ContainsFunc(voters, isTarget):
		call.Abort(fmt.Errorf("%w: host %d is not a voter of group %d", request.ErrInvalidChange, call.Argument, r.id))
	case call.Kind == request.KindSnapshot || call.BeginAttempt():
		r.supersedeTransfers(call)
		index := min(r.group.AppliedIndex.Load(), cmp.Or(call.Argument, math.MaxUint64))
		r.operations.Push(operation{request: call, index: index, lastSequence: l.attemptCount})
	}
}

// supersedeTransfers ends the earlier transfers to another host than that of call, whose retries would undo it.
func (r *replica) supersedeTransfers(call *request.Request) {
	for _, earlier := range r.operations.GetItems() {
		if call.Kind == request.KindTransfer && earlier.request.Kind == call.Kind && earlier.request.Argument != call.Argument {
			earlier.request.Abort(fmt.Errorf("a later call transfers the leadership to host %d", call.Argument))
		}
	}
}

func (l *Loop) advanceOperations(r *replica) {
	if r.operations.GetLength() > 0 {
		r.operations.Filter(func(o *operation) bool { return !o.request.IsDone() && l.advanceOperation(r, o) })
	}
}

// advanceOperation reports whether o has yet to finish.
func (l *Loop) advanceOperation(r *replica, o *operation) bool {
	call, term, leader := o.request, r.raft.GetTerm(), r.raft.GetLeader()
	var position wire.Position
	switch call.Kind {
	case request.KindStepDown:
		if r.getLeaderTerm() == call.Fence {
			r.raft.StepDown()
		}
		if term == call.Fence || leader == 0 {
			return true
		}
	case request.KindTransfer:
		target := wire.HostID(call.Argument)
		if leader != 0 && o.requestedTerm != term {
			o.requestedTerm = term
			r.raft.RequestTransfer(target)
		}
		if leader != target {
			return true
		}
	case request.KindCheckRedundancy:
		if passed := r.raft.GetConfirmedRedundancy(); passed.Boot != l.boot || passed.Sequence <= o.lastSequence {
			if leader != 0 && o.requestedTerm != term {
				o.requestedTerm = term
				r.raft.RequestRedundancyCheck(l.newAttemptID())
			}
			return true
		}
	case request.KindWaitChange:
		if !r.raft.HasFinishedChange(call.Argument) {
			// The call has used part of its time as a proposal, and may have just missed a housekeeping.
			if call.StartedAt <= l.getExpiryCutoff() {
				call.Abort(request.ErrTimeout)
			}
			return !call.IsDone()
		}
	default:
		position = r.raft.GetSnapshot().Position
		if position.Index < o.index {
			if s := &r.snapshots; !s.isSaving && !r.stored.hasSnapshot() {
				s.isRequested = true
				l.scheduleSnapshot(r)
			}
			return true
		}
	}
	// Publish first, so that the caller finds the new leader or membership in the status.
	l.publishView(r, false)
	call.Complete(position, nil, nil)
	return false
}

// failSnapshotOperations ends the explicit snapshot calls with cause.
func (r *replica) failSnapshotOperations(cause error) {
	for _, o := range r.operations.GetItems() {
		if o.request.Kind == request.KindSnapshot {
			o.request.Abort(cause)
		}
	}
}
