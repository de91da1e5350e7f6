package termraft_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// withTickingJob returns options whose job commits an entry every 100 ms, and counts those commits.
func withTickingJob(commitCount *atomic.Int64) options {
	return withJob(func(ctx context.Context, term *termraft.Term) error {
		for ; ; time.Sleep(100 * time.Millisecond) {
			if _, err := term.Propose(ctx, newPayload(0)); err != nil {
				return err
			}
			commitCount.Add(1)
		}
	})
}

func TestOverloadOfApplyIsRefusedAndLeavesNoBacklog(t *testing.T) {
	t.Parallel()
	for name, v := range map[string]struct {
		applyTime time.Duration
		hosts     []hostID
	}{
		"on the leader":  {10 * time.Millisecond, []hostID{1}},
		"on a follower":  {10 * time.Millisecond, []hostID{2}},
		"on every host":  {10 * time.Millisecond, []hostID{1, 2, 3}},
		"at 50 ms apply": {50 * time.Millisecond, []hostID{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			var jobCommitCount atomic.Int64
			runCluster(t, withTickingJob(&jobCommitCount), func(t *testing.T, c *fixture) {
				c.setLeader(1)
				c.openWindow(1000) // the window has known a fast state machine
				for _, host := range c.GetHostIDs() {
					c.GetStateMachine(host, 1).setHook(stepApply, func() error {
						time.Sleep(v.applyTime)
						return nil
					})
				}
				var futures []*termraft.Future
				for second := range 10 {
					countBefore := jobCommitCount.Load()
					for i := range 1000 {
						futures = append(futures, c.getReplica(v.hosts[i%len(v.hosts)]).ProposeAsync(newPayload(0)))
						time.Sleep(time.Millisecond)
					}
					expectTrue(t, jobCommitCount.Load() > countBefore, "the job committed nothing in second %d", second)
				}
				time.Sleep(electionTimeout)
				for _, host := range c.GetHostIDs() {
					startedAt := time.Now()
					_, err := c.getReplica(host).Propose(t.Context(), newPayload(0))
					requireNoError(t, errors.Join(err, c.getReplica(host).ReadBarrier(t.Context())))
					c.expectWithin("a proposal and a read after the overload", startedAt, 5*v.applyTime)
				}
				successCount := 0
				for _, future := range futures {
					if result, err := future.Wait(); err == nil {
						successCount++
					} else if result.Outcome != termraft.NotLeader || !errors.Is(err, termraft.ErrOverloaded) {
						t.Fatalf("a proposal ended with %v, expected success or a refusal", err)
					}
				}
				capacity := int(10*time.Second/v.applyTime) - int(jobCommitCount.Load())
				expectTrue(t, successCount >= capacity*9/10, "%d proposals succeeded, expected about %d", successCount, capacity)
				expectEqual(t, "failures of the job", c.getReplica(1).Jobs()[1].Failures, 0)
			})
		})
	}
}

func TestBurstOnSlowDisksCommitsWhole(t *testing.T) {
	hosts := map[string]hostID{"on the leader": 1, "on a follower": 2}
	runCases(t, options{}, hosts, func(t *testing.T, c *fixture, host hostID) {
		c.setLeader(1)
		for _, id := range c.GetHostIDs() {
			c.delaySyncs(id, 200*time.Millisecond)
		}
		c.commit(1, 0)
		time.Sleep(2 * electionTimeout)
		l := c.newLoad()
		for range 20_000 {
			l.submit(c.getReplica(host).ProposeAsync, newPayload(100))
		}
		for _, finished := range l.stop() {
			requireNoError(t, finished.err)
		}
	})
}

func TestFewRefusalsDoNotDiscardABurstThatIsDraining(t *testing.T) {
	const bytesPerSecond, payloadBytes = 16 << 20, 16 << 10
	runCluster(t, options{configure: limitFollowerBandwidth(bytesPerSecond)}, func(t *testing.T, c *fixture) {
		const burstCount = bytesPerSecond / payloadBytes
		replica := c.setLeader(1)
		l := c.newLoad()
		for range burstCount {
			l.submit(replica.ProposeAsync, newPayload(payloadBytes))
		}
		for range 20 {
			time.Sleep(electionTimeout / 20)
			l.submit(replica.ProposeAsync, newPayload(0))
		}
		count := l.finish(1)[termraft.Committed]
		expectTrue(t, count >= burstCount, "%d proposals committed, expected at least %d", count, burstCount)
	})
}
