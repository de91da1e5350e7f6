package storage

import (
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	// minLogReserveBytes holds the entries that are admitted before a sudden loss of all free space is noticed, and
	// a thousand frames of votes, memberships and deletions.
	minLogReserveBytes = 16 << 20
	// maxRelocationBytes is two segments. The log must copy the live records of one before it can free that one.
	maxRelocationBytes = 32 << 20
)

// ManageSpace measures the volume, adjusts the reserve, and makes the log shrink if space is scarce. The result is
// valid even with an error. Calls must not overlap.
func (s *Storage) ManageSpace() (task.SpaceReport, error) {
	space, err := vfs.MeasureSpace(s.fs, s.directory)
	if err != nil {
		s.Log.PlanReclamation(wal.Volume{})
		if errors.Is(err, errors.ErrUnsupported) {
			err = nil
		}
		return task.SpaceReport{}, err
	}
	logBytes := min(minLogReserveBytes+min(s.Log.DiskBytes(), maxRelocationBytes), space.CapacityBytes/8)
	snapshots := s.snapshots.GetUsage()
	targetBytes := logBytes + max(snapshots.LargestBytes-snapshots.TransientBytes, 0)
	s.snapshots.SetLogReserveBytes(logBytes / 4)
	heldBytes, err := s.Log.GetReserve().ApproachSize(targetBytes, space.FreeBytes)
	if err != nil {
		err = fmt.Errorf("resize the reserve to %d bytes: %w", targetBytes, err)
	}
	unusedBytes := space.FreeBytes + heldBytes
	s.attainedReserveBytes = min(max(s.attainedReserveBytes, unusedBytes, logBytes), targetBytes)
	// The margin absorbs what is written between two measurements, so that the volume never fills through the log.
	marginBytes := logBytes / 2
	report := task.SpaceReport{
		CapacityBytes:  space.CapacityBytes,
		AvailableBytes: unusedBytes - targetBytes - marginBytes,
		// Followers may use half of the log's part, even if a new snapshot has raised the target out of reach.
		OverdraftBytes: targetBytes - s.attainedReserveBytes + marginBytes + logBytes/2,
		ReserveBytes:   targetBytes + marginBytes - logBytes/4,
	}
	report.IsScarce = report.AvailableBytes < 2*logBytes+snapshots.LargestBytes/4 // a large snapshot takes long
	s.Log.PlanReclamation(wal.Volume{CapacityBytes: space.CapacityBytes, IsScarce: report.IsScarce})
	return report, err
}
