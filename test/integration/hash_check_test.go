package termraft_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// delayedHashMachine is a machine whose HashState takes hashDelay.
type delayedHashMachine struct {
	machine
	hashDelay atomic.Int64
}

func (m *delayedHashMachine) HashState() uint64 {
	time.Sleep(time.Duration(m.hashDelay.Load()))
	return 1 + m.getState().Checksum
}

func (m *machine) corruptChecksum() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.Checksum++
}

// startHashedMachines returns the state machines of databaseGroup, which host 1 leads, once its checks have ended.
func (c *fixture) startHashedMachines() map[hostID]*delayedHashMachine {
	machines := map[hostID]*delayedHashMachine{}
	for _, host := range c.GetHostIDs() {
		machines[host] = &delayedHashMachine{}
		c.startHashedGroup(host, machines[host])
	}
	requireNoError(c.t, c.GetHost(1).WaitReady(newTimeout(c.t, recoveryBound)))
	requireNoError(c.t, c.GetGroup(1, databaseGroup).TransferLeadership(c.t.Context(), 1))
	time.Sleep(15 * electionTimeout)
	return machines
}

func (c *fixture) commitThrough(host hostID, group groupID) {
	c.t.Helper()
	_, err := c.GetGroup(host, group).Propose(c.t.Context(), newPayload(0))
	requireNoError(c.t, err)
}

func TestReplicaThatHasMissedTheLastHashCheckIsCheckedAgain(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		c.IsolateHost(3)
		machines[3].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		time.Sleep(25 * electionTimeout)
		c.HealNetwork()
		time.Sleep(15 * electionTimeout)
		expectError(t, c.GetGroup(3, databaseGroup).Status().Err, termraft.ErrDiverged)
	})
}

func TestDivergedLeaderSendsNoSnapshotWhileAHashIsSlow(t *testing.T) {
	runCases(t, options{}, map[string]hostID{"on the leader": 1, "on the other voter": 2}, func(t *testing.T, c *fixture, slowHost hostID) {
		machines := c.startHashedMachines()
		c.StopHost(3)
		machines[slowHost].hashDelay.Store(int64(electionTimeout * 8 / 10))
		c.commitThrough(1, databaseGroup)
		time.Sleep(3 * electionTimeout) // for the check of this change
		machines[1].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		_, err := c.GetGroup(1, databaseGroup).Snapshot(t.Context())
		requireNoError(t, err)
		time.Sleep(5 * electionTimeout) // for the compaction, which precedes the next check

		c.StartHost(3)
		c.startHashedGroup(3, &delayedHashMachine{})
		time.Sleep(30 * electionTimeout)
		expectEqual(t, "snapshots received", c.GetHost(3).Stats().SnapshotsReceived, 0)
		err = c.GetGroup(2, databaseGroup).Status().Err
		expectTrue(t, !errors.Is(err, termraft.ErrDiverged), "the correct replica has the error %v", err)

		requireNoError(t, c.GetHost(1).RebuildReplica(newTimeout(t, 30*electionTimeout), databaseGroup))
		expectEqual(t, "state", machines[1].getState(), machines[2].getState())
		time.Sleep(30 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			c.commitThrough(host, databaseGroup)
		}
	})
}

func TestSnapshotIsSentAlthoughAHaltedVoterSendsNoHash(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		machines[2].setHook(stepApply, func() error { return errInjected })
		c.commitThrough(1, databaseGroup)
		c.waitForError(2, databaseGroup, termraft.ErrHalted)
		requireNoError(t, c.GetHost(3).RebuildReplica(newTimeout(t, 15*electionTimeout), databaseGroup))
	})
}
