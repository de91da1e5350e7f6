package loop

import (
	"math"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// database is the loop's knowledge of a state machine that stores its own state.
//
// An index alone does not identify a state: the database may be that of a deleted or recovered log, or half restored.
// So it counts only up to wire.HardState.DatabaseLimit, which is zero in every new log, and before every Restore.
type database struct {
	isLoaded bool
	// index is that of the last command that the database had at its load or restore, or invalidDatabaseIndex.
	index uint64
	// lineage is that of the database's label, or zero until it has one.
	lineage    uint64
	history    task.HistoryMatch
	isLabeling bool
	tag        databaseTag
	// stagedIDs lists the staged snapshots that the database is known to have, and has not committed.
	stagedIDs []uint64
	// unnamedIDs lists the staged snapshots that discardUnnamedSnapshots has yet to discard.
	unnamedIDs []uint64
	// replacedLineage is that of Config.ReplacedLineages, or zero.
	replacedLineage uint64
}

// invalidDatabaseIndex exceeds every limit.
const invalidDatabaseIndex = math.MaxUint64

func (l *Loop) handleDatabaseLoaded(work *task.LoadDatabase) {
	r := l.findRunning(work.Group)
	if r == nil || r.machine.database.isLoaded { // a rebuild has invalidated the database
		return
	}
	r.machine.database.isLoaded = true
	r.machine.database.index = work.AppliedIndex
	r.machine.database.lineage = work.Lineage
	r.machine.database.history = work.History
	r.machine.database.stagedIDs, r.machine.database.unnamedIDs = work.StagedIDs, work.UnnamedIDs
	l.logDiscardError(r.id, work.DiscardErr)
	r.machine.database.replacedLineage = l.config.ReplacedLineages[r.id]
	if work.AppliedIndex > work.LastIndex {
		// This database must not fit once the log has grown. The right one still does, if the operator finds it.
		r.raft.SetDatabaseLimit(min(r.raft.GetDatabaseLimit(), work.LastIndex))
	}
	r.checkLoadedTag(work)
	r.recordDatabaseLoss()
	l.markDirty(r)
}

// canResumeDatabase reports whether the database holds a state of this log that includes the stored snapshot's.
func (r *replica) canResumeDatabase() bool {
	return r.isDatabaseOfLog() && r.machine.database.index >= r.raft.GetSnapshot().GetCommandIndex()
}

func (r *replica) isDatabaseOfLog() bool {
	d := &r.machine.database
	limit := r.raft.GetDatabaseLimit()
	lineage := r.raft.GetMembership().Lineage
	// A recovery changes the lineage, and sets the limit up to which the earlier one has the same entries.
	isInherited := limit != wire.NoDatabaseLimit && wire.IsLaterLineage(lineage, d.lineage)
	if d.replacedLineage != 0 && wire.HaveSameOrigin(lineage, d.replacedLineage) && wire.IsLaterLineage(lineage, d.replacedLineage) {
		isInherited = isInherited && wire.HaveSameOrigin(lineage, d.lineage) // an earlier release's recovery keeps no origin
	}
	isOfLineage := d.lineage == 0 || d.lineage == lineage || isInherited
	return d.isLoaded && d.index <= limit && (d.index == 0 || isOfLineage && d.history != task.HistoryForeign)
}

// recordDatabaseLoss stores whether the database cannot continue the log, since a recovery cannot open it.
func (r *replica) recordDatabaseLoss() {
	r.raft.SetDatabaseLost(r.raft.GetSnapshot().IsCheckpoint && !r.canResumeDatabase() && !r.hasStagedState())
}

// labelDatabase asks for the label of a database that fits the log. The limit is lifted only once that is durable.
func (l *Loop) labelDatabase(r *replica) {
	d := &r.machine.database
	// A crash would lose a new history id, but not the label that has it. The id is written with the first hard states.
	isHistoryDurable := !l.config.HasNewHistory || r.raft.GetDurableID() != 0
	if !d.isLabeling && isHistoryDurable && r.raft.GetCommit() > 0 && r.needsLabel() && r.canResumeDatabase() {
		d.isLabeling = true
		l.dispatchItem(r, task.ApplyItem{Work: &task.LabelDatabase{Group: r.group, Lineage: r.raft.GetMembership().Lineage}})
	}
}

func (r *replica) needsLabel() bool {
	d := &r.machine.database
	return r.group.HasLabel && (d.lineage != r.raft.GetMembership().Lineage || d.history != task.HistoryOwn)
}

func (l *Loop) handleDatabaseLabeled(work *task.LabelDatabase) {
	if r := l.findRunning(work.Group); r != nil {
		r.machine.database.isLabeling = false
		r.machine.database.lineage = work.Lineage
		r.machine.database.history = task.HistoryOwn
		l.markDirty(r)
	}
}

// invalidateState keeps the state from being read or saved until a Restore has succeeded.
func (r *replica) invalidateState() {
	r.adoptBypassed()
	r.raft.StopBypass()
	r.closeStreams()
	r.applier.isRestoreRequired = true
	r.snapshots.isSaveObsolete = true
	r.machine.database.isLoaded = true
	r.machine.database.index = invalidDatabaseIndex
	r.machine.database.tag = databaseTag{}
	r.raft.SetDatabaseLimit(0)
}

// prepareDispatch returns the last index that the state machine may be given now.
func (r *replica) prepareDispatch() uint64 {
	if r.applier.dispatched == 0 && r.raft.IsRetained() && r.id != wire.CatalogGroup {
		return 0 // the same state machine gets the recovered log
	}
	if r.applier.hasDatabase {
		return r.prepareDatabase()
	}
	return r.raft.GetCommit()
}

// prepareDatabase lifts the limit of a database that fits the log. A database gets only what would be in the log after
// a power loss, and only under a durable limit.
func (r *replica) prepareDatabase() uint64 {
	if r.applier.dispatched == 0 && r.raft.GetCommit() > 0 {
		switch {
		case !r.machine.database.isLoaded:
			return 0
		case !r.canResumeDatabase():
			r.applier.isRestoreRequired = true
		case r.needsLabel():
			return 0
		default:
			r.raft.SetDatabaseLimit(wire.NoDatabaseLimit)
		}
	}
	if r.raft.GetDurableID() == 0 {
		return 0
	}
	return min(r.raft.GetCommit(), r.raft.GetDurableIndex())
}

// awaitsWrite reports whether committed entries wait for a write before the state machine may have them.
func (r *replica) awaitsWrite() bool {
	return r.applier.hasDatabase && r.applier.dispatched < r.raft.GetCommit()
}

func (l *Loop) maintainDatabase(r *replica) {
	l.tagDatabase(r)
	l.discardUnnamedSnapshots(r)
	if !r.raft.IsLeader() {
		return
	}
	if r.isDatabaseOfLog() {
		// The stored commit index lags. The group may need a follower to advance it, and that follower a snapshot,
		// which cannot be taken before the index of the database.
		r.raft.RestoreCommit(r.machine.database.index)
	}
	l.announceReplicatedIndex(r)
}

// OpenDatabaseView passes Work to the state machine of Group, or closes Refused if its database is not known to hold a
// state of this log.
type OpenDatabaseView struct {
	Group   *task.Group
	Work    *task.OpenDatabaseView
	Refused chan struct{}
}

func (event OpenDatabaseView) handle(l *Loop) {
	r := l.findRunning(event.Group)
	if r == nil || !r.isDatabaseOfLog() || r.raft.GetHardState().Diverged || r.applier.assertionErr != nil {
		close(event.Refused)
		return
	}
	r.adoptBypassed()
	l.dispatchItem(r, task.ApplyItem{Work: event.Work})
}
