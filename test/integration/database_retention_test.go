package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestIdleDatabaseGroupReleasesItsLogOnceSpaceIsScarce(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		for _, host := range c.GetHostIDs() {
			c.startHashedGroup(host, &commandDatabase{})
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

		c.GetDisk(2).SetCapacity(c.GetDisk(2).UsedBytes() + 64<<10)
		time.Sleep(10 * electionTimeout)
		_, err = c.GetHost(2).ReadStoredEntries(databaseGroup, result.Index, result.Index)
		expectError(t, err, termraft.ErrCompacted)
	})
}
