package storage

import (
	"fmt"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// maxOtherMarginBytes bounds the space that stays unreserved on a volume without the log, for the writes of Apply.
const maxOtherMarginBytes = 64 << 20

// GetLedger returns the ledger of the data directory's volume.
func (s *Storage) GetLedger() *reserve.Ledger { return &s.snapshots.Ledger }

// ReserveSpace reserves byteCount bytes on the volume of directory, or fails with ENOSPC.
func (s *Storage) ReserveSpace(directory string, byteCount int64) (*reserve.Reservation, error) {
	ledger := s.measureLedger(directory)
	reservation := ledger.NewReservation()
	if !reservation.Extend(byteCount, 0) {
		unreservedBytes, reservedBytes := ledger.GetBalance()
		return nil, fmt.Errorf("byteCount is %d, but the volume of %q has %d bytes to spare beside %d reserved ones: %w",
			byteCount, directory, max(unreservedBytes, 0), reservedBytes, syscall.ENOSPC)
	}
	return reservation, nil
}

// measureLedger returns the ledger of the volume of directory, brought up to date.
func (s *Storage) measureLedger(directory string) *reserve.Ledger {
	space, err := vfs.MeasureSpace(s.fs, directory)
	if err != nil {
		return &reserve.Ledger{}
	}
	if own, err := vfs.MeasureSpace(s.fs, s.directory); err == nil && own.Volume == space.Volume {
		if s.WaitForMeasurement != nil {
			s.WaitForMeasurement()
		}
		return s.GetLedger()
	}
	entry, _ := s.otherLedgers.LoadOrStore(space.Volume, &reserve.Ledger{})
	ledger, _ := entry.(*reserve.Ledger)
	measurement := ledger.BeginMeasurement()
	if space, err = vfs.MeasureSpace(s.fs, directory); err == nil {
		ledger.SetSpareBytes(measurement, space.FreeBytes-min(space.CapacityBytes/64, maxOtherMarginBytes))
	}
	return ledger
}
