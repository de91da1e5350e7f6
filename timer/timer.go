// Package timer provides replicated timers, such as leases, for a state machine. They count the ticks of a logical clock that a
// leader job advances, so they read no wall clock, survive leader changes, and count an outage of any length as one tick.
package timer

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/tick"
)

// retryDelay follows a tick that was refused or has timed out.
const retryDelay = 20 * time.Millisecond

// A tick is the next value of the clock. A record of progress adds the nanoseconds since the latest tick, and release 0.5.0
// ignores it as malformed.
const tickBytes, progressBytes = 8, 16

// Table is a part of a state machine's state, and belongs in its snapshots. Only Apply and Restore may change it. It is safe for
// concurrent use. A tick costs only the timers that it fires.
type Table struct {
	mutex sync.Mutex
	clock uint64
	// deadlines holds the value of clock at which each timer fires, and keysByDeadline is its inverse.
	deadlines      map[string]uint64
	keysByDeadline map[uint64]map[string]struct{}

	interval tick.Interval
	wakeJob  chan struct{}
	hasJob   bool
}

// NewTable returns a table without timers.
func NewTable() *Table {
	return &Table{
		deadlines: map[string]uint64{}, keysByDeadline: map[uint64]map[string]struct{}{},
		interval: tick.NewInterval(), wakeJob: make(chan struct{}, 1),
	}
}

// SetTimer starts or restarts the timer of key. It fires after at least tickCount whole intervals of the job, and after about one
// more while the group commits.
func (t *Table) SetTimer(key string, tickCount uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setDeadline(key, t.clock+uint64(tickCount)+1) // the next tick may follow at once
}

func (t *Table) setDeadline(key string, deadline uint64) {
	if len(t.deadlines) == 0 {
		select {
		case t.wakeJob <- struct{}{}:
		default:
		}
	}
	t.removeTimer(key)
	if t.keysByDeadline[deadline] == nil {
		t.keysByDeadline[deadline] = map[string]struct{}{}
	}
	t.deadlines[key], t.keysByDeadline[deadline][key] = deadline, struct{}{}
}

// CancelTimer removes the timer of key, if there is one.
func (t *Table) CancelTimer(key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeTimer(key)
}

func (t *Table) removeTimer(key string) {
	if deadline, exists := t.deadlines[key]; exists {
		delete(t.deadlines, key)
		if delete(t.keysByDeadline[deadline], key); len(t.keysByDeadline[deadline]) == 0 {
			delete(t.keysByDeadline, deadline)
		}
	}
}

// HasTimer reports whether key has a timer that has not fired.
func (t *Table) HasTimer(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, exists := t.deadlines[key]
	return exists
}

// ApplyTick takes what follows the prefix in a command of the job. It removes the timers that fire, and returns their keys in
// ascending order. A duplicate or malformed tick has no effect. Neither have the job's other commands, which record the time since
// the latest tick, or find a table that Restore has created. Do not let clients propose ticks.
func (t *Table) ApplyTick(tick []byte) (firedKeys []string) {
	if len(tick) == probeBytes {
		t.applyProbe([probeBytes]byte(tick))
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(tick) != tickBytes && len(tick) != progressBytes || binary.BigEndian.Uint64(tick) != t.clock+1 {
		return nil
	}
	if len(tick) == progressBytes {
		t.interval.ApplyProgress(time.Duration(binary.BigEndian.Uint64(tick[tickBytes:])))
		return nil
	}
	t.clock++
	t.interval.Restart()
	firedKeys = slices.Sorted(maps.Keys(t.keysByDeadline[t.clock]))
	for _, key := range firedKeys {
		t.removeTimer(key)
	}
	return firedKeys
}

// NewJob returns the leader job that proposes commandPrefix and a tick every interval, while the table has a timer. A new leader
// continues the interval, because it has applied the previous tick as a follower. If Restore decodes into a new table, the job
// continues with that one, which costs a command in each term.
func (t *Table) NewJob(interval time.Duration, commandPrefix string) termraft.Job {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasJob = true
	earlierDecodeCount := joblessDecodeCount.Load()
	return termraft.Job{Name: "timers", Run: func(ctx context.Context, term *termraft.Term) error {
		table := t
		if joblessDecodeCount.Load() != earlierDecodeCount {
			table = t.findCurrentTable(ctx, term, interval, commandPrefix)
		}
		table.proposeTicks(ctx, term, interval, commandPrefix)
		return nil
	}}
}

func (t *Table) proposeTicks(ctx context.Context, term *termraft.Term, interval time.Duration, commandPrefix string) {
	for ctx.Err() == nil {
		t.mutex.Lock()
		isIdle, nextClock := len(t.deadlines) == 0, t.clock+1
		progress, delay := t.interval.Plan(interval)
		t.mutex.Unlock()
		if !isIdle && delay == 0 {
			command := binary.BigEndian.AppendUint64([]byte(commandPrefix), nextClock)
			if progress > 0 {
				command = binary.BigEndian.AppendUint64(command, uint64(progress))
			}
			// After an error it plans again. Returning that would hand leadership over, which adds elections to an overload.
			_, _ = term.Propose(ctx, command)
			delay = min(retryDelay, interval)
		}
		var timeout <-chan time.Time
		if !isIdle {
			timeout = time.After(delay)
		}
		select {
		case <-timeout:
		case <-t.wakeJob:
		case <-ctx.Done():
		}
	}
}

// MarshalBinary implements [encoding.BinaryMarshaler]. Equal tables give equal bytes.
func (t *Table) MarshalBinary() ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	data := binary.AppendUvarint(binary.AppendUvarint(nil, t.clock), uint64(len(t.deadlines)))
	for _, key := range slices.Sorted(maps.Keys(t.deadlines)) {
		data = append(binary.AppendUvarint(binary.AppendUvarint(data, t.deadlines[key]), uint64(len(key))), key...)
	}
	return data, nil
}

var errMalformed = errors.New("timer: the data is not a whole result of Table.MarshalBinary")

// UnmarshalBinary implements [encoding.BinaryUnmarshaler], for a table from NewTable. It replaces all timers.
// After an error the table is unchanged.
func (t *Table) UnmarshalBinary(data []byte) error {
	isValid := true
	readNumber := func() uint64 {
		number, size := binary.Uvarint(data)
		isValid, data = isValid && size > 0, data[max(size, 0):]
		return number
	}
	clock, deadlines := readNumber(), map[string]uint64{}
	for range readNumber() {
		deadline, length := readNumber(), readNumber()
		if !isValid || deadline <= clock || length > uint64(len(data)) {
			return errMalformed
		}
		deadlines[string(data[:length])], data = deadline, data[length:]
	}
	if !isValid || len(data) > 0 {
		return errMalformed
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasJob {
		joblessDecodeCount.Add(1)
	}
	clear(t.deadlines)
	clear(t.keysByDeadline)
	t.clock, t.interval = clock, tick.NewInterval()
	for key, deadline := range deadlines {
		t.setDeadline(key, deadline)
	}
	return nil
}
