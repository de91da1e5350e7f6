package loop

import "github.com/lorimer-scheduling/termraft/internal/task"

// databaseTag is the loop's knowledge of a database's history tag. See journal/bugs/database-of-a-copy-resumed.md.
type databaseTag struct {
	// isMissing says that the database has no tag, although wire.HardState.DatabaseTagged is set.
	isMissing bool
	// isConfirmed says that the flag is set, and that the database stores its own tags.
	isConfirmed bool
	// checkedIndex is the applied index at the last task.TagDatabase.
	checkedIndex uint64
}

func (r *replica) checkLoadedTag(work *task.LoadDatabase) {
	if !r.isDatabaseOfLog() {
		return
	}
	d, wasTagged := &r.machine.database, r.raft.GetHardState().DatabaseTagged
	d.tag.isMissing = wasTagged && work.AppliedIndex != 0 && work.TaggedIndex == 0
	d.tag.isConfirmed = wasTagged && work.StoresTags
	if d.tag.isMissing || r.contradictsTag(work) {
		d.history = task.HistoryForeign
	}
}

// contradictsTag reports whether the database has applied entries of another copy of the cluster.
func (r *replica) contradictsTag(work *task.LoadDatabase) bool {
	return work.Tag.Position.Term != 0 && (r.raft.ContradictsState(work.Tag, work.TaggedIndex) ||
		work.LoggedStart.ID != 0 && work.LoggedStart != work.Tag || r.contradictsSnapshotTag(work))
}

// contradictsSnapshotTag decides for a tag whose term the replica has forgotten. Since the capture of the stored snapshot, the
// replica's own database has kept its tag, or has stored one of that snapshot's term or a later one.
func (r *replica) contradictsSnapshotTag(work *task.LoadDatabase) bool {
	snapshot, term := r.raft.GetSnapshot(), work.Tag.Position.Term
	isForgotten := term < snapshot.Position.Term && r.raft.GetTermStart(term).ID == 0
	return isForgotten && work.AppliedIndex >= snapshot.GetCommandIndex() && snapshot.DatabaseTagID != 0 && snapshot.DatabaseTagID != work.Tag.ID
}

// tagDatabase asks for a durable tag once the replay has reached the database's index, and again after further entries
// until the database has stored one of its own. Earlier releases can read neither the flag nor a label with a tag.
func (l *Loop) tagDatabase(r *replica) {
	d := &r.machine.database
	if d.tag.isConfirmed || !l.environment.IsProtocol6Finalized || !r.isDatabaseOfLog() {
		return
	}
	if index := r.group.AppliedIndex.Load(); index >= d.index && index > d.tag.checkedIndex {
		d.tag.checkedIndex = index
		r.adoptBypassed()
		l.dispatchItem(r, task.ApplyItem{Work: &task.TagDatabase{Group: r.group, InitialIndex: d.index}})
	}
}

func (l *Loop) handleDatabaseTagged(work *task.TagDatabase) {
	if r := l.findRunning(work.Group); r != nil {
		r.machine.database.tag.isConfirmed = work.IsTagged && work.StoresTags
		r.raft.SetDatabaseTagged(work.IsTagged)
		l.markDirty(r)
	}
}
