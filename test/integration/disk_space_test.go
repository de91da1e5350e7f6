package termraft_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	volumeBytes = 32 << 20
	// foreignPath is the file of another program on a host's volume.
	foreignPath = "/foreign"
)

// limitVolumes gives each disk a capacity, and waits until the hosts have measured it.
func (c *fixture) limitVolumes() {
	for _, host := range c.GetHostIDs() {
		c.GetDisk(host).SetCapacity(volumeBytes)
		c.WaitUntil("the volume is measured", func() bool { return c.GetHost(host).Stats().DiskCapacityBytes > 0 })
	}
}

// takeFreeSpace extends foreignPath until the volumes of hosts have no free byte.
func (c *fixture) takeFreeSpace(hosts ...hostID) {
	c.t.Helper()
	for _, host := range hosts {
		file, err := c.GetDisk(host).Create(foreignPath)
		if err != nil {
			file, err = c.GetDisk(host).Open(foreignPath)
		}
		requireNoError(c.t, err)
		expectError(c.t, vfs.ExtendFile(file, 0, volumeBytes), syscall.ENOSPC)
		requireNoError(c.t, errors.Join(file.Sync(), file.Close(), c.GetDisk(host).SyncDirectory("/")))
	}
}

func (c *fixture) waitForFullDisks(hosts ...hostID) {
	c.t.Helper()
	c.WaitUntil("the disks are full", func() bool {
		return !slices.ContainsFunc(hosts, func(host hostID) bool { return !c.GetHost(host).Stats().DiskFull })
	})
}

// proposeUntilRefused sends bursts to group 1 through all hosts, until one is refused. No call may fail to commit
// for another reason.
func (c *fixture) proposeUntilRefused() {
	c.t.Helper()
	term := c.setLeader(1).Status().Term
	for range 20 {
		var futures []*termraft.Future
		for i := range 48 {
			futures = append(futures, c.getReplica(hostID(i%3+1)).ProposeAsync(newPayload(128<<10)))
		}
		isRefused := false
		for i, future := range futures {
			if result, err := future.Wait(); err != nil && result.Outcome == termraft.Committed {
				// The volume of the calling follower has filled up before those of the other two hosts.
				expectError(c.t, err, request.ErrNotStored)
				expectTrue(c.t, c.GetHost(hostID(i%3+1)).Stats().DiskFull, "host %d has space, but reports %v", i%3+1, err)
			} else if err != nil {
				expectError(c.t, err, termraft.ErrDiskFull)
				// As with ErrOverloaded, a call stays Unknown if the previous leader has not answered it.
				hasNewTerm := max(c.getStatus(1).Term, c.getStatus(2).Term, c.getStatus(3).Term) > term
				expectTrue(c.t, result.Outcome == termraft.NotLeader || hasNewTerm, "the outcome is %v", result.Outcome)
				isRefused = true
			}
		}
		if isRefused {
			return
		}
	}
	c.t.Fatal("no proposal was refused")
}

func (c *fixture) saveSnapshot() error {
	_, err := c.getReplica(1).Snapshot(c.t.Context())
	return err
}

// setSnapshotError makes the snapshots of group 1 fail with err, so that its log stays live.
func (c *fixture) setSnapshotError(err error) {
	for _, host := range c.GetHostIDs() {
		c.GetStateMachine(host, 1).setHook(stepSnapshot, func() error { return err })
	}
}

// fillVolumesWithLog fills all volumes with the log of group 1, and checks that they keep free space.
func (c *fixture) fillVolumesWithLog() {
	c.t.Helper()
	c.limitVolumes()
	c.waitForLeaders()
	c.setSnapshotError(errInjected)
	c.proposeUntilRefused()
	for _, host := range c.GetHostIDs() {
		stats := c.GetHost(host).Stats()
		requireNoError(c.t, stats.DiskErr)
		expectTrue(c.t, stats.DiskBytes > volumeBytes/2, "host %d refuses with a log of %d bytes", host, stats.DiskBytes)
		expectTrue(c.t, c.GetDisk(host).UsedBytes() < volumeBytes, "the volume of host %d has no free space", host)
	}
}

func TestLogThatFillsEveryVolumeIsRefusedAndThenCompacted(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(_ *testing.T, c *fixture) {
		c.fillVolumesWithLog()
		c.setSnapshotError(nil)
		c.expectRecovery(1)
		c.expectSameState(1, 2, 3)
	})
}

func TestDeleteGroupFreesFullVolumes(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.fillVolumesWithLog()
		c.takeFreeSpace(1, 2, 3)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetHost(host).DeleteGroup(newTimeout(t, callBound), 1))
		}
		c.expectRecovery(1)
		c.WaitUntil("the space is free", func() bool { return c.GetHost(1).Stats().DiskAvailableBytes > volumeBytes/2 })
	})
}

func TestLogIsCompactedBeforeASmallVolumeFills(t *testing.T) {
	rareSnapshots := func(config *termraft.Config) { config.SnapshotLogBytes = 8 * volumeBytes }
	runCluster(t, options{groupCount: 2, configure: rareSnapshots}, func(_ *testing.T, c *fixture) {
		c.limitVolumes()
		c.setLeader(1)
		for range 2 * volumeBytes >> 19 {
			c.commit(4, 128<<10)
			time.Sleep(electionTimeout / 10)
		}
	})
}

func TestReserveServesAClusterWhoseVolumesAnotherProgramHasFilled(t *testing.T) {
	runCluster(t, options{groupCount: 3}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.waitForLeaders()
		c.Propose(1, newPaddingCommand(6<<20))
		c.WaitForReplicas(1)
		requireNoError(t, c.saveSnapshot())
		c.commit(1, 0)
		time.Sleep(2 * time.Second)
		for range 3 {
			c.takeFreeSpace(1, 2, 3)
			c.restartAll()
			c.WaitForLeader(1)
		}
		c.WaitForReplicas(1)
		for _, host := range c.GetHostIDs() {
			result, err := c.getReplica(host).Propose(t.Context(), newPayload(0))
			expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrDiskFull)
			expectTrue(t, termraft.IsRetryable(err), "%v is not retryable", err)
			requireNoError(t, c.getReplica(host).ReadBarrier(t.Context()))
		}
		ctx := newTimeout(t, 2*recoveryBound)
		for _, operation := range []func() error{
			c.saveSnapshot,
			func() error { return c.GetGroup(1, 2).RemoveMember(ctx, 3) },
			func() error { return c.GetHost(3).DeleteGroup(ctx, 2) },
			func() error { return c.GetHost(2).DestroyGroup(ctx, 3) },
		} {
			requireNoError(t, operation())
			time.Sleep(time.Second)
			c.takeFreeSpace(1, 2, 3)
		}
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetDisk(host).Remove(foreignPath))
		}
		c.expectRecovery(1)
		c.expectSameState(1, 2, 3)
		expectEqual(t, "identity resets", c.sumStats(func(s termraft.Stats) uint64 { return s.IdentityResets }), 0)
	})
}

// Two payloads fit on the volume, but not three: the one being written must count as the reserved one.
func TestSnapshotInReservedSpaceCausesNoRefusal(t *testing.T) {
	slowSnapshots := func(config *termraft.Config) { config.SnapshotBytesPerSecond = 4 << 20 }
	runCluster(t, options{hostCount: 1, configure: slowSnapshots}, func(t *testing.T, c *fixture) {
		c.GetDisk(1).SetCapacity(24 << 20)
		c.Propose(1, newPaddingCommand(8<<20))
		for range 3 {
			requireNoError(t, c.saveSnapshot())
			c.commit(1, 0)
		}
	})
}

func TestLeaderWithSpaceRefusesForAFullMajority(t *testing.T) {
	runCluster(t, options{hostCount: 5, voterCount: 5}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		leader := c.setLeader(1)
		c.takeFreeSpace(3, 4)
		c.waitForFullDisks(3, 4)
		c.commit(1, 0)
		c.takeFreeSpace(5)
		c.waitForFullDisks(5)
		time.Sleep(electionTimeout / 2)
		for _, host := range []hostID{1, 2} {
			payload := newPayload(0)
			result, err := c.getReplica(host).Propose(t.Context(), payload)
			expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrDiskFull)
			defer c.ledger.expectAbsent(payload)
		}
		// The change needs host 3 or 4, which must first store the command that they have refused.
		c.CrashHost(5)
		requireNoError(t, leader.RemoveMember(newTimeout(t, recoveryBound), 5))
	})
}

func TestFollowerLearnsTheResultOfTheProposalThatFillsItsVolume(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.setLeader(1)
		c.GetDisk(3).SetCapacity(c.GetDisk(3).UsedBytes() - 2<<20)
		time.Sleep(3 * time.Second)
		payload := newPayload(int(c.GetHost(3).Stats().DiskAvailableBytes))
		_, err := c.getReplica(3).Propose(t.Context(), payload)
		requireNoError(t, err)
		c.waitForFullDisks(3)
	})
}

func TestFullLeaderHandsOverAndKeepsItsReserve(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.setLeader(1)
		c.setSnapshotError(errInjected)
		l := c.newLoad()
		l.addClient(2, 1, 10*time.Millisecond, 16<<10)
		c.takeFreeSpace(1)
		c.waitWithin(callBound, "another host leads", func() bool { return c.WaitForLeader(1) != 1 })
		time.Sleep(5 * electionTimeout)
		l.cancel()
		requireNoError(t, c.GetHost(1).Stats().DiskErr)
		c.expectLog("level=ERROR", "host=1", termraft.ErrDiskFull.Error())
		requireNoError(t, c.GetDisk(1).Remove(foreignPath))
		l.finishWithoutErrors(2, electionTimeout)
		c.expectSameState(1, 2, 3)
	})
}

func TestIdleHostReleasesTheSpaceOfADeletedGroup(t *testing.T) {
	cases := map[string]bool{"running": false, "restarted": true}
	runCases(t, options{hostCount: 1, groupCount: 2}, cases, func(t *testing.T, c *fixture, restarts bool) {
		c.waitForLeaders()
		c.Propose(1, newPaddingCommand(4<<20))
		requireNoError(t, c.saveSnapshot())
		c.setSnapshotError(errInjected)
		for range 48 {
			c.commit(1, 1<<20)
			c.Propose(2, newPayload(0)) // so that every segment has a live record
		}
		expected := c.GetStateMachine(1, 2).getState()
		requireNoError(t, c.GetHost(1).DeleteGroup(t.Context(), 1))
		if restarts {
			c.RestartHost(1)
		}
		c.waitWithin(recoveryBound, "the space is free", func() bool { return c.GetDisk(1).UsedBytes() < 2<<20 })
		time.Sleep(2 * time.Second)
		syncCount := c.GetHost(1).Stats().Syncs
		time.Sleep(time.Minute)
		expectEqual(t, "sync count of the idle host", c.GetHost(1).Stats().Syncs, syncCount)
		c.RestartHost(1)
		c.WaitUntil("group 2 is restored", func() bool { return c.GetStateMachine(1, 2).getState() == expected })
	})
}

// appendBeyondReserve leaves each host with commands of group 1 that it has appended, and that exceed its reserve.
func (c *fixture) appendBeyondReserve() {
	c.t.Helper()
	c.setLeader(1)
	c.openWindow(1000)
	wait, open := newGate(c.t)
	for _, host := range c.GetHostIDs() {
		c.SetDiskHook(host, func(vfs.Operation, string) error {
			wait()
			return nil
		})
	}
	c.getReplica(1).ProposeAsync(newPayload(0)) // occupies the writers
	time.Sleep(10 * time.Millisecond)
	c.getReplica(1).ProposeAsync(newPayload(volumeBytes / 5))
	time.Sleep(10 * time.Millisecond)
	c.takeFreeSpace(c.GetHostIDs()...)
	open()
	c.waitForFullDisks(c.GetHostIDs()...)
}

func TestCommandsBeyondTheReserveDoNotBlockTheLog(t *testing.T) {
	remedies := map[string]func(*fixture, hostID) error{
		"deletion": func(c *fixture, host hostID) error {
			c.takeFreeSpace(host)
			return c.GetHost(host).DeleteGroup(newTimeout(c.t, callBound), 1)
		},
		"compaction": func(c *fixture, _ hostID) error {
			c.setSnapshotError(nil)
			return nil
		},
		"more space": func(c *fixture, host hostID) error {
			return errors.Join(c.GetDisk(host).Remove(foreignPath), c.GetDisk(host).SyncDirectory("/"))
		},
	}
	runCases(t, options{groupCount: 2}, remedies, func(t *testing.T, c *fixture, applyRemedy func(*fixture, hostID) error) {
		c.limitVolumes()
		c.waitForLeaders()
		c.setSnapshotError(errInjected)
		for range 128 {
			c.commit(1, volumeBytes/256)
		}
		c.appendBeyondReserve()
		time.Sleep(3 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetHost(host).Stats().DiskErr)
			requireNoError(t, c.GetGroup(host, 2).ReadBarrier(t.Context()))
			requireNoError(t, applyRemedy(c, host))
		}
		for _, group := range c.GetHost(1).Groups() {
			c.waitWithin(2*recoveryBound, "the group commits", func() bool {
				_, err := group.Propose(t.Context(), newPayload(0))
				return err == nil
			})
		}
		c.restartAll()
		c.WaitForReplicas(2)
		expectEqual(t, "identity resets", c.sumStats(func(s termraft.Stats) uint64 { return s.IdentityResets }), 0)
	})
}

func TestHostStartsOnAFullVolumeAfterAWriteLargerThanItsReserve(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.setLeader(1)
		c.setSnapshotError(errInjected)
		c.commit(1, volumeBytes/5)
		expected := c.GetStateMachine(1, 1).getState()
		c.CrashHost(1)
		c.takeFreeSpace(1)
		for range 2 {
			c.StartHost(1)
			c.WaitUntil("the log is replayed", func() bool { return c.GetStateMachine(1, 1).getState() == expected })
			expectEqual(t, "identity resets", c.GetHost(1).Stats().IdentityResets, 0)
			c.CrashHost(1)
		}
	})
}
