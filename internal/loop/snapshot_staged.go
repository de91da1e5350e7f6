package loop

import (
	"log/slog"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A staged snapshot takes the place of a received snapshot's file. It is durable before the log names it, in a checkpoint,
// and the database commits it only afterwards. So a crash at any step leaves either the old state or the new one.

// listStagedIDs returns the staged snapshots that the log names, or is about to.
func (r *replica) listStagedIDs() (ids []uint64) {
	ids = append(ids, r.raft.GetSnapshot().StagedID)
	for _, stored := range []*storedSnapshot{r.stored.pending, r.stored.writing} {
		if stored != nil {
			ids = append(ids, stored.snapshot.StagedID)
		}
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}

// hasStagedState reports whether the database has the state of the stored checkpoint beside its own.
func (r *replica) hasStagedState() bool {
	return slices.Contains(r.machine.database.stagedIDs, r.raft.GetSnapshot().StagedID)
}

// canCommitStaged also holds if a crash may have followed the commit: the limit is zero from before that until the first
// later entry. In any other case a restore would needlessly invalidate a database that the operator may yet put back.
func (r *replica) canCommitStaged() bool {
	return r.hasStagedState() || r.group.Stager != nil && r.raft.GetSnapshot().StagedID != 0 && r.raft.GetDatabaseLimit() == 0
}

func (r *replica) forgetStaged(id uint64) {
	d := &r.machine.database
	d.stagedIDs = slices.DeleteFunc(d.stagedIDs, func(other uint64) bool { return other == id })
}

// discardSnapshot frees the payload of a snapshot of r that the log does not name.
func (l *Loop) discardSnapshot(r *replica, snapshot *wire.Snapshot) {
	l.removeSnapshotFile(r.id, snapshot.File)
	if snapshot.StagedID != 0 && r.group != nil && r.group.Stager != nil {
		r.forgetStaged(snapshot.StagedID)
		l.startTask(&task.DiscardStaged{Group: r.group, ID: snapshot.StagedID})
	}
}

// discardUnnamedSnapshots waits until a replica that has started without a term knows a leader. Before that, its data
// directory may only be unmounted, with a log that names one of those snapshots.
func (l *Loop) discardUnnamedSnapshots(r *replica) {
	if d := &r.machine.database; len(d.unnamedIDs) > 0 && r.raft.GetLeader() != 0 {
		for _, id := range d.unnamedIDs {
			l.startTask(&task.DiscardStaged{Group: r.group, ID: id})
		}
		d.unnamedIDs = nil
	}
}

func (l *Loop) logDiscardError(group wire.GroupID, err error) {
	if err != nil {
		l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "staged snapshot was not removed", Group: group, Err: err})
	}
}
