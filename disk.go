package termraft

import (
	"context"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// DiskUser is an optional interface of a [StateMachine] that writes files of its own, such as a database's tables.
type DiskUser interface {
	// SetDisk is called by each [Host.StartGroup], before the run calls any other method. All groups of a host get the same disk.
	SetDisk(disk *Disk)
}

// Disk lets a state machine share its host's budget for background I/O, in which the log goes first, and its ledger of disk
// space. Its methods are safe
// for concurrent use, also after the host has closed. A nil Disk delays and refuses nothing.
type Disk struct {
	storage *storage.Storage
	host    *host.Host
}

func (d *Disk) getBudget() *iobudget.Budget {
	if d == nil {
		return nil
	}
	return d.storage.GetBudget()
}

// GetPieceBytes returns how much to write between two syncs. It follows the latency of the log, from 64 KiB to 4 MiB.
func (d *Disk) GetPieceBytes() int { return d.getBudget().GetPieceBytes(iobudget.Background) }

// RunIO waits for its turn, and returns the result of operation, which must write and sync about byteCount bytes. Calls
// are served in order, two at a time, so operation must not call RunIO or wait for a goroutine that does.
func (d *Disk) RunIO(byteCount int, operation func() error) error {
	return d.getBudget().Run(iobudget.Background, byteCount, operation)
}

// ReserveSpace reserves byteCount bytes on the volume of directory, which [Config].FS measures. If they do not fit beside the
// other reservations and the space that the log needs, its error wraps syscall.ENOSPC. A volume of unknown size refuses nothing.
// The caller must release the reservation.
func (d *Disk) ReserveSpace(directory string, byteCount int64) (*SpaceReservation, error) {
	if d == nil {
		return &SpaceReservation{new(reserve.Ledger).NewReservation()}, nil
	}
	reservation, err := d.storage.ReserveSpace(directory, byteCount)
	if err != nil {
		return nil, fmt.Errorf("termraft: reserve space: %w", err)
	}
	return &SpaceReservation{reservation}, nil
}

// IsStateSuperseded reports whether the host's replica of group is healthy, and has reached appliedIndex in the history that
// label names. label is from [DatabaseLabeler]. A database can then delete a copy of that state, such as a damaged one.
func (d *Disk) IsStateSuperseded(group GroupID, label string, appliedIndex uint64) bool {
	return d != nil && d.host.IsStateSuperseded(wire.GroupID(group), label, appliedIndex)
}

// IsStateAbandoned asks the catalog whether the group that label names has been destroyed.
// A database can then delete that state, unless a run of group has begun to use it. [GroupConfig].OnDeleted
// reports only the replicas that the data directory has.
func (d *Disk) IsStateAbandoned(ctx context.Context, group GroupID, label string) (bool, error) {
	if d == nil {
		return false, nil
	}
	isAbandoned, err := d.host.IsStateAbandoned(ctx, wire.GroupID(group), label)
	if err != nil {
		return false, fmt.Errorf("termraft: read the record of group %d: %w", group, err)
	}
	return isAbandoned, nil
}

// SpaceReservation is disk space that the host's snapshots and other reservations leave free. It is safe for concurrent use.
type SpaceReservation struct{ reservation *reserve.Reservation }

// RecordWritten says that byteCount more of the reserved bytes occupy the volume, so that they are not counted twice.
func (r *SpaceReservation) RecordWritten(byteCount int64) {
	r.reservation.RecordWritten(max(byteCount, 0))
}

// Release returns the space that has not been written. It may be repeated.
func (r *SpaceReservation) Release() { r.reservation.Release() }
