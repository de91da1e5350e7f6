package loop

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RebuildReplica replaces the state of a running replica with a snapshot from its leader. The log and the vote stay.
// Request ends after the Restore. If it ends before the snapshot has arrived, the replica continues as before.
type RebuildReplica struct {
	Group   *task.Group
	Request *request.Request
}

type rebuildStage uint8

const (
	rebuildFetching rebuildStage = iota
	rebuildStored
	rebuildRestoring
)

type rebuild struct {
	stage    rebuildStage
	index    uint64 // the least index of the snapshot
	requests []*request.Request
}

func (event RebuildReplica) handle(l *Loop) {
	r := l.findRunning(event.Group)
	isOtherVoter := func(voter wire.Member) bool { return voter.Host != l.environment.Host }
	switch {
	case r == nil:
		event.Request.Abort(request.ErrClosed)
	case r.raft.IsRemoved():
		event.Request.Abort(request.ErrRemoved)
	case !slices.ContainsFunc(r.raft.GetMembership().Voters, isOtherVoter):
		event.Request.Abort(fmt.Errorf("%w: group %d has no other voter", request.ErrInvalidChange, r.id))
	case r.machine.rebuild != nil:
		r.machine.rebuild.requests = append(r.machine.rebuild.requests, event.Request)
	default:
		r.machine.rebuild = &rebuild{index: max(r.raft.GetCommit(), 1), requests: []*request.Request{event.Request}}
		r.snapshots.isSaveObsolete = true
		if r.applier.haltErr == nil {
			r.applier.haltErr = newHaltError(request.ErrRebuilding)
			l.reportHalt(r, "replica halted for a rebuild", request.ErrRebuilding)
		}
		l.advanceRebuild(r)
	}
}

// getCallError returns the cause with which calls end for haltErr, which may be nil. A rebuild that has yet to restore
// its snapshot ends the halt, so calls do not get the permanent request.ErrHalted meanwhile.
func (r *replica) getCallError(haltErr error) error {
	if b := r.machine.rebuild; b != nil && b.stage != rebuildRestoring && r.applier.assertionErr == nil {
		return request.ErrRebuilding
	}
	return haltErr
}

// acceptsSnapshots also holds if the state machine has halted, because the group may need this replica's log. A log that
// conflicts with the leader's may be the only copy of committed entries, so it stays.
func (r *replica) acceptsSnapshots() bool { return r.raft.GetHaltError() == nil }

// handleSnapshotReceived is called when a snapshot at index from another replica has become durable.
func (r *replica) handleSnapshotReceived(index uint64) {
	if b := r.machine.rebuild; b != nil && b.stage == rebuildFetching && index >= b.index {
		b.stage = rebuildStored
	}
}

func (l *Loop) advanceRebuild(r *replica) {
	a := &r.applier
	b := r.machine.rebuild
	b.requests = slices.DeleteFunc(b.requests, (*request.Request).IsDone)
	l.markDirty(r)
	switch {
	case b.stage == rebuildFetching && len(b.requests) > 0 && a.assertionErr == nil:
		r.raft.SetRepairIndex(b.index)
	case b.stage == rebuildFetching:
		r.raft.SetRepairIndex(0)
		if errors.Is(a.haltErr, request.ErrRebuilding) {
			a.haltErr = nil
		}
		l.endRebuild(r, a.assertionErr)
	case b.stage == rebuildStored && !a.isWaiting:
		b.stage = rebuildRestoring
		r.invalidateState()
		r.raft.SetDiverged(false) // a restart now restores the received snapshot too
		a.haltErr = nil
		a.err = nil
		a.dispatched = min(r.raft.GetApplied(), r.raft.GetSnapshot().Position.Index-1)
	case b.stage == rebuildRestoring && cmp.Or(a.haltErr, a.err) != nil:
		l.endRebuild(r, cmp.Or(a.haltErr, a.err))
	case b.stage == rebuildRestoring && !a.isRestoreRequired && r.raft.IsStateDurable():
		l.endRebuild(r, nil) // before the sync, a restart would find Diverged and halt the replica again
	}
}

func (l *Loop) endRebuild(r *replica, err error) {
	l.updateFaults(r)
	l.publishView(r, true)
	for _, call := range r.machine.rebuild.requests {
		call.Complete(wire.Position{}, nil, err)
	}
	r.machine.rebuild = nil
}
