package termraft_test

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Host 3 cannot apply its committed proposal, because its snapshot is damaged and it cannot store another.
func TestRemovedReplicaWithADamagedSnapshotReleasesItsCalls(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.compactLog(2 << 20)
		c.StopHost(3)
		requireNoError(t, c.GetDisk(3).FlipBit(c.listFiles(3, "snapshots")[0], 8<<20))
		c.StartHost(3)
		c.SetDiskHook(3, func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationCreate && strings.Contains(path, "snapshots") {
				return errInjected
			}
			return nil
		})
		time.Sleep(electionTimeout)
		future := c.getReplica(3).ProposeAsync(newPayload(0))
		result, _ := future.Wait()
		expectEqual(t, "outcome", result.Outcome, termraft.Committed)
		reference := weak.Make(future)
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		time.Sleep(20 * electionTimeout)
		runtime.GC()
		expectTrue(t, reference.Value() == nil, "the host still references the finished call")
	})
}
