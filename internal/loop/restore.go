package loop

import (
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/divergence"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// startRestore continues r's state machine from the stored snapshot, or asks the leader for one that has the state.
func (l *Loop) startRestore(r *replica) {
	a := &r.applier
	snapshot := r.raft.GetSnapshot()
	a.isRestoreRequired = true
	r.closeStreams()
	r.group.HashConfirmation.Store(uint32(divergence.ConfirmationPending)) // before a read can see the new state
	switch keepsState := r.canResumeDatabase(); {
	case !keepsState && !snapshot.HasState() && !r.canCommitStaged():
		a.isWaiting = false
		r.raft.SetRepairIndex(max(snapshot.Position.Index, 1))
		l.handleApplyError(r, r.newMissingStateError(), 0)
		if r.raft.IsRemoved() { // no snapshot will come
			r.calls.AbortRequests(request.ErrRemoved)
		}
	case !keepsState && a.hasDatabase && r.machine.database.index != invalidDatabaseIndex:
		a.isWaiting = false // dispatchApply asks again once the limit is durable
		r.invalidateState()
		r.raft.MarkStateDirty()
		l.queueWrite(r)
	case !keepsState && l.isRestoreWaitingForSpace(r):
		a.isWaiting = false
		a.retryAt = l.environment.Now + l.environment.ElectionTimeout
	default:
		l.beginRestoreSpace(r)
		l.setReplayChunkSize(r, int(min(snapshot.Size, uint64(l.config.Limits.AppendBytes)))) // about the reader's buffer
		l.dispatchItem(r, task.ApplyItem{
			Work: &task.Restore{
				Group: r.group, Snapshot: *snapshot, KeepsState: keepsState, TermStart: r.raft.GetTermStart(snapshot.Position.Term),
			},
		})
	}
}

func (r *replica) newMissingStateError() error {
	const remedy = "; the replica waits for a snapshot from another one"
	index := r.machine.database.index
	switch commandIndex := r.raft.GetSnapshot().GetCommandIndex(); {
	case !r.applier.hasDatabase:
		return errors.New("the state is in a database, but the state machine is no PersistentStateMachine" + remedy)
	case r.machine.database.tag.isMissing:
		return fmt.Errorf("the database has applied index %d and no history tag, but this replica's own database has one%s; "+
			"keep the database, and restart with the replica's own", index, remedy)
	case r.machine.database.history == task.HistoryForeign:
		return fmt.Errorf("the database has applied index %d, and is from another copy of this cluster%s", index, remedy)
	case index < commandIndex && r.isDatabaseOfLog():
		return fmt.Errorf("the database has applied index %d, but had synced index %d%s", index, commandIndex, remedy)
	}
	return fmt.Errorf("the database has applied index %d, which is not from this log%s; "+
		"keep the database, which may be the only copy of its data; if the group is new, move the database elsewhere", index, remedy)
}

// finishRestore follows the success of work.
func (r *replica) finishRestore(work *task.Restore) {
	if r.applier.hasDatabase && !work.KeepsState {
		r.machine.database.index = work.Snapshot.GetCommandIndex()
		r.machine.database.lineage = work.Snapshot.Membership.Lineage
		r.machine.database.history = task.HistoryOwn
		r.forgetStaged(work.Snapshot.StagedID)
		r.raft.SetDatabaseLost(false)
		r.raft.SetDatabaseLimit(wire.NoDatabaseLimit)
	}
	if r.machine.detector != nil {
		r.restartHashChecks(work)
	}
	r.calls.HandleApplied(false, false) // a rebuild need not advance the applied index
}
