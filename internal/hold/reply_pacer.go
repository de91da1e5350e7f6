package hold

import "time"

// A server spaces its replies from minPacedCallCount calls in flight on, and fully from twice as many. An interval collects a
// latencyDivisor-th of them, so with fewer it would merge few writes. See journal/server-writes.md.
const minPacedCallCount = 4 * latencyDivisor

// ReplyPacer spaces the batches in which a server answers the calls of all its connections. The zero value is ready for use.
type ReplyPacer struct {
	// duration is the recent mean of the calls.
	duration time.Duration
}

// RecordCall notes a call that has taken duration in the host.
func (p *ReplyPacer) RecordCall(duration time.Duration) {
	p.duration = smoothLatency(p.duration, duration)
}

// GetInterval returns the least time from a batch of replyCount replies to the next, with callCount further calls in flight.
func (p *ReplyPacer) GetInterval(callCount, replyCount int) time.Duration {
	share := min(max(callCount-minPacedCallCount, 0), minPacedCallCount)
	interval := min(p.duration/latencyDivisor, MaxWriteInterval) * time.Duration(share) / minPacedCallCount
	if interval < minWriteInterval || replyCount >= amortizedCallCount {
		return 0
	}
	return interval
}
