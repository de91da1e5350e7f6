// Package deadline ends every call early enough for it to return within two election timeouts.
package deadline

import "time"

// minSchedulingMargin is an ordinary scheduling delay. It matters only at short election timeouts.
const minSchedulingMargin = 50 * time.Millisecond

// GetCheckInterval returns the time between two checks of the calls in progress.
func GetCheckInterval(electionTimeout time.Duration) time.Duration {
	return checkInterval.ToDuration(electionTimeout)
}

// GetTimeout returns the age from which a check ends a call. lateness is by how much recent checks were late. What
// remains of two election timeouts is the margin for the next check and for waking the caller. Lateness adds to the
// margin, because a host that is always late needs the fixed part for an unusual delay as much as any other.
func GetTimeout(electionTimeout, lateness time.Duration) time.Duration {
	margin := max(minMargin.ToDuration(electionTimeout), min(minSchedulingMargin, maxMargin.ToDuration(electionTimeout)))
	timeout := callBound.ToDuration(electionTimeout) - GetCheckInterval(electionTimeout) - margin - 4*lateness
	return max(timeout, minCallTimeout.ToDuration(electionTimeout))
}
