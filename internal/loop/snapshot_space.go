package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxSnapshotBackoffShift bounds the wait after a snapshot that did not fit at 64 election timeouts.
const maxSnapshotBackoffShift = 6

// snapshotSpace is what a replica has learned from its snapshots that did not fit. See journal/capacity.md.
type snapshotSpace struct {
	// failureCount counts those since the last one that fit, and hasTriedReserve says that one could use the reserve.
	failureCount    int
	hasTriedReserve bool
	// retryAt is the time before which the growth of the log makes no snapshot due.
	retryAt time.Duration
	// hasRefusedOffer says that the last offer of a snapshot did not fit.
	hasRefusedOffer bool
	// peakLogBytes is the most that estimateDiskBytes has seen of countLogBytes, up to getSnapshotLogBytes.
	peakLogBytes int64
}

// hasNoHeadroom reports whether the host refuses commands or is about to, so that freeing the log comes first.
func (l *Loop) hasNoHeadroom() bool {
	space := &l.environment.Space
	return space.IsFull || space.IsLimited && space.AvailableBytes < space.HeadroomBytes
}

// mayUseReserve reports whether r's next snapshot may take as much of the reserve as it frees afterwards. The size of
// a snapshot is known only once it is written. So while the host has headroom, one that has failed gets that chance
// once, when its log threatens to fill the disk.
func (l *Loop) mayUseReserve(r *replica) bool {
	space, s := &l.environment.Space, &r.snapshots.space
	return l.hasNoHeadroom() ||
		s.failureCount > 0 && !s.hasTriedReserve && space.IsNearlyFull() && r.countLogBytes() >= space.HeadroomBytes/2
}

// countLogBytes returns the size of the entries since the latest snapshot.
func (r *replica) countLogBytes() int64 {
	return int64(r.raft.GetAppendedBytes() - r.snapshots.appendedBytes)
}

// countAppendedBytesUpTo returns raft.GetAppendedBytes without the entries in memory that follow index. A snapshot at
// index does not cover those, so they count toward the next one.
func (r *replica) countAppendedBytesUpTo(index uint64) uint64 {
	laterEntries := r.raft.GetEntries(max(index+1, r.raft.GetFirstInMemory()))
	return r.raft.GetAppendedBytes() - uint64(wire.SumSizes(laterEntries))
}

// limitSnapshot sets the space that work may take. As a rule it leaves the commands of other groups their headroom.
func (l *Loop) limitSnapshot(r *replica, work *task.SaveSnapshot) {
	space, s := &l.environment.Space, &r.snapshots
	isIndispensable := r.id == wire.CatalogGroup || s.isDamaged || s.isRequested && space.IsFull
	work.IsLimitedToSpareSpace = space.IsLimited && !isIndispensable
	if l.mayUseReserve(r) {
		work.CreditBytes = int64(r.raft.GetSnapshot().Size) + r.countLogBytes() + FrameOverheadBytes
		if !l.hasNoHeadroom() {
			l.saves.trials = append(l.saves.trials, work)
			l.saves.wasTrialRunning = true
		}
	}
}

// discountTrials returns the available space for report. While a snapshot tries the reserve, commands use the part of it
// that no snapshot may take, so that the trial refuses nothing.
func (l *Loop) discountTrials(report *task.SpaceReport) (availableBytes int64) {
	wasRunning := l.saves.wasTrialRunning
	l.saves.wasTrialRunning = len(l.saves.trials) > 0
	if !wasRunning {
		return report.AvailableBytes
	}
	return max(report.AvailableBytes, min(l.environment.Space.AvailableBytes, report.HeadroomBytes/2))
}

func (l *Loop) recordSnapshotSpace(r *replica, work *task.SaveSnapshot) {
	e, s := &l.environment, &r.snapshots.space
	switch {
	case work.Err == nil:
		*s = snapshotSpace{peakLogBytes: s.peakLogBytes}
	case reserve.IsVolumeFull(work.Err):
		s.retryAt = e.Now + e.ElectionTimeout<<min(s.failureCount, maxSnapshotBackoffShift)
		s.failureCount++
		s.hasTriedReserve = s.hasTriedReserve || work.CreditBytes > 0
	}
	r.raft.SetSnapshotTooLarge(s.hasTriedReserve)
}

// isBackingOff reports whether r's next snapshot must wait. The first one that may use the reserve does not.
func (l *Loop) isBackingOff(r *replica) bool {
	s := &r.snapshots.space
	return l.environment.Now < s.retryAt && (s.hasTriedReserve || !l.mayUseReserve(r))
}
