package termraft_test

import (
	"testing"
	"time"
)

// A diverged replica supplies no snapshot, so only its log can pass committed entries on.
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
