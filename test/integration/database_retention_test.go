package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// retainEntryForHost3 starts a database group, and commits an entry at index while host 3 is stopped.
func (c *fixture) retainEntryForHost3() (index uint64, databases map[hostID]*commandDatabase) {
	t := c.t
	databases = map[hostID]*commandDatabase{}
	for _, host := range c.GetHostIDs() {
		databases[host] = &commandDatabase{}
		c.startHashedGroup(host, databases[host])
	}
	requireNoError(t, c.GetHost(1).WaitReady(newTimeout(t, recoveryBound)))
	requireNoError(t, c.GetGroup(1, databaseGroup).TransferLeadership(t.Context(), 1))
	time.Sleep(10 * electionTimeout)
	c.StopHost(3)
	result, err := c.GetGroup(1, databaseGroup).Propose(t.Context(), newPayload(0))
	requireNoError(t, err)
	time.Sleep(10 * electionTimeout)
	_, err = c.GetHost(2).ReadStoredEntries(databaseGroup, result.Index, result.Index)
	requireNoError(t, err) // it is kept for host 3
	return result.Index, databases
}

func TestIdleDatabaseGroupReleasesItsLogOnceSpaceIsScarce(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		index, _ := c.retainEntryForHost3()
		c.GetDisk(2).SetCapacity(c.GetDisk(2).UsedBytes() + 64<<10)
		time.Sleep(10 * electionTimeout)
		_, err := c.GetHost(2).ReadStoredEntries(databaseGroup, index, index)
		expectError(t, err, termraft.ErrCompacted)
	})
}

// Host 2 is down when the leader announces that host 3 has caught up.
func TestRestartedFollowerOfAnIdleDatabaseGroupReleasesItsLog(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		index, databases := c.retainEntryForHost3()
		c.StopHost(2)
		for _, host := range []hostID{3, 2} {
			c.StartHost(host)
			c.startHashedGroup(host, databases[host])
			time.Sleep(20 * electionTimeout)
		}
		requireNoError(t, c.GetGroup(2, databaseGroup).ReadBarrier(t.Context()))
		_, err := c.GetHost(2).ReadStoredEntries(databaseGroup, index, index)
		expectError(t, err, termraft.ErrCompacted)
	})
}

// Host 2 is isolated when the leader announces that host 3 has caught up.
func TestReconnectedFollowerOfAnIdleDatabaseGroupReleasesItsLog(t *testing.T) {
	o := options{hostCount: 5, configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		index, databases := c.retainEntryForHost3()
		c.IsolateHost(2)
		c.StartHost(3)
		c.startHashedGroup(3, databases[3])
		time.Sleep(20 * electionTimeout)
		c.HealNetwork()
		time.Sleep(20 * electionTimeout)
		requireNoError(t, c.GetGroup(2, databaseGroup).ReadBarrier(t.Context()))
		_, err := c.GetHost(4).ReadStoredEntries(databaseGroup, index, index)
		expectError(t, err, termraft.ErrCompacted)
		_, err = c.GetHost(2).ReadStoredEntries(databaseGroup, index, index)
		expectError(t, err, termraft.ErrCompacted)
	})
}
