package termraft_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func (c *fixture) restartAll() {
	c.t.Helper()
	for _, host := range c.GetHostIDs() {
		c.CrashHost(host)
	}
	for _, host := range c.GetHostIDs() {
		c.StartHost(host)
	}
}

// delaySyncs makes each sync of host take delay, so that a crash finds unsynced data.
func (c *fixture) delaySyncs(host hostID, delay time.Duration) {
	c.SetDiskHook(host, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory {
			time.Sleep(delay)
		}
		return nil
	})
}

// The leader's write of an entry fails once, after one follower has received it. The failure must end the term, so that
// no second entry gets that index and term, and the proposer must not be told "not leader".
func TestF04FailedWriteEndsTheTerm(t *testing.T) {
	runCluster(t, options{disablesRelays: true}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		term := c.getTerm(1)
		c.CutLink(1, 3)
		c.GetDisk(1).FailNextSync()
		first := term.ProposeAsync(newPayload(0))
		synctest.Wait()
		result, err := term.Propose(t.Context(), newPayload(0))
		expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrTermEnded)
		result, _ = first.Wait()
		expectTrue(t, result.Outcome != termraft.NotLeader, "an entry that was sent is reported as not appended")
		c.HealNetwork()
		c.restartAll()
		c.expectSameState(1, 2, 3)
	})
}

// Nothing may commit while only a minority has synced it, whether or not the leader is part of that minority.
func TestF13OnlySyncedCopiesCount(t *testing.T) {
	runCases(t, options{}, map[string][]hostID{"leader and follower": {1, 2}, "both followers": {2, 3}},
		func(t *testing.T, c *fixture, slowHosts []hostID) {
			c.setLeader(1)
			for _, host := range slowHosts {
				c.delaySyncs(host, electionTimeout/4)
			}
			startedAt := time.Now()
			c.commit(1, 0)
			expectTrue(t, time.Since(startedAt) >= electionTimeout/4, "the entry committed before a majority had synced it")
		})
}

// All hosts lose power before each of one host's first disk operations under load, which fills several log files. Their
// unsynced data is dropped (F13) or torn (F28). They must start unaided, as themselves, with every committed entry.
func TestF13F28PowerLossKeepsCommittedEntries(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{"dropped": 0, "torn": 28} {
		for _, hostCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " on ", hostCount), func(t *testing.T) {
				runCluster(t, options{hostCount: hostCount, seed: seed}, losePowerAtEveryOperation)
			})
		}
	}
}

func losePowerAtEveryOperation(t *testing.T, c *fixture) {
	for n := int64(1); n <= 30; n++ {
		c.setLeader(1)
		l := c.newLoad()
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, time.Duration(host)*time.Millisecond)
		}
		c.crashAtOperation(1, n, func() { l.addClient(1, 1, time.Millisecond, 3<<10) }, func() bool { return false })
		l.cancel()
		c.restartAll()
		l.finish(1)
		lastIndex := c.GetStateMachine(1, 1).getState().LastIndex
		for _, finished := range l.calls {
			expectTrue(t, finished.result.Index < lastIndex, "committed index %d was lost", finished.result.Index)
		}
		expectEqual(t, "identity resets", c.sumStats(func(s termraft.Stats) uint64 { return s.IdentityResets }), 0)
	}
}

// One sync of a follower fails and drops its data, and later syncs succeed. What the follower acknowledges afterwards,
// in either group, must survive a power loss, because it is then the only other copy.
func TestF27FailedSyncLeavesNoGap(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.SetLeader(2, 1)
		c.setLeader(1)
		c.CrashHost(3)
		c.GetDisk(2).FailNextSync()
		var written [2]termraft.Result
		for i := range 20 {
			written[i%2] = c.Propose(groupID(i%2+1), newPayload(1000))
		}
		c.expectLog("level=ERROR", "host=2", syscall.EIO.Error())
		c.CrashHost(1)
		c.RestartHost(2)
		c.StartHost(3)
		c.expectRecovery(3)
		for i := range written {
			expectEqual(t, "entry count", c.GetStateMachine(3, groupID(i+1)).getState().EntryCount, 11)
		}
	})
}

// flipBit damages the first copy of content in the log of host.
func (c *fixture) flipBit(host hostID, content []byte) {
	c.t.Helper()
	for _, path := range c.listFiles(host, "") {
		if strings.Contains(path, "segment") {
			data, err := vfs.ReadFile(c.GetDisk(host), path)
			requireNoError(c.t, err)
			if offset := bytes.Index(data, content); offset >= 0 {
				requireNoError(c.t, c.GetDisk(host).FlipBit(path, int64(offset)*8))
				return
			}
		}
	}
	c.t.Fatalf("the log of host %d does not contain %q", host, content)
}

// damageRecord is flipBit for a stopped host, which also loses the copies from which its start could repair the record.
func (c *fixture) damageRecord(host hostID, content []byte) {
	c.t.Helper()
	c.flipBit(host, content)
	requireNoError(c.t, c.GetDisk(host).Remove("/data/frame-copies"))
}

// expectNoMajorityWithoutLeader starts host 2, which has lost entries that only it and host 1 had, next to host 3, which
// has never seen them. The two must not commit or serve a read. With host 1 back, all three must vote again.
func (c *fixture) expectNoMajorityWithoutLeader() {
	c.t.Helper()
	expected := c.GetStateMachine(1, 1).getState().EntryCount
	c.StartHost(2)
	c.StartHost(3)
	for range 3 {
		for _, host := range []hostID{2, 3} {
			result, _ := c.getReplica(host).Propose(c.t.Context(), nil)
			expectEqual(c.t, "outcome without host 1", result.Outcome, termraft.NotLeader)
			expectTrue(c.t, c.getReplica(host).ReadBarrier(c.t.Context()) != nil, "host %d served a read", host)
		}
	}
	c.StartHost(1)
	c.expectRecovery(2)
	c.waitForVoters(1, 2, 3)
	// Until host 2 is ready, the majority may still count its predecessor, and host 1 would be a second failure.
	requireNoError(c.t, c.GetHost(2).WaitReady(newTimeout(c.t, recoveryBound)))
	c.CrashHost(1)
	c.expectRecovery(2)
	expectEqual(c.t, "entry count", c.GetStateMachine(2, 1).getState().EntryCount, expected+2)
}

// A bit flips in a synced record of a replica that holds one of two copies. It must not take the damage for a torn
// write and vote with the shortened log.
func TestF28DamagedLogDoesNotVote(t *testing.T) {
	runCases(t, options{}, map[string]int{"early record": 10, "last record": 0},
		func(_ *testing.T, c *fixture, laterCount int) {
			c.setLeader(1)
			c.CrashHost(3)
			payload := newPayload(0)
			c.Propose(1, payload)
			for range laterCount {
				c.commit(1, 0)
			}
			time.Sleep(5 * electionTimeout)
			c.CrashHost(2)
			c.CrashHost(1)
			c.damageRecord(2, payload)
			c.expectNoMajorityWithoutLeader()
			c.expectLog("level=WARN", "host=2", "damaged")
		})
}

// With the copies in place, host 2 either reports the damage or has every entry.
func TestF28DamagedLogBesideItsCopiesIsReportedOrRestored(t *testing.T) {
	runCases(t, options{}, map[string]int{"early record": 10, "third last record": 2, "second last record": 1, "last record": 0},
		func(t *testing.T, c *fixture, laterCount int) {
			c.setLeader(1)
			c.CrashHost(3)
			payload := newPayload(0)
			c.Propose(1, payload)
			for range laterCount {
				c.commit(1, 0)
			}
			time.Sleep(5 * electionTimeout)
			expected := c.GetStateMachine(1, 1).formatState()
			c.CrashHost(2)
			c.CrashHost(1)
			c.flipBit(2, payload)
			description, err := wal.Inspect(c.GetDisk(2), "/data")
			requireNoError(t, err)
			if description.Host.Loss == wire.LossDamaged {
				c.expectNoMajorityWithoutLeader()
				return
			}
			c.StartHost(2)
			c.StartHost(3)
			c.WaitForLeader(1)
			for _, host := range []hostID{2, 3} {
				c.WaitUntil("a read succeeds", func() bool { return c.getReplica(host).ReadBarrier(t.Context()) == nil })
				expectEqual(t, "state without host 1", c.GetStateMachine(host, 1).formatState(), expected)
			}
		})
}

// The last synced record is damaged at once and its copy lost, so that it looks like a torn write. A peer's knowledge must expose it.
func TestF28DamageToTheLastBatchIsExposedByAPeer(t *testing.T) {
	runCluster(t, options{}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		payload := newPayload(0)
		c.Propose(1, payload)
		c.CrashHost(2)
		c.damageRecord(2, payload)
		c.StartHost(2)
		c.WaitUntil("host 2 has noticed", func() bool { return c.GetHost(2).Stats().IdentityResets > 0 })
		c.StartHost(3)
		c.waitForVoters(1, 2, 3)
		c.expectSameState(2, 3)
	})
}

// A bit flips in a snapshot file. Its bytes must reach no state machine, here or on a follower, and it must be replaced.
func TestF28DamagedSnapshotIsNeverRestoredOrSent(t *testing.T) {
	runCases(t, options{}, map[string]bool{"restored": true, "sent": false}, func(t *testing.T, c *fixture, restarts bool) {
		c.setLeader(1)
		c.CrashHost(3)
		c.compactLog(2 << 20)
		requireNoError(t, c.GetDisk(1).FlipBit(c.listFiles(1, "snapshots")[0], 8*(1<<20+5000)))
		if restarts {
			c.RestartHost(1)
		}
		c.StartHost(3)
		c.expectSameState(1, 2, 3)
		c.restartAll()
		c.expectSameState(1, 2, 3)
	})
}

// A replica that holds one of two copies returns with an empty disk or a restored backup, next to the replica that
// missed those commits.
func TestF29WipedOrRestoredReplicaDoesNotVote(t *testing.T) {
	runCases(t, options{}, map[string]func(*vfs.Memory) *vfs.Memory{
		"wiped": func(*vfs.Memory) *vfs.Memory { return vfs.NewMemory() }, "restored": (*vfs.Memory).CloneWithNewIdentity,
	}, func(_ *testing.T, c *fixture, copyDisk func(*vfs.Memory) *vfs.Memory) {
		c.setLeader(1)
		disk := copyDisk(c.GetDisk(2))
		c.CrashHost(3)
		c.commit(10, 0)
		c.ReplaceDisk(2, disk)
		c.CrashHost(1)
		c.expectNoMajorityWithoutLeader()
	})
}

// Each host in turn, the leader first, returns with an empty, restored or rolled-back disk under load. It must rejoin by
// itself, with the same start-up code.
func TestF29HostsRejoinUnderLoad(t *testing.T) {
	runCases(t, options{groupCount: 3}, map[string]func(*vfs.Memory) *vfs.Memory{
		"wiped": func(*vfs.Memory) *vfs.Memory { return vfs.NewMemory() }, "restored": (*vfs.Memory).CloneWithNewIdentity,
		"rolled back": (*vfs.Memory).Clone,
	}, func(t *testing.T, c *fixture, copyDisk func(*vfs.Memory) *vfs.Memory) {
		c.waitForLeaders()
		c.setLeader(1)
		l := c.startLoad(1, 2, 3)
		for _, host := range c.GetHostIDs() {
			disk := copyDisk(c.GetDisk(host))
			isEmpty := disk.UsedBytes() == 0
			time.Sleep(electionTimeout)
			c.ReplaceDisk(host, disk)
			c.StartHost(host)
			requireNoError(t, c.GetHost(host).WaitReady(newTimeout(t, recoveryBound)))
			if !isEmpty {
				expectTrue(t, c.GetHost(host).Stats().IdentityResets > 0, "host %d has kept its identity", host)
				c.expectLog("level=WARN", fmt.Sprint("host=", host), "rejoin as new members")
			}
		}
		l.finish(1)
		c.waitForVoters(1, 2, 3)
		c.expectSameState(1, 2, 3)
	})
}

func TestLostMajorityWaitsAndSaysSo(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.commit(10, 0)
		c.CrashHost(3)
		c.WipeHost(2)
		c.WipeHost(3)
		time.Sleep(10 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			result, _ := c.getReplica(host).Propose(t.Context(), nil)
			expectEqual(t, "outcome", result.Outcome, termraft.NotLeader)
			expectTrue(t, c.getStatus(host).Err != nil, "the status of host %d has no error", host)
		}
		expectMessage(t, c.getStatus(1).Err, "majority", "recover")
		expectMessage(t, c.GetHost(1).WaitReady(newTimeout(t, time.Second)), "group 1", "majority")
	})
}

// The leader's disk runs out of space under load. It must hand over, and rejoin by itself once space is freed.
func TestF30FullLeaderHandsOverAndRejoins(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		disk, l := c.GetDisk(1), c.newLoad()
		disk.SetCapacity(disk.UsedBytes())
		l.addClient(2, 1, 10*time.Millisecond, 32<<10)
		c.WaitUntil("the disk is full", func() bool { return errors.Is(c.GetHost(1).Stats().DiskErr, syscall.ENOSPC) })
		c.waitWithin(callBound, "another host leads", func() bool { return c.WaitForLeader(1) != 1 })
		time.Sleep(electionTimeout)
		expectError(t, c.getStatus(1).Err, syscall.ENOSPC)
		l.finishWithoutErrors(2, electionTimeout)
		disk.SetCapacity(0)
		c.setLeader(1)
		c.restartAll()
		c.expectSameState(1, 2, 3)
		expectEqual(t, "identity resets", c.GetHost(1).Stats().IdentityResets, 0)
	})
}

// Space runs out while a snapshot is received. The host must start on what is left, and finish once space is freed.
func TestF30DiskFillsDuringASnapshotTransfer(t *testing.T) {
	runCluster(t, options{}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		c.compactLog(8 << 20)
		c.GetDisk(3).SetCapacity(c.GetDisk(3).UsedBytes() + 3<<20)
		c.StartHost(3)
		c.expectLog("level=WARN", "snapshot", syscall.ENOSPC.Error())
		c.RestartHost(3)
		time.Sleep(electionTimeout)
		c.GetDisk(3).SetCapacity(0)
		c.expectSameState(3)
	})
}

// The leader's disk or state machine hangs while its network works. Calls must return in time, memory must stay bounded,
// and the host must give up leadership and not take it back while it hangs.
func TestF31HungLeaderHandsOver(t *testing.T) {
	runCases(t, options{configure: limitPendingBytes}, map[string]func(*fixture) (release func()){
		"state machine": func(c *fixture) func() { return c.blockApply(1, 1) },
		"disk": func(c *fixture) func() {
			c.StallDisk(1)
			return func() { c.RepairDisk(1) }
		},
	}, func(t *testing.T, c *fixture, hang func(*fixture) func()) {
		c.setLeader(1)
		release, l := hang(c), c.newLoad()
		for _, host := range c.GetHostIDs() {
			l.addClient(host, 1, 50*time.Millisecond, 8<<10)
		}
		c.waitWithin(callBound, "another host leads", func() bool { return c.WaitForLeader(1) != 1 })
		for range 10 {
			time.Sleep(electionTimeout)
			expectTrue(t, c.ForceStepDown(1) != 1, "the hung host leads again")
			c.expectMemoryWithin(1 << 20)
		}
		c.expectLog("level=WARN", "host=1")
		expectTrue(t, c.getStatus(1).Err != nil, "the hung host's status has no error")
		c.expectRecovery(2)
		release()
		l.finish(1)
		c.expectSameState(1, 2, 3)
	})
}

func (c *fixture) expectMemoryWithin(limitBytes int64) {
	c.t.Helper()
	for _, host := range c.GetHostIDs() {
		s := c.GetHost(host).Stats()
		expectTrue(c.t, max(s.PendingBytes, s.LogMemoryBytes) <= limitBytes,
			"host %d holds %d bytes of calls and %d of entries, over %d", host, s.PendingBytes, s.LogMemoryBytes, limitBytes)
	}
}

func TestF31ShortStallCausesNoElection(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		term := c.setLeader(1).Status().Term
		l := c.startLoad(1, 2)
		for range 5 {
			c.StallDisk(1)
			time.Sleep(electionTimeout * 9 / 10)
			c.RepairDisk(1)
			time.Sleep(electionTimeout / 7)
		}
		l.finishWithoutErrors(1, electionTimeout)
		expectEqual(t, "term", c.getStatus(1).Term, term)
	})
}

// A candidate's disk hangs before its new term is written, while the other replicas would elect it. It must not lead,
// since after a crash it could win the same term again and give one index two entries.
func TestF38CandidateDoesNotLeadBeforeItsTermIsDurable(t *testing.T) {
	var hasLed atomic.Bool
	runCluster(t, options{hostCount: 5}, func(t *testing.T, c *fixture) {
		leader, candidate := c.setLeader(1), c.getReplica(2)
		time.Sleep(electionTimeout)
		go func() {
			for status := range candidate.Watch(t.Context()) {
				hasLed.CompareAndSwap(false, status.Role == termraft.Leader)
			}
		}()
		term := leader.Status().Term
		c.StallDisk(2)
		expectTrue(t, leader.TransferLeadership(t.Context(), 2) != nil, "the transfer succeeded")
		expectTrue(t, candidate.Status().Term > term, "host 2 has not campaigned")
		expectTrue(t, !hasLed.Load(), "host 2 has led without a durable term")
		c.RepairDisk(2)
		c.RestartHost(2)
		c.expectRecovery(2)
	})
}
