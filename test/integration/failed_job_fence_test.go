package termraft_test

import (
	"context"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// P3 says that a call made after the job's context is done is NotLeader. A failure ends that context within the term.
func TestCallWithTheUncancelledContextOfAFailedJobIsNotLeader(t *testing.T) {
	contexts := make(chan context.Context, 1)
	runJob := func(ctx context.Context, term *termraft.Term) error {
		if term.Status().Leader != 2 {
			return nil
		}
		select {
		case contexts <- ctx:
			return errInjected
		default:
			return nil
		}
	}
	runCluster(t, options{newJobs: func(*machine) []termraft.Job { return makeJobs("failing", runJob) }}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(2)
		ctx := <-contexts
		<-ctx.Done()
		expectEqual(t, "cause of the cancellation", context.Cause(ctx), errInjected)
		_, err := replica.Propose(context.WithoutCancel(ctx), newPayload(0))
		expectTrue(t, err != nil, "the proposal of the failed job has committed")
		expectError(t, err, termraft.ErrNotLeader)
	})
}
