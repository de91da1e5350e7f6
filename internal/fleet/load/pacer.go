package load

import (
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
)

const (
	// minWakeInterval bounds the generator's wake-ups to 10,000 a second; journal/fleet-load-generator.md has the
	// lateness and the CPU time of other values.
	minWakeInterval = 100 * time.Microsecond
	// maxSleep bounds the time until a cancelled context is noticed.
	maxSleep = 50 * time.Millisecond
	// maxBatchLength bounds the arrivals that share one reading of the clock.
	maxBatchLength = 256
)

// Run passes the generator's arrivals to submit once their intended time, relative to origin, has come. now is the time
// of the call. submit must not wait for replies, and must not keep the slice.
func Run(
	ctx context.Context, generator *Generator, origin time.Time, submit func(arrivals []Arrival, now time.Duration),
) error {
	timer, err := arrival.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	batch := make([]Arrival, 0, maxBatchLength)
	next, more := generator.DrawArrival()
	for more && ctx.Err() == nil {
		now := time.Since(origin)
		for batch = batch[:0]; more && next.At <= now && len(batch) < maxBatchLength; {
			batch = append(batch, next)
			next, more = generator.DrawArrival()
		}
		if len(batch) > 0 {
			submit(batch, now)
		}
		if next.At > now {
			wakeTime := min(max(next.At, now+minWakeInterval), now+maxSleep)
			if err := timer.SleepUntil(origin.Add(wakeTime)); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
