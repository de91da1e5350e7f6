package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// minRestoreDipBytes is the fall of the available space during a restore that shows the database to be on the log's volume.
const minRestoreDipBytes = 1 << 20

// restoreSpace keeps the retries of a restore that does not fit from filling the volume again and again.
type restoreSpace struct {
	// initialBytes were available at the start of the last restore, and leastBytes at its lowest point.
	initialBytes, leastBytes int64
	// requiredBytes, if not zero, must be available before the snapshot at index is restored again.
	requiredBytes int64
	index         uint64
}

func (l *Loop) beginRestoreSpace(r *replica) {
	availableBytes := l.environment.Space.AvailableBytes
	r.snapshots.restoreSpace = restoreSpace{initialBytes: availableBytes, leastBytes: availableBytes}
}

func (l *Loop) sampleRestoreSpace(r *replica) {
	s := &r.snapshots.restoreSpace
	s.leastBytes = min(s.leastBytes, l.environment.Space.AvailableBytes)
}

// recordRestoreFailure makes the next attempt wait for more space, if the database has used up that of this volume. Space
// that is freed on another one cannot be seen, so without that evidence it is repeated in any case.
func (l *Loop) recordRestoreFailure(r *replica, work *task.Restore) {
	s, space := &r.snapshots.restoreSpace, &l.environment.Space
	l.sampleRestoreSpace(r)
	if reserve.IsVolumeFull(work.Err) && space.IsLimited && s.initialBytes-s.leastBytes >= minRestoreDipBytes && s.leastBytes < 2*space.HeadroomBytes {
		s.index = work.Snapshot.Position.Index
		// Others may have taken the space meanwhile, so what suffices by the estimate is always enough for another attempt.
		s.requiredBytes = min(s.initialBytes+int64(work.Snapshot.Size/8), estimateRestoreBytes(work.Snapshot.Size)+2*space.HeadroomBytes)
	}
}

// isRestoreWaitingForSpace reports whether a restore of the stored snapshot would fail as the last one has.
func (l *Loop) isRestoreWaitingForSpace(r *replica) bool {
	s, space := &r.snapshots.restoreSpace, &l.environment.Space
	return s.requiredBytes != 0 && s.index == r.raft.GetSnapshot().Position.Index && space.IsLimited && space.AvailableBytes < s.requiredBytes
}
