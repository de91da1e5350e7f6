package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A diverged replica supplies no snapshot of its own, so its log must pass committed entries on.
func TestDivergedReplicaKeepsItsLogWhileItHasSpace(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		const entryCount, entryBytes = 72, 1 << 20 // more than the 64 MiB that a group may retain
		c.injectDivergence(3)
		var firstIndex uint64
		for i := range entryCount {
			result, err := c.GetGroup(1, databaseGroup).Propose(t.Context(), newPayload(entryBytes))
			requireNoError(t, err)
			if i == 0 {
				firstIndex = result.Index
			}
			time.Sleep(electionTimeout / 5)
		}
		time.Sleep(10 * electionTimeout)
		_, err := c.GetHost(3).ReadStoredEntries(databaseGroup, firstIndex, firstIndex)
		requireNoError(t, err)
	})
}

// leaveEntriesInDivergedSnapshot ends with host 1 down, and host 2 in need of a snapshot that the diverged host 3 has received.
// It returns the latest state machine of each host.
func leaveEntriesInDivergedSnapshot(t *testing.T, c *fixture) map[hostID]*delayedHashMachine {
	machines := c.startHashedMachines()
	machines[3].corruptChecksum()
	c.commitThrough(1, databaseGroup)
	c.waitForError(3, databaseGroup, termraft.ErrDiverged)
	c.StopHost(2)
	c.GetDisk(3).SetCapacity(volumeBytes)
	for i := 0; c.GetHost(3).Stats().SnapshotsReceived == 0; i++ {
		if i == 1000 {
			t.Fatal("host 3 has received no snapshot")
		}
		_, err := c.GetGroup(1, databaseGroup).Propose(t.Context(), newPayload(256<<10))
		requireNoError(t, err)
		time.Sleep(electionTimeout)
	}
	time.Sleep(electionTimeout)
	c.CrashHost(1)
	c.CrashHost(3)
	machines[3] = c.restartHashedHost(3)
	machines[2] = c.restartHashedHost(2)
	time.Sleep(20 * electionTimeout)
	expectError(t, c.GetGroup(3, databaseGroup).Status().Err, termraft.ErrDiverged)
	return machines
}

func TestGroupCommitsWhileOnlyADivergedReplicaHasItsSnapshot(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := leaveEntriesInDivergedSnapshot(t, c)
		expectEqual(t, "state of host 2", machines[2].getState(), machines[1].getState())
		c.commitThrough(2, databaseGroup)
	})
}
