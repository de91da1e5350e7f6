package termraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestHostsKeepFewPeersAfterRepairsAndGrowth(t *testing.T) {
	runSizedCluster(t, 20, 60, 5, func(c *sizedCluster) {
		c.stopHosts(8, 11, 14, 17, 20)
		time.Sleep(deadHostTimeout + silenceBound)
		c.checkError(c.hosts[1].ConfirmRepair(c.newContext()))
		c.startHosts(listHosts(21, 25)...)
		c.waitForDeferredMoves()
		c.startHosts(listHosts(26, 35)...)
		time.Sleep(recoveryBound)
		c.waitForPlacement()
		c.expectCommits()

		groups := c.describeCluster(1).Groups
		for host := range c.hosts {
			sets, hosts := map[string]bool{}, map[hostID]bool{}
			for _, group := range groups {
				if slices.Contains(group.Voters, host) {
					sets[fmt.Sprint(group.Voters)] = true
					for _, voter := range group.Voters {
						hosts[voter] = true
					}
				}
			}
			expectTrue(c.T, len(sets) >= 1 && len(sets) <= 4 && len(hosts)-1 <= 16,
				"host %d has %d voter sets and %d peers, expected 1 to 4 and at most 16", host, len(sets), len(hosts)-1)
		}
	})
}

// waitForDeferredMoves is waitForPlacement for a plan that dissolves a voter set. The limit on peers makes that about 25
// rounds of 2.4 s, which is the whole timeout of waitForPlacement. So each round has a timeout too.
func (c *sizedCluster) waitForDeferredMoves() {
	c.Helper()
	const roundTimeout, totalTimeout = 6 * time.Second, 90 * time.Second
	var previousMoves string
	var changedAt time.Time
	c.waitWithin(totalTimeout, "no move is left", func() bool {
		status := c.describePlacement()
		if moves := fmt.Sprint(status.ActiveMoves); moves != previousMoves {
			previousMoves, changedAt = moves, time.Now()
		}
		expectTrue(c.T, time.Since(changedAt) <= roundTimeout, "the active moves have been %s for over %v", previousMoves, roundTimeout)
		return len(status.ActiveMoves)+len(status.PlannedMoves) == 0
	})
	c.waitForPlacement()
}
