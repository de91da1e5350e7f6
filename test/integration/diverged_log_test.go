package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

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

func TestDivergedReplicaSuppliesASnapshotThatItHasReceivedSince(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		machines[3].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		c.waitForError(3, databaseGroup, termraft.ErrDiverged)
		restartHost := func(host hostID) {
			c.StartHost(host)
			machines[host] = &delayedHashMachine{}
			c.startHashedGroup(host, machines[host])
		}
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
		expected := machines[1].getState()
		c.CrashHost(1)
		c.CrashHost(3)
		restartHost(3)
		restartHost(2)
		time.Sleep(20 * electionTimeout)
		expectEqual(t, "state of host 2", machines[2].getState(), expected)
		c.commitThrough(2, databaseGroup)
		expectError(t, c.GetGroup(3, databaseGroup).Status().Err, termraft.ErrDiverged)
	})
}
