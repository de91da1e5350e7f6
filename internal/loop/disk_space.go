package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// FrameOverheadBytes bounds what the write-ahead log adds to a batch.
const FrameOverheadBytes = 4 << 10

func (l *Loop) handleSpaceReport(event task.SpaceReport) {
	space := &l.environment.Space
	space.IsLimited = event.CapacityBytes > 0
	space.AvailableBytes = l.discountTrials(&event)
	l.disk.diskFullState.reserveBytes = event.ReserveBytes
	if l.environment.Now < l.disk.diskFullState.withdrawnUntil {
		space.AvailableBytes = min(space.AvailableBytes, -event.ReserveBytes)
	}
	space.FollowerOvercommitBytes = event.FollowerOvercommitBytes
	space.HeadroomBytes = event.HeadroomBytes
	if event.IsScarce && !space.IsScarce {
		l.endIdleness() // idle groups give up their retained log too
	}
	space.IsScarce = event.IsScarce
	l.condition.hasSpaceReport = true
	l.stats.DiskCapacityBytes.Store(event.CapacityBytes)
	l.stats.DiskAvailableBytes.Store(max(event.AvailableBytes, 0))
	l.updateDiskFull()
	if l.isShortOfSpace() {
		l.environment.ExpandUnwrittenRecords()
	}
	l.queuePostponedWrites()
	l.releaseEndedFetches()
}

func (l *Loop) chargeWrittenBatch(batch *wal.Batch) {
	// No SpaceReport would correct the charge on a volume of unknown size, which would then look full for good.
	if space := &l.environment.Space; space.IsLimited {
		space.AvailableBytes -= int64(batch.Len()) + FrameOverheadBytes
	}
}

// updateDiskFull renews or ends the refusal of commands, and reports a change.
func (l *Loop) updateDiskFull() {
	l.environment.UpdateDiskFull()
	l.measureCondition()
	isFull := l.environment.Space.IsFull
	if l.stats.IsDiskFull.Swap(isFull) == isFull {
		return
	}
	l.endIdleness()
	if isFull {
		l.addLogRecord(LogRecord{Level: slog.LevelError, Message: "refusing proposals", Err: request.ErrDiskFull})
	} else {
		l.addLogRecord(LogRecord{Level: slog.LevelInfo, Message: "the disk has space for proposals again"})
	}
}

// getDiskError returns the reason why the disk takes no commands of r, or nil.
func (l *Loop) getDiskError(r *replica) error {
	if l.disk.err == nil && r.raft.LacksSpaceFor(wire.EntryCommand) {
		return request.ErrDiskFull
	}
	return l.disk.err
}

// RequestWrite makes a batch due even if it is empty. The write-ahead log frees space only as it writes.
type RequestWrite struct{}

func (RequestWrite) handle(l *Loop) { l.disk.isWriteRequested = true }

// getSnapshotLogBytes returns the growth of the log after which the snapshot current is replaced.
func (l *Loop) getSnapshotLogBytes(group wire.GroupID, current *wire.Snapshot) uint64 {
	configuredBytes := uint64(l.config.Limits.SnapshotLogBytes)
	switch minBytes := min(configuredBytes, FrameOverheadBytes); {
	case l.environment.Space.IsFull:
		return minBytes
	case l.environment.Space.IsScarce:
		return max(minBytes, current.Size/8)
	case group == wire.CatalogGroup: // it changes rarely, and a host is not ready until it has replayed the log
		return max(min(configuredBytes, uint64(l.config.Limits.AppendBytes)), current.Size/8)
	}
	// Replicas with one threshold would all write their snapshots at once, so that no majority had an idle disk. The
	// top byte of a hash of the host and the index adds up to a quarter of current.Size.
	seed := (uint64(l.config.Host) + current.Position.Index<<8) * 0x9e3779b97f4a7c15
	return max(configuredBytes, 2*current.Size+current.Size/4*(seed>>56)>>8)
}
