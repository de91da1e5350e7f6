package termraft_test

import (
	"testing"
	"time"
)

func TestLostDatabaseIsRepairedDuringShortTerms(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.SetLeader(databaseGroup, 1)
		c.StopHost(3)
		c.emptyDatabase(3)
		for term := range 250 {
			if term == 50 {
				c.StartHost(3)
				c.startDatabaseGroup(3)
			}
			leader := hostID(1 + term%2)
			requireNoError(t, c.GetGroup(leader, databaseGroup).TransferLeadership(t.Context(), 3-leader))
			time.Sleep(electionTimeout / 25)
		}
		expectEqual(t, "restore count of host 3", c.machines[3].restoreCount.Load(), 1)
	})
}
