package loop

import (
	"errors"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// blockedApplyTimeout is how long a state machine may stay at one entry, or its view at one write, before its log is
// compacted without it.
const blockedApplyTimeout = 10 * timing.ET

// unappliedLog bounds the log of a follower whose state machine has halted, cannot be restored or saved, or is blocked.
// Such a replica takes no snapshot, so it stores its leader's instead. The state machine and its database stay as they are.
type unappliedLog struct {
	// appliedIndex has been the applied index, with later entries waiting, since appliedSince.
	appliedIndex uint64
	appliedSince time.Duration
	// writeCount has been Group.SnapshotWriteCount, with a save in progress, since writeCountSince.
	writeCount      uint32
	writeCountSince time.Duration
	// hasSaveFailed says that the last save failed, and not for lack of space, which snapshotSpace handles.
	hasSaveFailed bool
	// isRequested says that the replica's repair index is only there to shorten the log.
	isRequested bool
}

func (u *unappliedLog) recordSaveResult(err error) {
	u.hasSaveFailed = err != nil && !reserve.IsVolumeFull(err) && !errors.Is(err, task.ErrDatabaseBehind)
}

func (l *Loop) boundUnappliedLog(r *replica) {
	u := &r.machine.unappliedLog
	if applied := r.raft.GetApplied(); applied != u.appliedIndex || applied >= r.raft.GetCommit() || u.appliedSince == 0 {
		u.appliedIndex, u.appliedSince = applied, l.getRunningTime()
	}
	if count := r.group.SnapshotWriteCount.Load(); count != u.writeCount || !r.snapshots.isSaving || u.writeCountSince == 0 {
		u.writeCount, u.writeCountSince = count, l.getRunningTime()
	}
	switch isDue, isOptional := l.needsLeaderSnapshot(r); {
	case isOptional && isDue && (!r.raft.NeedsRepair() || r.raft.IsRepairOptional()):
		u.isRequested = true
		r.raft.RequestSnapshot(r.raft.GetCommit())
	case isDue && (!r.raft.NeedsRepair() || r.raft.IsRepairOptional()):
		u.isRequested = true
		r.raft.SetRepairIndex(r.raft.GetCommit())
	case !isDue && u.isRequested:
		u.isRequested = false
		r.raft.SetRepairIndex(0) // a repair or a rebuild repeats its own request
	}
}

// needsLeaderSnapshot also reports whether the replica can go on serving while it waits for one.
func (l *Loop) needsLeaderSnapshot(r *replica) (isDue, isOptional bool) {
	a, e, u := &r.applier, &l.environment, &r.machine.unappliedLog
	blockedCutoff := l.getRunningTime() - blockedApplyTimeout.ToDuration(e.ElectionTimeout)
	isBlocked := u.appliedSince <= blockedCutoff
	// A slow Restore would never catch up if each one were followed by another.
	isStalled := a.haltErr != nil || a.err != nil || isBlocked && (!a.isRestoreRequired || e.Space.IsScarce)
	// A replica that only cannot save asks while a state that has grown by as much as the log still fits. Before protocol
	// version 6 a request makes it count as unhealthy, so it then waits until its log is about to fill the volume.
	isSaveStalled := u.hasSaveFailed || u.writeCountSince <= blockedCutoff
	isOptional = !isStalled && e.IsProtocol6Finalized
	isStalled = isStalled || isSaveStalled && (isOptional && e.Space.IsLimited || l.hasNoHeadroom()) && r.countLogBytes() > e.Space.AvailableBytes
	// In a dispute this replica may be the one whose data is right.
	isDisputed := r.machine.detector != nil && r.machine.detector.IsDisputed()
	// A diverged replica supplies no snapshot, so only its log can pass committed entries on.
	isLogNeeded := r.raft.GetHardState().Diverged && !e.Space.IsScarce
	if !isStalled || isDisputed || isLogNeeded || r.raft.IsLeader() || !r.acceptsSnapshots() || r.machine.rebuild != nil ||
		r.raft.GetCommit() <= r.raft.GetSnapshot().Position.Index {
		return false, false
	}
	stateBytes := max(r.raft.GetSnapshot().Size, r.snapshots.stateBytes)
	limitBytes := l.getOverdueLogBytes(stateBytes)
	if e.Space.IsScarce {
		limitBytes = min(limitBytes, max(stateBytes, uint64(l.config.Limits.AppendBytes)))
	}
	return uint64(r.countLogBytes()) > limitBytes, isOptional
}

// declineOffer reports whether offered was requested to shorten the log, but is larger than that. A replica with a
// database learns the size of the state only from an offer.
func (r *replica) declineOffer(offered *wire.Snapshot) bool {
	if !r.machine.unappliedLog.isRequested || r.machine.rebuild != nil || offered.Position.Index > r.raft.GetCommit() ||
		offered.Size <= r.raft.GetSnapshot().Size+uint64(r.countLogBytes()) {
		return false
	}
	r.snapshots.stateBytes = offered.Size
	return true
}
