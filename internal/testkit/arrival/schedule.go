package arrival

import (
	"context"
	"time"
)

const (
	// DefaultMinSleep bounds the generator's wake-ups to 10,000 a second; journal/fleet-load-generator.md has the
	// lateness and the CPU time of other values.
	DefaultMinSleep = 100 * time.Microsecond
	// maxSleep bounds the time until a cancelled context is noticed.
	maxSleep = 50 * time.Millisecond
	// maxBatchLength bounds the arrivals that share one reading of the clock.
	maxBatchLength = 256
)

// Schedule is an open-loop load whose requests have the type T.
type Schedule[T any] struct {
	// Origin is time 0.
	Origin time.Time
	// MinSleep bounds the rate of wake-ups.
	MinSleep time.Duration
	// DrawRequest returns the next request and its intended time, or false after the last one.
	DrawRequest func() (request T, at time.Duration, exists bool)
}

// Run passes the requests to submit once their intended time has come. now is the time of the call. submit must not
// wait for replies, and must not keep the slice.
func (s Schedule[T]) Run(ctx context.Context, submit func(requests []T, now time.Duration)) error {
	timer, err := NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	batch := make([]T, 0, maxBatchLength)
	next, nextAt, more := s.DrawRequest()
	for more && ctx.Err() == nil {
		now := time.Since(s.Origin)
		for batch = batch[:0]; more && nextAt <= now && len(batch) < maxBatchLength; {
			batch = append(batch, next)
			next, nextAt, more = s.DrawRequest()
		}
		if len(batch) > 0 {
			submit(batch, now)
		}
		if nextAt > now {
			wakeTime := min(max(nextAt, now+s.MinSleep), now+max(maxSleep, s.MinSleep))
			if err := timer.SleepUntil(s.Origin.Add(wakeTime)); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
