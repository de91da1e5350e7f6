package termraft_test

import (
	"errors"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft"
)

// The test is not parallel, because it measures the heap of the process.
func TestDestroyedGroupLeavesOnlyItsTombstone(t *testing.T) {
	// Every host is a member of the catalog, whose record takes a quarter of the bound.
	// Queues and buffers of bounded size make a measurement vary by 200 KB, which is 70 bytes for each replica of one round.
	const hostCount, groupCount, roundCount, maxBytesPerGroup = 3, 1000, 4, 880
	limitProcessors(t)
	synctest.Test(t, func(t *testing.T) {
		c := newDirectoryCluster(t, "original", hostCount, 0)
		c.usesCallback = true
		c.configure = func(config *termraft.Config) { config.Logger = slog.New(slog.DiscardHandler) }
		c.deployGroups(nil)
		createAndDestroy := func(first groupID) int64 {
			ctx := newTimeout(t, time.Hour)
			var workers errgroup.Group
			workers.SetLimit(100)
			for id := first; id < first+groupCount; id++ {
				workers.Go(func() error {
					err := c.hosts[1].CreateGroup(ctx, id, termraft.Placement{Voters: c.hostIDs})
					return errors.Join(err, c.hosts[1].DestroyGroup(ctx, id))
				})
			}
			c.checkError(workers.Wait())
			time.Sleep(recoveryBound)
			c.callbackMachines.Clear()
			runtime.GC() // queues the cleanups of the state machines
			return measureHeapBytes()
		}
		before := createAndDestroy(1)
		var after int64
		for round := range groupID(roundCount) {
			after = createAndDestroy(1 + (round+1)*groupCount)
		}
		bytesPerGroup := (after - before) / (hostCount * groupCount * roundCount)
		t.Logf("each host keeps %d bytes for a destroyed group", bytesPerGroup)
		expectTrue(t, bytesPerGroup <= maxBytesPerGroup, "%d bytes stay, expected at most %d", bytesPerGroup, maxBytesPerGroup)
	})
}
