package termraft_test

import (
	"math/rand/v2"
	"strings"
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
	}
	failures := map[string]failure{
		"I/O error":            {vfs.OperationSync, syscall.EIO, 1},
		"space in the reserve": {vfs.OperationSync, syscall.ENOSPC, 2},
		"withdrawal":           {vfs.OperationWrite, syscall.ENOSPC, 1 << 30},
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
				l.submit(c.getReplica(hostID(1+rand.IntN(3))).ProposeAsync, newPayload(100))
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
