// Package lease is the smallest form of the lease recipe: a replicated clock, and a leader job that advances it.
// Package scheduler has a form whose cost does not grow with the number of leases.
package lease

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const ticksPerLease = 8

type state struct {
	Clock uint64
	// RenewedAt maps each holder to the value of Clock at its latest renewal.
	RenewedAt map[string]uint64
}

// Table is a state machine of leases. Its commands are "renew HOLDER" and "tick CLOCK". A holder is UTF-8 text.
type Table struct {
	mutex sync.Mutex
	state state
	// tickAppliedAt is local to this replica: it decides when a tick is proposed, never what Apply does.
	tickAppliedAt time.Time
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{state: state{RenewedAt: map[string]uint64{}}, tickAppliedAt: time.Now()}
}

// Apply runs one command.
func (t *Table) Apply(entry termraft.Entry) any {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch verb, argument, _ := strings.Cut(string(entry.Data), " "); {
	case verb == "renew":
		t.state.RenewedAt[argument] = t.state.Clock
	case verb == "tick" && argument == strconv.FormatUint(t.state.Clock+1, 10): // a duplicate has no effect
		t.state.Clock++
		t.tickAppliedAt = time.Now()
		maps.DeleteFunc(t.state.RenewedAt, func(_ string, renewedAt uint64) bool {
			return t.state.Clock-renewedAt > ticksPerLease
		})
	}
	return nil
}

// NewExpiryJob returns the job that expires a lease after at least leaseDuration without a renewal.
func (t *Table) NewExpiryJob(leaseDuration time.Duration) termraft.Job {
	return termraft.Job{Name: "lease-expiry", Run: func(ctx context.Context, term *termraft.Term) error {
		for {
			command, delay := t.planTick(leaseDuration / ticksPerLease)
			if delay <= 0 {
				if _, err := term.Propose(ctx, command); err == nil {
					continue
				}
				delay = 20 * time.Millisecond // overload or a timeout: plan again from the state
			}
			select {
			case <-time.After(delay):
			case <-ctx.Done():
				return nil
			}
		}
	}}
}

func (t *Table) planTick(interval time.Duration) (command []byte, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return strconv.AppendUint([]byte("tick "), t.state.Clock+1, 10), interval - time.Since(t.tickAppliedAt)
}

// HasLease reports whether holder has a lease in this replica's state.
func (t *Table) HasLease(holder string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.state.RenewedAt[holder]
	return found
}

// Snapshot returns the encoded state.
func (t *Table) Snapshot() (io.WriterTo, error) {
	encoded, err := json.Marshal(t.state)
	return bytes.NewReader(encoded), err
}

// Restore replaces the state.
func (t *Table) Restore(reader io.Reader) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.state, t.tickAppliedAt = state{}, time.Now()
	return json.NewDecoder(reader).Decode(&t.state)
}
