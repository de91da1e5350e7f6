package deadline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// See journal/bugs/shortage-of-cpu-time.md. From floodAt on, each check waits for a processor behind the goroutines of a flood.
// The least timeout of a call would leave room for that delay.
func TestCallEndsWithinItsBoundWhenAFloodBeginsToDelayTheChecks(t *testing.T) {
	const electionTimeout, floodAt, delay = time.Second, 1550 * time.Millisecond, time.Second / 2
	knownissue.ExpectFailure(t, "expected it to end within 2 ET", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			w := NewWatchdog(electionTimeout, func() time.Duration {
				if time.Since(startedAt) >= floodAt {
					time.Sleep(delay)
				}
				return time.Since(startedAt)
			})
			call := &request.Request{Kind: request.KindPropose}
			w.WatchCall(call)
			time.Sleep(2 * electionTimeout)
			if !call.IsDone() {
				t.Error("the call is in progress, expected it to end within 2 ET")
			}
			time.Sleep(2 * electionTimeout) // the last check ends
		})
	})
}
