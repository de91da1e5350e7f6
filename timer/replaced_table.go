package timer

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A Restore may decode into a new table, which only the state machine knows. The job finds it with a probe: a command with a
// random token, which ApplyTick reports here. A probe changes no state, and release 0.5.0 ignores it as malformed.
const probeBytes = 24

var (
	// joblessDecodeCount counts the calls of UnmarshalBinary on tables without a job. Until it rises, no job needs a probe.
	joblessDecodeCount atomic.Uint64

	probeMutex sync.Mutex
	// tablesByProbe has the tables that have applied each probe that is in flight.
	tablesByProbe = map[[probeBytes]byte][]*Table{}
)

func (t *Table) applyProbe(token [probeBytes]byte) {
	probeMutex.Lock()
	defer probeMutex.Unlock()
	if tables, isInFlight := tablesByProbe[token]; isInFlight && !slices.Contains(tables, t) {
		tablesByProbe[token] = append(tables, t)
	}
}

// proposeProbe returns the tables of this process that have applied the probe by the time that the leader has.
func proposeProbe(ctx context.Context, term *termraft.Term, commandPrefix string) ([]*Table, error) {
	var token [probeBytes]byte
	_, _ = rand.Read(token[:]) // it never fails
	probeMutex.Lock()
	tablesByProbe[token] = nil
	probeMutex.Unlock()
	_, err := term.Propose(ctx, append([]byte(commandPrefix), token[:]...))
	probeMutex.Lock()
	defer probeMutex.Unlock()
	defer delete(tablesByProbe, token)
	return tablesByProbe[token], err
}

// findCurrentTable returns the table to which the leader applies the ticks of t's job. That holds for the term, since a leader
// restores no snapshot. It repeats a probe that has failed, or that another replica in this process has applied too.
func (t *Table) findCurrentTable(ctx context.Context, term *termraft.Term, interval time.Duration, commandPrefix string) *Table {
	for delay := retryDelay; ; delay = min(2*delay, max(interval, retryDelay)) {
		switch tables, err := proposeProbe(ctx, term, commandPrefix); {
		case slices.Contains(tables, t), err == nil && len(tables) == 0:
			return t
		case err == nil && len(tables) == 1:
			return tables[0]
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return t
		}
	}
}
