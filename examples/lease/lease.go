// Package lease is a state machine of leases on package timer.
package lease

import (
	"bytes"
	"io"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/timer"
)

const ticksPerLease = 8

// Table has the command "renew HOLDER", and those of its job.
type Table struct{ timers *timer.Table }

// NewTable returns an empty table.
func NewTable() *Table { return &Table{timers: timer.NewTable()} }

// Apply runs one command. A tick returns the holders whose leases have expired.
func (t *Table) Apply(entry termraft.Entry) any {
	switch verb, argument, _ := bytes.Cut(entry.Data, []byte(" ")); string(verb) {
	case "renew":
		t.timers.SetTimer(string(argument), ticksPerLease)
	case "tick":
		return t.timers.ApplyTick(argument)
	}
	return nil
}

// NewExpiryJob returns the job that expires a lease after at least leaseDuration without a renewal.
func (t *Table) NewExpiryJob(leaseDuration time.Duration) termraft.Job {
	return t.timers.NewJob(leaseDuration/ticksPerLease, "tick ")
}

// HasLease reports whether holder has a lease in this replica's state.
func (t *Table) HasLease(holder string) bool { return t.timers.HasTimer(holder) }

// Snapshot returns the encoded state.
func (t *Table) Snapshot() (io.WriterTo, error) {
	encoded, err := t.timers.MarshalBinary()
	return bytes.NewReader(encoded), err
}

// Restore replaces the state.
func (t *Table) Restore(reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	return t.timers.UnmarshalBinary(encoded)
}
