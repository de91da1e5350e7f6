package storage

import (
	"errors"
	"fmt"
	"math"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	// minLogReserveBytes holds the entries that are admitted before a sudden loss of all free space is noticed, and
	// a thousand frames of votes, memberships and deletions.
	minLogReserveBytes = 16 << 20
	// maxRelocationBytes is two segments. The log must copy the live records of one before it can free that one.
	maxRelocationBytes = 32 << 20
)

// SetDatabase records whether the state machine of group has a database.
func (s *Storage) SetDatabase(group wire.GroupID, hasDatabase bool) {
	s.snapshots.SetDatabase(group, hasDatabase)
}

// ManageSpace measures the volume, adjusts the reserve, and makes the log shrink if space is scarce. The result is
// valid even with an error. Calls must not overlap.
func (s *Storage) ManageSpace() (task.SpaceReport, error) {
	measurement := s.GetLedger().BeginMeasurement()
	space, err := vfs.MeasureSpace(s.fs, s.directory)
	if err != nil {
		s.GetLedger().RemoveLimit()
		s.Log.PlanReclamation(wal.Volume{})
		if errors.Is(err, errors.ErrUnsupported) {
			err = nil
		}
		return task.SpaceReport{}, err
	}
	logBytes := min(minLogReserveBytes+min(s.Log.DiskBytes(), maxRelocationBytes), space.CapacityBytes/8)
	// The margin absorbs what is written between two measurements, so that the volume never fills through the log.
	marginBytes, headroomBytes := logBytes/2, logBytes/2
	heldBytes, err := s.Log.GetReserve().GetSize()
	if err != nil {
		return task.SpaceReport{}, fmt.Errorf("measure the reserve: %w", err)
	}
	// Space is reserved only for a snapshot that can be replaced: from the reserve as it is, or once the log has been
	// compacted. A part of the space for a larger one would be of no use to it, and would stop all other groups.
	maxSnapshotBytes := heldBytes + s.snapshots.GetUsage(math.MaxInt64).TransientBytes +
		max(-logBytes/4, space.FreeBytes+s.Log.DiskBytes()-logBytes-marginBytes-2*headroomBytes)
	snapshots := s.snapshots.GetUsage(maxSnapshotBytes)
	targetBytes := logBytes + max(snapshots.LargestBytes-snapshots.TransientBytes, 0)
	s.snapshots.SetLogReserveBytes(logBytes / 4)
	heldBytes, err = s.Log.GetReserve().ApproachSize(targetBytes, space.FreeBytes)
	if err != nil {
		err = fmt.Errorf("resize the reserve to %d bytes: %w", targetBytes, err)
	}
	unusedBytes := space.FreeBytes + heldBytes
	s.attainedReserveBytes = min(max(s.attainedReserveBytes, unusedBytes, logBytes), targetBytes)
	report := task.SpaceReport{
		CapacityBytes:  space.CapacityBytes,
		AvailableBytes: unusedBytes - targetBytes - marginBytes,
		// Followers may use half of the log's part, even if a new snapshot has raised the target out of reach.
		FollowerOvercommitBytes: targetBytes - s.attainedReserveBytes + marginBytes + logBytes/2,
		ReserveBytes:            targetBytes + marginBytes - logBytes/4,
		HeadroomBytes:           headroomBytes,
	}
	s.snapshots.SetReservedBytes(snapshots.LargestBytes)
	s.GetLedger().SetSpareBytes(measurement, report.AvailableBytes-headroomBytes)
	report.IsScarce = report.AvailableBytes < 2*logBytes+snapshots.LargestBytes/4 // a large snapshot takes long
	s.Log.PlanReclamation(wal.Volume{CapacityBytes: space.CapacityBytes, IsScarce: report.IsScarce})
	if report.AvailableBytes < headroomBytes {
		err = errors.Join(err, s.freeQuarantineSpace())
	}
	return report, err
}
