package loop

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/timing"
)

const (
	// supplyFaultDelay is how long failures must recur before they count, so that a transient one moves no leadership.
	supplyFaultDelay = 2 * timing.ET
	// supplyFaultExpiry is how long the last failure counts. A former leader makes no further attempt.
	supplyFaultExpiry = 10 * timing.ET
)

// supplyFailures is a leader's series of failures to read or to create what a follower needs to catch up.
type supplyFailures struct {
	firstAt, lastAt time.Duration
	err             error
}

func (l *Loop) hasRecentSupplyFailure(r *replica) bool {
	f, e := &r.snapshots.supplyFailures, &l.environment
	return f.err != nil && e.Now-f.lastAt < supplyFaultExpiry.ToDuration(e.ElectionTimeout)
}

func (l *Loop) recordSupplyFailure(r *replica, cause error) {
	f := &r.snapshots.supplyFailures
	if !l.hasRecentSupplyFailure(r) {
		f.firstAt = l.environment.Now
		f.err = fmt.Errorf("this replica could not supply the entries or the snapshot that another needs: %w", cause)
	}
	f.lastAt = l.environment.Now
	r.isIdle = false
}

// expireSupplyFailures lets the replica become idle again.
func (l *Loop) expireSupplyFailures(r *replica) {
	if !l.hasRecentSupplyFailure(r) {
		r.snapshots.supplyFailures = supplyFailures{}
	}
}

// getSupplyError returns why another replica should lead, or nil.
func (l *Loop) getSupplyError(r *replica) error {
	if f := &r.snapshots.supplyFailures; f.lastAt-f.firstAt >= supplyFaultDelay.ToDuration(l.environment.ElectionTimeout) {
		return f.err
	}
	return nil
}
