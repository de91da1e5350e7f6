package termraft_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestBadSectorInLeaderSnapshotIsRepaired(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		_, err := leader.Propose(t.Context(), newPaddingCommand(1<<20))
		requireNoError(t, err)
		_, err = leader.Snapshot(t.Context())
		requireNoError(t, err)
		time.Sleep(5 * electionTimeout)
		var badPath atomic.Value
		c.SetDiskHook(1, func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationRead && strings.Contains(path, "snapshot-") &&
				(badPath.CompareAndSwap(nil, path) || badPath.Load() == path) {
				return syscall.EIO
			}
			return nil
		})
		c.WipeHost(3)
		c.expectSameState(3)
		expectTrue(t, badPath.Load() != nil, "the snapshot file was never read")
	})
}
