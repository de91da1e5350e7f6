package termraft_test

import (
	"context"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// snapshotSizes covers a snapshot that is stored inside the log, and one that is a file and is sent in chunks.
var snapshotSizes = map[string]int{"small": 100, "large": 3 << 20}

// compactLog gives group 1 a snapshot of size bytes on every running member, and lets them drop the log before it.
func (c *fixture) compactLog(size int) {
	c.t.Helper()
	c.Propose(1, newPaddingCommand(size))
	c.WaitForReplicas(1)
	for _, member := range c.getStatus(c.WaitForLeader(1)).Members {
		if replica := c.getReplica(member.HostID); replica != nil {
			_, err := replica.Snapshot(c.t.Context())
			requireNoError(c.t, err)
		}
	}
	time.Sleep(5 * electionTimeout)
}

func (c *fixture) listFiles(host hostID, directory string) (paths []string) {
	c.t.Helper()
	directory = path.Join(termrafttest.DataDir, directory)
	names, err := c.GetDisk(host).ListDirectory(directory)
	requireNoError(c.t, err)
	for _, name := range names {
		paths = append(paths, path.Join(directory, name))
	}
	return paths
}

func countCalls(count *atomic.Int64) func() error {
	return func() error {
		count.Add(1)
		return nil
	}
}

func TestRestartRestoresTheSnapshotAndReplaysTheRest(t *testing.T) {
	runCases(t, options{}, snapshotSizes, func(t *testing.T, c *fixture, size int) {
		leader := c.setLeader(1)
		var closeCount, applyCount, restoreCount atomic.Int64
		c.GetStateMachine(1, 1).setHook(stepClose, countCalls(&closeCount))
		for range 3 {
			written := c.Propose(1, newPaddingCommand(size))
			for range 2 {
				index, err := leader.Snapshot(t.Context())
				requireNoError(t, err)
				expectEqual(t, "snapshot index", index, written.Index)
			}
		}
		expectEqual(t, "closed views", closeCount.Load(), 3)
		c.commit(5, 0)
		time.Sleep(electionTimeout)
		expectTrue(t, len(c.listFiles(1, "snapshots")) <= 1, "old snapshot files remain")
		c.CrashHost(1)
		c.startPrepared(1, func(m *machine) {
			m.setHook(stepApply, countCalls(&applyCount))
			m.setHook(stepRestore, countCalls(&restoreCount))
		})
		c.expectSameState(1, 2, 3)
		expectEqual(t, "restores and applies", [2]int64{restoreCount.Load(), applyCount.Load()}, [2]int64{1, 5})
	})
}

func TestSnapshotsAreAutomaticAndDoNotBlockApply(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		wait, open := newGate(t)
		c.GetStateMachine(1, 1).setHook(stepWrite, func() error {
			wait()
			return nil
		})
		l := c.newLoad()
		l.addClient(1, 1, 50*time.Millisecond, 8<<10)
		time.Sleep(electionTimeout)
		_, err := leader.Snapshot(newTimeout(t, 5*electionTimeout))
		expectError(t, err, context.DeadlineExceeded)
		expectEqual(t, "snapshots while WriteTo blocks", c.GetHost(1).Stats().SnapshotsSaved, 0)
		open()
		c.WaitUntil("host 1 has saved three snapshots", func() bool { return c.GetHost(1).Stats().SnapshotsSaved >= 3 })
		l.finishWithoutErrors(1, electionTimeout/10)
	})
}

func TestSnapshotBytesPerSecondLimitsTheWriteRate(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.SnapshotBytesPerSecond = 1 << 20 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.Propose(1, newPaddingCommand(8<<20))
		startedAt := time.Now()
		_, err := leader.Snapshot(t.Context())
		requireNoError(t, err)
		elapsed := time.Since(startedAt)
		expectTrue(t, elapsed > 7*time.Second && elapsed < 9*time.Second, "8 MiB took %v at 1 MiB/s", elapsed)
	})
}

func failByError() error { return errInjected }
func failByPanic() error { panic(errInjected) }

func TestFailedSnapshotCompactsNothingAndIsRetried(t *testing.T) {
	type failure struct {
		step step
		fail func() error
	}
	runCases(t, options{}, map[string]failure{
		"Snapshot fails": {stepSnapshot, failByError}, "Snapshot panics": {stepSnapshot, failByPanic},
		"WriteTo fails": {stepWrite, failByError}, "WriteTo panics": {stepWrite, failByPanic},
		"Close fails": {stepClose, failByError},
	}, func(t *testing.T, c *fixture, f failure) {
		leader, m := c.setLeader(1), c.GetStateMachine(1, 1)
		m.setHook(f.step, f.fail)
		c.CrashHost(3)
		c.commit(100, 4<<10)
		_, err := leader.Snapshot(t.Context())
		expectMessage(t, err, errInjected.Error())
		c.expectLog("level=WARN", "snapshot failed", errInjected.Error())
		time.Sleep(10 * electionTimeout)
		c.StartHost(3)
		c.expectSameState(3)
		expectEqual(t, "snapshots received", c.GetHost(3).Stats().SnapshotsReceived, 0)
		m.setHook(f.step, nil)
		c.WaitUntil("a snapshot is saved", func() bool { return c.GetHost(1).Stats().SnapshotsSaved > 0 })
	})
}

func TestFailedRestoreServesNothingAndIsRetried(t *testing.T) {
	runCases(t, options{}, map[string]func() error{"error": failByError, "panic": failByPanic},
		func(t *testing.T, c *fixture, fail func() error) {
			c.setLeader(1)
			c.compactLog(100)
			c.CrashHost(3)
			c.startPrepared(3, func(m *machine) { m.setHook(stepRestore, fail) })
			c.commit(10, 0)
			replica, m := c.getReplica(3), c.GetStateMachine(3, 1)
			expectTrue(t, replica.ReadBarrier(t.Context()) != nil, "a read succeeded")
			expectTrue(t, replica.TransferLeadership(t.Context(), 3) != nil, "the replica became the leader")
			expectMessage(t, replica.Status().Err, "restore", errInjected.Error())
			expectEqual(t, "state", m.getState(), state{})
			m.setHook(stepRestore, nil)
			c.expectRecovery(3)
			c.expectSameState(3)
			c.waitWithin(electionTimeout/5, "the status has no error", func() bool { return replica.Status().Err == nil })
		})
}

func TestApplyPanicHaltsOnlyThatReplica(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		halted := c.setLeader(1)
		appliedIndex := halted.Status().AppliedIndex
		c.GetStateMachine(1, 1).setHook(stepApply, failByError)
		result, err := halted.Propose(t.Context(), newPayload(0))
		expectOutcome(t, result, err, termraft.Committed, termraft.ErrHalted)
		result, err = halted.Propose(t.Context(), newPayload(0))
		expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrHalted)
		expectError(t, halted.ReadBarrier(t.Context()), termraft.ErrHalted)
		expectMessage(t, halted.Status().Err, fmt.Sprint("entry ", appliedIndex+1), errInjected.Error())
		c.expectLog("level=ERROR", "halted", "machine_test.go")
		c.waitWithin(callBound, "another host leads", func() bool { return c.WaitForLeader(1) != 1 })
		c.GetStateMachine(1, 1).setHook(stepApply, nil)
		c.commit(10, 0)
		_, err = c.GetGroup(1, 2).Propose(t.Context(), nil)
		requireNoError(t, err)
		expectEqual(t, "AppliedIndex", halted.Status().AppliedIndex, appliedIndex)
		requireNoError(t, halted.Stop(t.Context()))
		_, err = c.GetHost(1).StartGroup(c.NewGroupConfig(1, 1))
		requireNoError(t, err)
		c.expectSameState(1)
	})
}

// A deposed leader's uncommitted entries extend past the index of the snapshot that it then needs. One install must
// replace them, also across a restart.
func TestF24SnapshotReplacesAConflictingLog(t *testing.T) {
	runCases(t, options{}, snapshotSizes, func(t *testing.T, c *fixture, size int) {
		c.setLeader(1)
		term := c.getTerm(1)
		c.IsolateHost(1)
		for range 100 {
			term.ProposeAsync(nil)
		}
		time.Sleep(callBound)
		c.CrashHost(1)
		c.compactLog(size)
		c.HealNetwork()
		c.StartHost(1)
		c.commit(5, 0)
		c.expectSameState(1)
		expectEqual(t, "snapshots received", c.GetHost(1).Stats().SnapshotsReceived, 1)
		c.RestartHost(1)
		c.expectSameState(1)
		expectEqual(t, "entry count", c.GetStateMachine(1, 1).getState().EntryCount, 6)
	})
}

// crashAtOperation crashes host just before its nth disk operation after prepare, or else when isFinished returns true.
// It reports whether that operation was reached.
func (c *fixture) crashAtOperation(host hostID, n int64, prepare func(), isFinished func() bool) bool {
	c.t.Helper()
	wait, open := newGate(c.t)
	defer open()
	var count atomic.Int64
	c.SetDiskHook(host, func(vfs.Operation, string) error {
		if count.Add(1) >= n {
			wait()
		}
		return nil
	})
	prepare()
	c.WaitUntil("the disk operation is reached", func() bool { return count.Load() >= n || isFinished() })
	c.CrashHost(host)
	c.RepairDisk(host)
	return count.Load() >= n
}

// A follower loses power before each disk operation of a snapshot install in turn. It must start unaided with the old
// state or the new one, keep its identity, and catch up.
func TestF25CrashAtEveryStepOfASnapshotInstall(t *testing.T) {
	runCases(t, options{seed: 25}, map[string]int{"in the log": 100, "in a file": 260 << 10},
		func(t *testing.T, c *fixture, size int) {
			c.setLeader(1)
			for n, isReached := int64(1), true; isReached; n++ {
				c.CrashHost(3)
				c.compactLog(size)
				index := c.getStatus(1).CommitIndex
				c.IsolateHost(3)
				c.StartHost(3)
				time.Sleep(electionTimeout / 2)
				isReached = c.crashAtOperation(3, n, c.HealNetwork, func() bool { return c.getStatus(3).AppliedIndex >= index })
				c.StartHost(3)
				c.expectSameState(3)
				expectEqual(t, "identity resets", c.GetHost(3).Stats().IdentityResets, 0)
				expectTrue(t, isReached || n > 2, "the install took only %d disk operations", n)
			}
			time.Sleep(electionTimeout)
			expectTrue(t, len(c.listFiles(3, "snapshots")) <= 1, "partial snapshot files remain")
		})
}

// A transfer takes 16 s, while the log outgrows the snapshot every 4 s. The follower must not chase newer snapshots.
func TestF26SlowTransferOutlastsSeveralSnapshots(t *testing.T) {
	var isSlow atomic.Bool
	o := options{configure: interceptWrites(func(to hostID, data []byte) {
		if to == 3 && isSlow.Load() {
			time.Sleep(time.Duration(len(data)) * time.Second / (128 << 10))
		}
	})}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		c.compactLog(2 << 20)
		isSlow.Store(true)
		c.StartHost(3)
		l, savedBefore := c.newLoad(), c.GetHost(2).Stats().SnapshotsSaved
		l.addClient(1, 1, 60*time.Millisecond, 64<<10)
		c.WaitUntil("the snapshot has arrived", func() bool { return c.GetHost(3).Stats().SnapshotsReceived > 0 })
		isSlow.Store(false)
		savedCount := c.GetHost(2).Stats().SnapshotsSaved - savedBefore
		expectTrue(t, savedCount >= 3, "the transfer spanned only %d snapshots", savedCount)
		c.WaitForReplicas(1)
		l.finishWithoutErrors(3, electionTimeout/10)
		expectEqual(t, "snapshots received", c.GetHost(3).Stats().SnapshotsReceived, 1)
	})
}

// The receiver's disk hangs during a transfer. The leader must abandon it and go on taking snapshots.
func TestF26StuckTransferDoesNotBlockCompaction(t *testing.T) {
	runCluster(t, options{configure: limitBandwidth(3, 1<<20)}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		c.compactLog(1<<20 + 100)
		c.StartHost(3)
		time.Sleep(electionTimeout / 2)
		c.StallDisk(3)
		l, savedBefore := c.newLoad(), c.GetHost(1).Stats().SnapshotsSaved
		l.addClient(1, 1, 60*time.Millisecond, 64<<10)
		c.WaitUntil("the leader has saved three more snapshots", func() bool {
			return c.GetHost(1).Stats().SnapshotsSaved >= savedBefore+3
		})
		l.finishWithoutErrors(1, electionTimeout/10)
		c.RepairDisk(3)
		c.expectSameState(3)
	})
}
