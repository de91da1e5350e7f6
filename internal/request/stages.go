package request

import (
	"math"
	"time"
)

// timeOffset is one more than the microseconds from Request.StartedAt to an event, or zero before the event.
type timeOffset uint32

func (r *Request) getOffset(now time.Duration) timeOffset {
	return timeOffset(min(max((now-r.StartedAt).Microseconds(), 0)+1, math.MaxUint32))
}

// getDuration returns the time until the event, or limit if that is less or the event has not happened.
func (o timeOffset) getDuration(limit time.Duration) time.Duration {
	if o == 0 {
		return limit
	}
	return min(time.Duration(o-1)*time.Microsecond, limit)
}

// SplitDuration divides the duration of a proposal that has ended at its last attempt and at its commit. A stage that
// the proposal has not reached is zero.
func (r *Request) SplitDuration(duration time.Duration) (queueTime, commitTime, applyTime time.Duration) {
	untilCommit := r.committedAfter.getDuration(duration)
	queueTime = r.attemptedAfter.getDuration(untilCommit)
	return queueTime, untilCommit - queueTime, duration - untilCommit
}
