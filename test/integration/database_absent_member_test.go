package termraft_test

import (
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// absentMemberGroup is the last of 16 groups, so it keeps 64 MiB of log for a member that is down.
const absentMemberGroup = 16

// runWithAbsentMember runs test on a database group that host 1 leads, and whose member on the last host is down.
func runWithAbsentMember(t *testing.T, hostCount int, test func(t *testing.T, c *databaseCluster, leader *termraft.Group)) {
	o := options{hostCount: hostCount, groupCount: absentMemberGroup - 1, configure: limitRetentionToOneMebibyte}
	runCluster(t, o, func(t *testing.T, f *fixture) {
		c := &databaseCluster{fixture: f, machines: map[hostID]*databaseMachine{}}
		for _, host := range c.GetHostIDs() {
			c.emptyDatabase(host)
			_, err := c.GetHost(host).StartGroup(
				termraft.GroupConfig{ID: absentMemberGroup, InitialVoters: c.GetHostIDs(), StateMachine: c.machines[host]})
			requireNoError(t, err)
		}
		c.SetLeader(absentMemberGroup, 1)
		c.CrashHost(hostID(hostCount))
		test(t, c, c.GetGroup(1, absentMemberGroup))
	})
}

// commitMebibytes commits count commands of 1 MiB, one in each election timeout.
func commitMebibytes(t *testing.T, leader *termraft.Group, count int) {
	t.Helper()
	for range count {
		_, err := leader.Propose(t.Context(), newPayload(1<<20-1<<10))
		requireNoError(t, err)
		time.Sleep(electionTimeout)
	}
}

func TestLaggingReaderKeepsItsLogWhileAMemberIsDown(t *testing.T) {
	runWithAbsentMember(t, 3, func(t *testing.T, _ *databaseCluster, leader *termraft.Group) {
		// Until the first call of next, only the absent member holds the log, and only the entries that it has not stored.
		result, err := leader.Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		start, err := leader.GetPosition(t.Context(), result.Index)
		requireNoError(t, err)
		next, stop := iter.Pull2(leader.ReadEntries(t.Context(), start))
		defer stop()
		readCommands := func(count int) (lastIndex uint64) {
			for range count {
				entry, err, _ := next()
				expectRetainedEntry(t, err)
				lastIndex = entry.Index
			}
			return lastIndex
		}
		commitMebibytes(t, leader, 40)
		position, err := leader.GetPosition(t.Context(), readCommands(30))
		requireNoError(t, err)
		commitMebibytes(t, leader, 32)
		time.Sleep(10 * electionTimeout)
		readCommands(42)

		// The log that the reader has passed does not wait for the absent member a second time.
		time.Sleep(10 * electionTimeout)
		if err := readFirstCommand(t, leader, position); !errors.Is(err, termraft.ErrCompacted) {
			t.Fatalf("ReadEntries after index %d returned %v, expected ErrCompacted", position.Index, err)
		}
	})
}

func TestLaggingMemberNeedsNoSnapshotWhileAnotherIsDown(t *testing.T) {
	checkLaggingMemberNeedsNoSnapshot(t, false)
}

func TestLaggingMemberNeedsNoSnapshotFromANewLeaderWhileAnotherIsDown(t *testing.T) {
	checkLaggingMemberNeedsNoSnapshot(t, true)
}

func checkLaggingMemberNeedsNoSnapshot(t *testing.T, changesLeader bool) {
	runWithAbsentMember(t, 5, func(t *testing.T, c *databaseCluster, leader *termraft.Group) {
		commitMebibytes(t, leader, 56)
		c.IsolateHost(4)
		commitMebibytes(t, leader, 16)
		time.Sleep(10 * electionTimeout)
		if changesLeader {
			requireNoError(t, leader.TransferLeadership(t.Context(), 2))
		}
		c.HealNetwork()
		c.WaitUntil("host 4 has caught up", func() bool {
			return c.machines[4].getState().LastIndex == c.machines[1].getState().LastIndex
		})
		if restoreCount := c.machines[4].restoreCount.Load(); restoreCount != 0 {
			t.Fatalf("host 4 has restored %d snapshots, expected 0", restoreCount)
		}
	})
}
