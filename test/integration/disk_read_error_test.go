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
	checkUnreadableSnapshotIsRepaired(t, syscall.EIO, func(c *fixture) {
		c.WipeHost(3)
		c.expectSameState(3)
	})
}

// checkUnreadableSnapshotIsRepaired calls expectRepair while each read of the snapshot file of host 1 fails with readErr.
func checkUnreadableSnapshotIsRepaired(t *testing.T, readErr error, expectRepair func(*fixture)) {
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
				return readErr
			}
			return nil
		})
		expectRepair(c)
		expectTrue(t, badPath.Load() != nil, "the snapshot file was never read")
	})
}
