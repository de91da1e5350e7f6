package loop

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxActiveSaves bounds the snapshots that a host takes at once. A save gives up its slot after half an election
// timeout, so that a large or blocked one does not hold up the other groups.
const maxActiveSaves = 2

// snapshots schedules one replica's snapshots and compaction.
type snapshots struct {
	isQueued, isSaving bool
	// isRequested and isDamaged make a snapshot due whatever the size of the log.
	isRequested, isDamaged bool
	retryAt                time.Duration
	// appendedBytes is raft.GetAppendedBytes at the time of the latest snapshot.
	appendedBytes uint64

	// compactIndex, if not zero, is compacted at compactAt.
	compactIndex uint64
	compactAt    time.Duration
	// servedAt is the last time that a peer fetched a chunk.
	servedAt time.Duration
}

// hasWork reports whether a compaction, a snapshot or a retry is outstanding at the time now.
func (s *snapshots) hasWork(now time.Duration) bool {
	return s.compactIndex != 0 || s.isRequested || s.isDamaged || now < s.retryAt
}

type saveScheduler struct {
	waiting fifo.Queue[*replica]
	active  []*task.SaveSnapshot
}

// maintainSnapshots compacts the log, and schedules a snapshot once the log has outgrown the last one.
func (l *Loop) maintainSnapshots(r *replica) {
	s := &r.snapshots
	e := &l.environment
	current := r.raft.GetSnapshot()
	if r.stored.hasSnapshot() {
		return
	}
	logBytes := r.raft.GetAppendedBytes() - s.appendedBytes
	isOverdue := logBytes > max(uint64(l.config.Limits.RetainedLogBytes), 8*current.Size)
	if s.compactIndex == 0 && current.Position.Index > r.raft.GetBase().Index {
		// Entries outlive every call that may wait for them, so a briefly lagging replica still learns its results.
		s.compactIndex = current.Position.Index
		s.compactAt = e.Now + 2*e.ElectionTimeout
	}
	isCompactionDue := s.compactIndex != 0 && (e.Now >= s.compactAt || l.disk.isScarce)
	if isCompactionDue && (isOverdue || r.raft.CanCompact(s.compactIndex)) {
		l.compact(r, s.compactIndex)
	}
	// A new snapshot would restart the transfer of a peer that is fetching the current one.
	isBeingFetched := s.servedAt != 0 && e.Now-s.servedAt < 3*e.ElectionTimeout
	hasGrown := logBytes >= l.getSnapshotLogBytes(r.id, current)
	isDue := hasGrown && s.compactIndex == 0 && (isOverdue || !isBeingFetched)
	if isDue || s.isRequested || s.isDamaged {
		l.scheduleSnapshot(r)
	}
}

func (l *Loop) compact(r *replica, index uint64) {
	r.snapshots.compactIndex = 0
	// A leader's commit index can lag a snapshot that it received as a follower.
	if index > r.raft.GetBase().Index && index <= r.raft.GetCommit() {
		r.raft.Compact(index)
		r.stored.hasNewBase = true
	}
}

func (l *Loop) scheduleSnapshot(r *replica) {
	if s := &r.snapshots; !s.isQueued && l.canSnapshot(r) {
		s.isQueued = true
		l.saves.waiting.Push(r)
	}
}

func (l *Loop) canSnapshot(r *replica) bool {
	s := &r.snapshots
	a := &r.applier
	index := r.raft.GetSnapshot().Position.Index
	hasStateToSave := a.dispatched > index || s.isDamaged && a.dispatched == index && index > 0
	return r.group != nil && !s.isSaving && !r.stored.hasSnapshot() && l.environment.Now >= s.retryAt &&
		a.haltErr == nil && !a.isRestoreRequired && hasStateToSave
}

func (l *Loop) startSaves() {
	scheduler := &l.saves
	e := &l.environment
	if scheduler.waiting.GetLength() == 0 {
		return
	}
	scheduler.active = slices.DeleteFunc(scheduler.active, func(work *task.SaveSnapshot) bool {
		return e.Now-work.StartedAt >= e.ElectionTimeout/2
	})
	for len(scheduler.active) < maxActiveSaves && scheduler.waiting.GetLength() > 0 {
		r := scheduler.waiting.GetItems()[0]
		scheduler.waiting.Drop(1)
		r.snapshots.isQueued = false
		if !l.canSnapshot(r) {
			continue
		}
		work := &task.SaveSnapshot{
			Group: r.group, Snapshot: r.raft.DescribeSnapshot(r.applier.dispatched),
			StartedAt: e.Now, AppendedBytes: r.raft.GetAppendedBytes(), RepairsDamage: r.snapshots.isDamaged,
		}
		work.Snapshot.File = e.DrawID()
		r.snapshots.isSaving = true
		r.snapshots.isRequested = false
		scheduler.active = append(scheduler.active, work)
		r.applier.isCapturing = true
		l.dispatchItem(r, task.ApplyItem{Capture: work})
	}
}

func (l *Loop) handleSnapshotSaved(work *task.SaveSnapshot) {
	l.saves.active = slices.DeleteFunc(l.saves.active, func(other *task.SaveSnapshot) bool { return other == work })
	r := l.findRunning(work.Group)
	if r != nil {
		r.snapshots.isSaving = false
		l.markDirty(r)
	}
	switch {
	case work.Err != nil:
		if r != nil {
			l.addLogRecord(LogRecord{
				Level: slog.LevelWarn, Message: "snapshot failed", Group: work.Group.ID, Err: work.Err,
			})
			r.snapshots.retryAt = l.environment.Now + l.environment.ElectionTimeout
			r.calls.FailSnapshotOperations(fmt.Errorf("snapshot at index %d: %w", work.Snapshot.Position.Index,
				work.Err))
		}
	case r == nil || !r.canStoreSnapshot(&work.Snapshot):
		l.removeSnapshotFile(work.Group.ID, work.Snapshot.File)
	default:
		l.stats.SnapshotsSaved.Add(1)
		r.snapshots.appendedBytes = work.AppendedBytes
		r.stored.pending = &storedSnapshot{
			snapshot: work.Snapshot, inline: work.Inline, repairsDamage: work.RepairsDamage,
		}
	}
}

// canStoreSnapshot reports whether snapshot may replace the stored one now.
func (r *replica) canStoreSnapshot(snapshot *wire.Snapshot) bool {
	// A replica that was empty at the start of a transfer may have joined another lineage since.
	isForeign := r.raft.GetLastIndex() > 0 && snapshot.Membership.Lineage != r.raft.GetMembership().Lineage
	return !isForeign && !r.stored.hasSnapshot() && snapshot.Position.Index >= r.raft.GetSnapshot().Position.Index
}

// isCurrentSnapshot reports whether snapshot is stored and is not being replaced.
func (r *replica) isCurrentSnapshot(snapshot *wire.Snapshot) bool {
	return !r.stored.hasSnapshot() && *snapshot == *r.raft.GetSnapshot()
}

// handleSnapshotStored makes a snapshot current once its record is durable.
func (l *Loop) handleSnapshotStored(r *replica, stored *storedSnapshot) {
	l.removeSnapshotFile(r.id, r.raft.GetSnapshot().File)
	r.raft.SetSnapshot(&stored.snapshot)
	r.applier.retryAt = 0
	if stored.repairsDamage {
		r.snapshots.isDamaged = false
		r.raft.SetRepairIndex(0)
		l.compact(r, stored.snapshot.Position.Index)
	}
}

// requestSnapshot makes a snapshot of group due, unless one is being saved or stored.
func (l *Loop) requestSnapshot(group wire.GroupID) {
	if r := l.replicas[group]; !r.snapshots.isSaving && !r.stored.hasSnapshot() {
		r.snapshots.isRequested = true
		l.scheduleSnapshot(r)
	}
}
