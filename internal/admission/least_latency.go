package admission

import "time"

// leastLatencyLifetime is the number of election timeouts after which a doubtful leastLatency is measured again.
const leastLatencyLifetime = 2

// leastLatency measures a window's commit latency without the queues that it causes itself. The host's estimates would
// not do, because a flood raises them. If the latency has really risen, a limit that relies on it falls until the
// window's proposals are unqueued, and so measure it again.
type leastLatency struct {
	value, measuredAt, recordedAt time.Duration
	// periodLeast is the least of the consecutive unqueued commits since periodStart, which is zero without any.
	periodLeast, periodStart time.Duration
}

// recordCommit takes note of c. isUnqueued says that the window was too small to delay it.
func (l *leastLatency) recordCommit(now, electionTimeout time.Duration, c *Completion, isUnqueued bool) {
	// The state of a window that has been idle says nothing about the present.
	isOutdated := now-l.recordedAt > electionTimeout
	l.value, l.recordedAt = min(l.value, c.CommitLatency), now
	if !isUnqueued {
		l.periodStart = 0
		if now-l.measuredAt > leastLatencyLifetime*electionTimeout && l.value > 2*c.FixedLatency {
			// A value from a time of general delay would let the flood prolong that delay for good.
			l.value, l.measuredAt = c.FixedLatency, now
		}
		return
	}
	if l.periodStart == 0 || isOutdated {
		l.periodStart, l.periodLeast = now, c.CommitLatency
	}
	l.periodLeast = min(l.periodLeast, c.CommitLatency)
	// A pause of one host raises the latency for a shorter time.
	if isOutdated || now-l.periodStart >= electionTimeout/burstDurationDivisor {
		l.value, l.measuredAt, l.periodStart = l.periodLeast, now, 0
	}
}
