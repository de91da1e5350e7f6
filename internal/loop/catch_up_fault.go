package loop

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/timing"
)

const (
	// catchUpFaultDelay is how long failures must recur before they count, so that a transient one moves no leadership.
	catchUpFaultDelay = 2 * timing.ET
	// catchUpFaultExpiry is how long the last failure counts. A former leader makes no further attempt.
	catchUpFaultExpiry = 10 * timing.ET
)

// catchUpFailures is a leader's series of failures to read or to create what a follower needs to catch up.
type catchUpFailures struct {
	firstAt, lastAt time.Duration
	err             error
}

func (l *Loop) hasRecentCatchUpFailure(r *replica) bool {
	f, e := &r.snapshots.catchUpFailures, &l.environment
	return f.err != nil && e.Now-f.lastAt < catchUpFaultExpiry.ToDuration(e.ElectionTimeout)
}

func (l *Loop) recordCatchUpFailure(r *replica, cause error) {
	f := &r.snapshots.catchUpFailures
	if !l.hasRecentCatchUpFailure(r) {
		f.firstAt = l.environment.Now
		f.err = fmt.Errorf("this replica could not supply the entries or the snapshot that another needs: %w", cause)
	}
	f.lastAt = l.environment.Now
	l.requestHousekeeping(r)
}

// expireCatchUpFailures lets the replica become idle again.
func (l *Loop) expireCatchUpFailures(r *replica) {
	if !l.hasRecentCatchUpFailure(r) {
		r.snapshots.catchUpFailures = catchUpFailures{}
	}
}

// getCatchUpError returns why another replica should lead, or nil.
func (l *Loop) getCatchUpError(r *replica) error {
	if f := &r.snapshots.catchUpFailures; f.lastAt-f.firstAt >= catchUpFaultDelay.ToDuration(l.environment.ElectionTimeout) {
		return f.err
	}
	return nil
}
