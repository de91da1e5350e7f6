package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// The entry makes a snapshot due while it is uncommitted, so that this snapshot ends before it.
func TestEntryInFlightDuringASnapshotIsCompactedLater(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 64 << 10 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.commit(1, 0)
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, electionTimeout/4)
		}
		index := c.Propose(1, newPayload(128<<10)).Index
		time.Sleep(20 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			_, err := c.GetHost(host).ReadStoredEntries(1, index, index)
			expectError(t, err, termraft.ErrCompacted)
		}
	})
}
