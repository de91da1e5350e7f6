package loop

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transfer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// snapshots schedules one replica's snapshots and compaction.
type snapshots struct {
	// lane is the one in which the replica waits, or nil.
	lane     *saveLane
	isSaving bool
	// isSaveObsolete says that the state of the save in progress is being replaced.
	isSaveObsolete bool
	// candidate is the replica's own snapshot while that waits for its confirmation, and saved while it is on its way to the log.
	candidate *snapshotCandidate
	saved     *storedSnapshot
	// savedCheckIndex and checkIndex are the task.SaveSnapshot.CheckIndex of saved and of the stored snapshot. checkIndex
	// is zero unless the state machine has taken or restored that snapshot in this run.
	savedCheckIndex, checkIndex uint64
	// confirmationTime is how long the last candidate has waited. It counts toward compactionDelay.
	confirmationTime time.Duration
	// hashedIndex is that of the last hash. Until checkDeferredUntil, a candidate requests no later one; see isCheckDeferred.
	hashedIndex        uint64
	checkDeferredUntil time.Duration
	// isHandingOver and handoverDeadline belong to handOverFromCopy.
	isHandingOver    bool
	handoverDeadline time.Duration
	// isRequested and isDamaged make a snapshot due whatever the size of the log.
	isRequested, isDamaged bool
	// retryAt delays the next save after a failed save or transfer, and fetchRetryAt the next transfer after a failed one.
	retryAt, fetchRetryAt time.Duration
	space                 snapshotSpace
	restoreSpace          restoreSpace
	// appendedBytes is raft.GetAppendedBytes at the index of the latest snapshot.
	appendedBytes uint64

	// storedAt is the time at which the latest snapshot became durable, and stateBytes the size of the latest full one.
	storedAt   time.Duration
	stateBytes uint64

	compaction compaction
	// servedAt is the last time that a peer fetched a chunk.
	servedAt        time.Duration
	catchUpFailures catchUpFailures
	// outgoing holds the views that other replicas fetch from this one, and holds their transfers from any source.
	outgoing []*transfer.Outgoing
	holds    []fetchHold
	attempts streamAttempts
	// stream describes the log, so it outlives a run of the replica and ends with the log's deletion.
	stream streamRetention
}

// hasWork reports whether a compaction, a snapshot or a retry is outstanding at the time now.
func (s *snapshots) hasWork(now time.Duration) bool {
	return s.compaction.dueIndex != 0 || s.candidate != nil || s.isRequested || s.isDamaged || now < s.retryAt || s.catchUpFailures.err != nil ||
		len(s.outgoing) > 0 || len(s.holds) > 0
}

// maintainSnapshots compacts the log, and schedules a snapshot once the log has outgrown the last one.
func (l *Loop) maintainSnapshots(r *replica) {
	s := &r.snapshots
	e := &l.environment
	current := r.raft.GetSnapshot()
	l.maintainStreams(r)
	l.expireFetchHolds(r)
	l.sampleRestoreSpace(r)
	if r.stored.hasSnapshot() {
		return
	}
	l.trackReaders(r)
	l.maintainCompaction(r)
	logBytes := uint64(r.countLogBytes())
	isDue := (logBytes >= l.getSnapshotLogBytes(r.id, current) || r.hasOutdatedProvenance()) && !l.isBackingOff(r)
	if r.applier.hasDatabase {
		// A checkpoint also frees the space of a full snapshot, or of a staged one that the database has not needed.
		isDue = (isDue || current.HasState() || current.StagedID != 0) && e.Now-s.storedAt >= minCheckpointInterval.ToDuration(e.ElectionTimeout)
	} else {
		isDue = isDue && s.compaction.dueIndex == 0
	}
	if isDue && (l.isLogOverdue(r) || !l.isSnapshotInUse(r)) || s.isRequested || s.isDamaged {
		l.scheduleSnapshot(r)
	}
}

// isSnapshotInUse reports whether a new snapshot would restart the transfer of the current one, or a checkpoint would
// take it from a follower or a backup that has yet to read it.
func (l *Loop) isSnapshotInUse(r *replica) bool {
	e := &l.environment
	isBeingFetched := r.snapshots.servedAt != 0 && e.Now-r.snapshots.servedAt < snapshotFetchTimeout.ToDuration(e.ElectionTimeout)
	isAwaited := r.applier.hasDatabase && (r.raft.IsSnapshotNeeded() || r.group.BackupCount.Load() > 0)
	return r.raft.GetSnapshot().HasState() && (isBeingFetched || isAwaited)
}

// shouldSaveCheckpoint reports whether r's next snapshot can leave the state in the state machine's database.
func (l *Loop) shouldSaveCheckpoint(r *replica) bool {
	return r.applier.hasDatabase && !r.snapshots.isRequested && !l.isSnapshotInUse(r)
}

func (l *Loop) canSnapshot(r *replica) bool {
	r.adoptBypassed()
	s := &r.snapshots
	a := &r.applier
	if r.group == nil || s.isSaving || s.candidate != nil || r.stored.hasSnapshot() || l.environment.Now < s.retryAt {
		return false
	}
	current := r.raft.GetSnapshot()
	index := current.Position.Index
	isReplaceable := index > 0 && (s.isDamaged || current.StagedID != 0 || current.IsCheckpoint != l.shouldSaveCheckpoint(r))
	hasStateToSave := a.dispatched > index || a.dispatched == index && isReplaceable
	return a.haltErr == nil && !a.isRestoreRequired && hasStateToSave && !r.isDatabaseAhead()
}

// isDatabaseAhead reports whether the sessions have yet to be replayed up to the state of the database.
func (r *replica) isDatabaseAhead() bool {
	return r.applier.hasDatabase && r.applier.dispatched < r.machine.database.index
}

func (l *Loop) handleSnapshotSaved(work *task.SaveSnapshot) {
	l.saves.removeSave(work)
	r := l.findRunning(work.Group)
	if r != nil {
		r.snapshots.isSaving = false
		l.recordSnapshotSpace(r, work)
		r.machine.unappliedLog.recordSaveResult(work.Err)
		l.markDirty(r)
	}
	switch {
	case r != nil && errors.Is(work.Err, task.ErrDatabaseBehind):
		r.snapshots.storedAt = l.environment.Now
		r.snapshots.isRequested = r.snapshots.isRequested || r.snapshots.isDamaged
	case work.Err != nil:
		if r != nil {
			l.addLogRecord(LogRecord{
				Level: slog.LevelWarn, Message: "snapshot failed", Group: work.Group.ID, Err: work.Err,
			})
			r.snapshots.retryAt = l.environment.Now + l.environment.ElectionTimeout
			if r.raft.IsLeader() && (r.snapshots.isDamaged || r.raft.IsSnapshotNeeded() && !l.isSnapshotInUse(r)) {
				l.recordCatchUpFailure(r, work.Err)
			}
			r.calls.FailSnapshotOperations(fmt.Errorf("snapshot at index %d: %w", work.Snapshot.Position.Index,
				work.Err))
		}
	case r == nil:
		l.removeSnapshotFile(work.Group.ID, work.Snapshot.File)
	default:
		r.snapshots.candidate = &snapshotCandidate{
			SaveSnapshot: work, savedAt: l.environment.Now,
			skipped: r.group.Feed.ListSkipped(work.Snapshot.Position.Index, r.group.RestoredIndex.Load()),
		}
		if l.resolveCandidate(r); r.snapshots.candidate != nil {
			l.requestHashCheck(r)
		}
	}
}

// canStoreSnapshot reports whether snapshot may replace the stored one now.
func (r *replica) canStoreSnapshot(snapshot *wire.Snapshot) bool {
	isForeign := r.raft.IsForeignSnapshot(snapshot)
	return !isForeign && !r.stored.hasSnapshot() && snapshot.Position.Index >= r.raft.GetSnapshot().Position.Index
}

// isCurrentSnapshot reports whether snapshot is stored and is not being replaced.
func (r *replica) isCurrentSnapshot(snapshot *wire.Snapshot) bool {
	return !r.stored.hasSnapshot() && *snapshot == *r.raft.GetSnapshot()
}

// handleSnapshotStored makes a snapshot current once its record is durable.
func (l *Loop) handleSnapshotStored(r *replica, stored *storedSnapshot) {
	l.discardSnapshot(r, r.raft.GetSnapshot())
	r.raft.SetSnapshot(&stored.snapshot)
	r.updateStreamOffers()
	r.applier.retryAt = 0
	s := &r.snapshots
	s.storedAt = l.environment.Now
	s.stream.skipped = stored.skipped
	if stored.snapshot.HasState() {
		s.stateBytes = stored.snapshot.Size
		s.isRequested = false // whoever needs a later one asks again
	}
	s.checkIndex = s.savedCheckIndex
	if stored != s.saved {
		s.checkIndex, s.confirmationTime, s.attempts = 0, 0, streamAttempts{}
		l.discardCandidate(r)
		r.handleSnapshotReceived(stored.snapshot.Position.Index)
	}
	s.saved = nil
	if stored.repairsDamage {
		// A rebuild replaces only the state. A reader that finds damage in the log reports it again.
		isLogIntact := r.machine.rebuild != nil && !s.isDamaged && !r.machine.unappliedLog.isRequested
		s.isDamaged = false
		r.raft.SetRepairIndex(0)
		if !isLogIntact || !r.raft.GetHardState().HasReaders {
			s.compaction.dueIndex = 0
			r.compactLog(stored.snapshot.Position.Index)
		}
	}
}

// ErrCommitUnknown ends a snapshot call that would have to wait for a leader.
var ErrCommitUnknown = errors.New("the database is ahead of the stored commit index, and the replica has no leader")

// ensureSnapshot reports whether group has a full snapshot at or after index. Otherwise it makes one due, unless one is
// being saved or stored.
func (l *Loop) ensureSnapshot(group wire.GroupID, index uint64) (isStored bool, err error) {
	r := l.replicas[group]
	current := r.raft.GetSnapshot()
	isBusy := r.snapshots.isSaving || r.stored.hasSnapshot()
	needsReplacement := current.IsCheckpoint || r.snapshots.isDamaged && current.Position.Index > 0
	switch {
	case isBusy && r.applier.hasDatabase: // a checkpoint may be about to replace current
	case current.Position.Index >= index && !needsReplacement:
		return true, nil
	case r.snapshots.candidate != nil:
		return false, l.resolveCandidateForCall(r)
	case needsReplacement && r.applier.err != nil:
		return false, r.applier.err
	case r.isDatabaseAhead() && (r.raft.IsLeaderOverdue() || r.raft.IsRemoved()):
		return false, ErrCommitUnknown
	case !isBusy:
		r.snapshots.isRequested = true
		l.scheduleSnapshot(r)
	}
	return false, nil
}
