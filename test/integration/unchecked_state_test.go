package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// compactHashedLog stores a snapshot of databaseGroup on host, and waits for as long as a compaction takes.
func (c *fixture) compactHashedLog(host hostID) {
	_, err := c.GetGroup(host, databaseGroup).Snapshot(c.t.Context())
	requireNoError(c.t, err)
	time.Sleep(5 * electionTimeout)
}

func (c *fixture) restartHashedHost(host hostID) *delayedHashMachine {
	c.StartHost(host)
	machine := &delayedHashMachine{}
	c.startHashedGroup(host, machine)
	return machine
}

func TestDivergedLeaderSendsNoSnapshotWhileTheOtherVoterIsDown(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		c.StopHost(3)
		c.commitThrough(1, databaseGroup)
		time.Sleep(3 * electionTimeout) // for the check of this change
		c.CrashHost(2)
		machines[1].corruptChecksum()
		c.compactHashedLog(1)
		receiver := c.restartHashedHost(3)
		time.Sleep(30 * electionTimeout)
		expectEqual(t, "state of host 3", receiver.getState(), machines[2].getState())
		c.expectDispute(3)
		c.restartHashedHost(2)
		c.waitForError(1, databaseGroup, termraft.ErrDiverged)
		time.Sleep(electionTimeout)
		c.commitThrough(3, databaseGroup)
	})
}

// The leader cannot tell whether its own state or that of host 2 is wrong.
func TestVoterCatchesUpAfterTheLeadersObjectorHasCrashed(t *testing.T) {
	runCases(t, options{}, map[string]uint64{"from the log": 0, "from a snapshot": 1}, func(t *testing.T, c *fixture, snapshotCount uint64) {
		machines := c.startHashedMachines()
		c.StopHost(3)
		if snapshotCount > 0 {
			c.commitThrough(1, databaseGroup)
			c.compactHashedLog(1)
		}
		machines[2].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		_, err := c.GetGroup(1, databaseGroup).Snapshot(t.Context())
		expectEqual(t, "refusal to replace a snapshot", err != nil, snapshotCount > 0)
		time.Sleep(20 * electionTimeout)
		c.expectLog("replicas differ", "host=1")
		c.CrashHost(2)
		receiver := c.restartHashedHost(3)
		time.Sleep(3 * electionTimeout)
		c.commitThrough(3, databaseGroup)
		time.Sleep(electionTimeout)
		expectEqual(t, "state of host 3", receiver.getState(), machines[1].getState())
		expectEqual(t, "snapshots received", c.GetHost(3).Stats().SnapshotsReceived, snapshotCount)
	})
}
