package termraft_test

import (
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Syncs take 2 to 6 ms, so that overlapping ones end in any order. Host 2 fails some, and then all hosts lose power.
func TestOverlappingWritesLoseNoCommittedEntry(t *testing.T) {
	type failure struct {
		operation vfs.Operation
		err       error
		count     int64
		// payloadBytes decides whether the writes are small enough to be sealed.
		payloadBytes int
	}
	failures := map[string]failure{
		"I/O error":            {vfs.OperationSync, syscall.EIO, 1, 100},
		"space in the reserve": {vfs.OperationSync, syscall.ENOSPC, 2, 100},
		"withdrawal":           {vfs.OperationWrite, syscall.ENOSPC, 1 << 30, 100},
	}
	for name, f := range maps.Clone(failures) {
		f.payloadBytes = 6 << 10
		failures[name+", unsealed"] = f
	}
	runCases(t, options{}, failures, func(t *testing.T, c *fixture, f failure) {
		var failureCount atomic.Int64
		for _, id := range c.GetHostIDs() {
			c.GetDisk(id).SetCapacity(1 << 30) // a write is withdrawn only on a volume of known size
			c.SetDiskHook(id, func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationSync && !strings.HasSuffix(path, "reserve") {
					time.Sleep(2*time.Millisecond + rand.N(4*time.Millisecond))
				}
				if id == 2 && operation == f.operation && strings.Contains(path, "segment") && failureCount.Add(-1) >= 0 {
					return f.err
				}
				return nil
			})
		}
		c.setLeader(1)
		l := c.newLoad()
		runLoad := func(duration time.Duration) {
			for endAt := time.Now().Add(duration); time.Now().Before(endAt); time.Sleep(500 * time.Microsecond) {
				l.submit(c.getReplica(hostID(1+rand.IntN(3))).ProposeAsync, newPayload(f.payloadBytes))
			}
		}
		for round := range 3 {
			before := c.GetHost(2).Stats().OverlappingSyncs
			for attemptCount := 0; c.GetHost(2).Stats().OverlappingSyncs < before+50; attemptCount++ {
				if runLoad(electionTimeout / 10); attemptCount == 100 {
					t.Fatalf("the writes of host 2 do not overlap in round %d", round)
				}
			}
			failureCount.Store(f.count)
			for failureCount.Load() > 0 && c.GetHost(2).Stats().DiskErr == nil {
				runLoad(electionTimeout / 20)
			}
			failureCount.Store(0)
			runLoad(electionTimeout / 2)
		}
		for _, id := range c.GetHostIDs() {
			c.cutPower(id)
		}
		for _, id := range c.GetHostIDs() {
			c.StartHost(id)
		}
		expectTrue(t, l.finish(1)[termraft.Committed] > 1000, "too few proposals have committed")
		expectEqual(t, "identity resets", c.sumStats(func(s termraft.Stats) uint64 { return s.IdentityResets }), 0)
	})
}

func TestHostsSealEveryWriteOnlyForConcurrentCalls(t *testing.T) {
	runCases(t, options{}, map[string]int{"concurrent calls": 20, "lone call": 1}, func(t *testing.T, c *fixture, callerCount int) {
		leader := c.setLeader(1)
		for _, id := range c.GetHostIDs() {
			c.delaySyncs(id, time.Millisecond)
		}
		time.Sleep(2 * electionTimeout) // the requests for seals from the formation of the group expire
		countSyncs := func() (totalCount, unsealedCount uint64) {
			before := c.GetHost(1).Stats()
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					for range 100 {
						_, err := leader.Propose(t.Context(), newPayload(100))
						expectTrue(t, err == nil, "Propose has failed: %v", err)
					}
				})
			}
			callers.Wait()
			after := c.GetHost(1).Stats()
			return after.Syncs - before.Syncs, after.UnsealedSyncs - before.UnsealedSyncs
		}
		countSyncs() // until the host has measured the load
		totalCount, unsealedCount := countSyncs()
		expectTrue(t, (unsealedCount < totalCount/4) == (callerCount > 1), "%d of %d writes are unsealed", unsealedCount, totalCount)
	})
}
