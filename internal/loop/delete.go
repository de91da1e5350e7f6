package loop

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// DeleteGroup drops the data of a group that is not running and leaves a tombstone. Request ends once that is durable.
type DeleteGroup struct {
	ID      wire.GroupID
	Request *request.Request
	// IsOnlyIfRemoved keeps a replica that does not know that it was removed, and ends Request with ErrNotRemoved.
	IsOnlyIfRemoved bool
}

// ErrNotRemoved says that a conditional DeleteGroup has kept the replica.
var ErrNotRemoved = errors.New("the replica is not removed")

func (event DeleteGroup) handle(l *Loop) {
	r := l.findReplica(event.ID)
	if event.IsOnlyIfRemoved && (r == nil || r.isTombstone() || !r.raft.IsRemoved() || r.isDestroyed()) {
		event.Request.Abort(ErrNotRemoved)
		return
	}
	if r == nil {
		event.Request.Abort(fmt.Errorf("group %d is not stored on this host", event.ID))
		return
	}
	l.deleteReplica(r, event.Request)
}

// DeleteRemovedGroup stops and deletes the run Group, if that still runs and is removed. Request ends once that is durable.
type DeleteRemovedGroup struct {
	Group   *task.Group
	Request *request.Request
}

func (event DeleteRemovedGroup) handle(l *Loop) {
	switch r := l.findRunning(event.Group); {
	case r == nil:
		event.Request.Abort(request.ErrClosed)
	case !r.raft.IsRemoved():
		event.Request.Abort(fmt.Errorf("host %d may still be a member", l.environment.Host))
	case r.isDestroyed():
		event.Request.Abort(errors.New("the group is destroyed, and the host deletes its replica once the catalog has recorded that"))
	default:
		l.stopReplica(r, true)
		state, isEmpty := r.raft.GetHardState(), r.raft.GetLastIndex() == 0
		l.deleteReplica(r, event.Request)
		if isEmpty { // it loses no entry, and may have enrolled its id for a successor of the group
			r.raft.RestoreID(&state)
		}
	}
}

// DiscardGroup stops and deletes a replica, if it exists and its log has Lineage. The agent has decided that from a
// summary that may be stale: the agent sees a removed replica and posts the event, a leader adds the host again and
// appends to its log, and only then does the loop take the event. So the event carries the conditions, which the loop
// checks against the current log.
type DiscardGroup struct {
	ID      wire.GroupID
	Lineage uint64
	// IsAbandoned restricts the event to a log of which no entry is known to be committed.
	IsAbandoned bool
	// IsUnused restricts it to a replica that is not running.
	IsUnused bool
	// RemovedAt, if set, restricts it to a replica that has not rejoined since that position, and has no leader.
	RemovedAt *wire.Position
	// KeptIDs lists the replica ids that survive the deletion, because they may belong to the group's successor.
	KeptIDs []wire.ReplicaID
}

func (event DiscardGroup) handle(l *Loop) {
	r := l.replicas[event.ID]
	if r == nil || r.isTombstone() || !event.appliesTo(r) {
		return
	}
	if r.group != nil {
		l.stopReplica(r, event.RemovedAt != nil || r.raft.IsRemoved()) // the replica may have missed its removal
	}
	state := r.raft.GetHardState()
	l.deleteReplica(r, &request.Request{})
	if slices.Contains(event.KeptIDs, state.Replica) {
		r.raft.RestoreID(&state)
	}
}

func (event *DiscardGroup) appliesTo(r *replica) bool {
	switch {
	case r.raft.GetMembership().Lineage != event.Lineage:
		return false
	case event.IsAbandoned && r.raft.GetCommit() > 0, event.IsUnused && r.group != nil:
		return false
	}
	return event.RemovedAt == nil || !r.raft.MayHaveRejoined(*event.RemovedAt) && r.raft.GetLeader() == 0
}

// isDestroyed reports whether the log ends the group. It may be the only evidence of that until the catalog has it.
func (r *replica) isDestroyed() bool { return r.raft.GetCommittedMembership().Destroyed }

// isTombstone reports whether nothing is left of r to stop or to delete.
func (r *replica) isTombstone() bool {
	return r.group == nil && r.raft.GetLastIndex() == 0 && r.raft.GetHardState().Tombstone
}

// deleteReplica deletes the stopped replica r, and records in the same write that the program has yet to be told.
func (l *Loop) deleteReplica(r *replica, call *request.Request) {
	l.deleteLog(r, call)
	r.raft.SetDeletionUnreported(r.id != wire.CatalogGroup)
}

// ConfirmDeletion says that the program has been told of the deletion of its replica of a group.
type ConfirmDeletion struct{ ID wire.GroupID }

func (event ConfirmDeletion) handle(l *Loop) {
	r := l.ensureReplica(event.ID)
	r.raft.SetDeletionUnreported(false)
	l.summarizeReplica(r) // a deletion later in this step would hide the change
	l.markDirty(r)
}

// admitRun reports whether the run of event may begin. A run that can report an earlier deletion ends at once, as if
// the deletion had followed its start: its state machine may hold the state of the deleted log.
func (l *Loop) admitRun(r *replica, event StartGroup) bool {
	if !r.raft.GetHardState().DeletionUnreported || !event.ReportsDeletion {
		r.raft.SetDeletionUnreported(false)
		return true
	}
	l.publishStop(r, event.Group, false)
	return false
}

// deleteLog turns r, whose protocol state is stopped, into a tombstone. call ends once that is durable.
func (l *Loop) deleteLog(r *replica, call *request.Request) {
	l.receiver.Abandon(r.id)
	r.closeStreams()
	s := &r.stored
	files := []uint64{r.raft.GetSnapshot().File}
	for _, stored := range []*storedSnapshot{s.pending, s.writing} {
		if stored != nil {
			files = append(files, stored.snapshot.File)
		}
	}
	s.pending = nil
	s.writing = nil
	s.hasNewBase = false
	s.isLogPostponed = false
	s.deletions = append(s.deletions, deletion{request: call, files: files})
	r.raft.Delete()
	r.snapshots = snapshots{lane: r.snapshots.lane}
	r.calls.HandleLogDeleted()
	l.markDirty(r)
}
