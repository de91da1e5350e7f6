package termraft_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The tests in this file run in virtual time, in which only the network and the rounds take any.

func TestJitterDoesNotHoldASequentialCaller(t *testing.T) {
	const delay, jitter, callCount = 500 * time.Microsecond, 500 * time.Microsecond, 3000
	addJitter := interceptWrites(func(hostID, []byte) { time.Sleep(delay + rand.N(jitter)) })
	runCluster(t, options{configure: addJitter}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		startedAt := time.Now()
		for range callCount {
			_, err := leader.Propose(t.Context(), newPayload(0))
			requireNoError(t, err)
		}
		if mean, roundTrip := time.Since(startedAt)/callCount, 2*delay+jitter; mean > roundTrip*11/10 {
			t.Errorf("a call takes %v, expected about the mean round trip of %v", mean, roundTrip)
		}
	})
}

func TestConcurrentCallsShareOneFrameForEachPeerAndRound(t *testing.T) {
	const hostCount, callInterval, duration = 3, 200 * time.Microsecond, time.Second
	var writeCount atomic.Int64
	countWrites := interceptWrites(func(hostID, []byte) {
		writeCount.Add(1)
		time.Sleep(time.Millisecond)
	})
	runCluster(t, options{hostCount: hostCount, configure: countWrites}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		var callers sync.WaitGroup
		proposeEverywhere := func() {
			for i := range duration / callInterval {
				replica := c.getReplica(hostID(1 + i%hostCount))
				callers.Go(func() {
					if _, err := replica.Propose(t.Context(), newPayload(0)); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(callInterval)
			}
			callers.Wait()
		}
		proposeEverywhere() // the hosts measure their links
		writeCount.Store(0)
		proposeEverywhere()
		// Without rounds, each of the six links is written once a millisecond.
		if count, limit := writeCount.Load(), int64(hostCount*(hostCount-1)*duration/(2*time.Millisecond)); count > limit {
			t.Errorf("the hosts have made %d writes, expected at most %d", count, limit)
		}
	})
}
