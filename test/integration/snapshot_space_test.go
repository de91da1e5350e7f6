package termraft_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const largeStateBytes = 8 << 20

// leaveAvailableSpace lets another program take all but about byteCount of the available space of hosts.
func (c *fixture) leaveAvailableSpace(byteCount int64, hosts ...hostID) {
	c.t.Helper()
	time.Sleep(2 * time.Second)
	for _, host := range hosts {
		file, err := c.GetDisk(host).Create(foreignPath)
		requireNoError(c.t, err)
		requireNoError(c.t, vfs.ExtendFile(file, 0, c.GetHost(host).Stats().DiskAvailableBytes-byteCount))
		requireNoError(c.t, errors.Join(file.Sync(), file.Close(), c.GetDisk(host).SyncDirectory("/")))
	}
	time.Sleep(2 * time.Second)
}

func TestSnapshotThatDoesNotFitStopsNoOtherGroup(t *testing.T) {
	o := options{groupCount: 2, configure: func(config *termraft.Config) {
		config.SnapshotLogBytes = 16 << 10
		config.SnapshotBytesPerSecond = 4 << 20
	}}
	availableBytes := map[string]int64{"first snapshot": 4 << 20, "successor": 13 << 20}
	runCases(t, o, availableBytes, func(t *testing.T, c *fixture, availableBytes int64) {
		c.limitVolumes()
		c.waitForLeaders()
		c.leaveAvailableSpace(availableBytes, 1, 2, 3)
		l := c.newLoad()
		l.addClient(1, 2, 20*time.Millisecond, 0)
		c.Propose(1, newPaddingCommand(largeStateBytes))
		for range 30 {
			_, _ = c.getReplica(1).Propose(t.Context(), newPayload(32<<10)) // group 1 itself may be refused
			time.Sleep(time.Second)
		}
		expectError(t, c.saveSnapshot(), syscall.ENOSPC)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetDisk(host).Remove(foreignPath))
		}
		time.Sleep(2 * time.Second)
		requireNoError(t, c.saveSnapshot())
		l.finishWithoutErrors(1, electionTimeout)
	})
}

func TestLogThatCannotBeCompactedLeavesSpaceToOtherGroups(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.setLeader(1)
		c.waitForLeaders()
		c.leaveAvailableSpace(7<<20, 1, 2, 3)
		c.Propose(1, newPaddingCommand(largeStateBytes))
		l := c.newLoad()
		l.addClient(1, 2, 20*time.Millisecond, 0)
		var err error
		for range 200 {
			_, err = c.getReplica(1).Propose(t.Context(), newPayload(64<<10))
			time.Sleep(electionTimeout / 10)
		}
		expectError(t, err, termraft.ErrDiskFull)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetDisk(host).Remove(foreignPath))
		}
		l.finishWithoutErrors(1, electionTimeout)
	})
}

func TestLearnerFetchesNoSnapshotThatWouldFillItsDisk(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.waitForLeaders()
		leader := c.setLeader(1)
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		requireNoError(t, c.GetHost(3).DeleteGroup(t.Context(), 1))
		c.leaveAvailableSpace(largeStateBytes/2, 3)
		c.Propose(1, newPaddingCommand(largeStateBytes))
		for _, host := range []hostID{1, 2} {
			_, err := c.getReplica(host).Snapshot(t.Context())
			requireNoError(t, err)
		}
		time.Sleep(3 * electionTimeout)
		c.RestartHost(3)
		c.waitWithin(recoveryBound, "group 2 commits", func() bool {
			_, err := c.GetGroup(3, 2).Propose(t.Context(), newPayload(0))
			return err == nil
		})
		l := c.newLoad()
		l.addClient(3, 2, 20*time.Millisecond, 0)
		_ = leader.AddMember(newTimeout(t, 10*electionTimeout), 3) // it cannot finish yet
		c.expectLog("not fetching a snapshot", "host=3")
		requireNoError(t, c.GetDisk(3).Remove(foreignPath))
		c.waitForVoters(1, 2, 3)
		l.finishWithoutErrors(3, electionTimeout)
	})
}
