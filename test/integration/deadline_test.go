package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// A goroutine that allocates can be parked by the garbage collector for longer than the margin of a short deadline.
func TestResultOfATimeoutDoesNotAllocate(t *testing.T) {
	runClusterAlone(t, options{}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		c.IsolateHost(1)
		appended := replica.ProposeAsync(newPayload(0))
		<-appended.Done()
		waiting := replica.ProposeAsync(newPayload(0))
		for future, outcome := range map[*termraft.Future]termraft.Outcome{
			appended: termraft.Unknown, waiting: termraft.NotLeader,
		} {
			result, err := future.Wait()
			expectOutcome(t, result, err, outcome, termraft.ErrTimeout)
			expectEqual(t, "allocations of Wait", testing.AllocsPerRun(100, func() { _, _ = future.Wait() }), 0)
		}
	})
}
