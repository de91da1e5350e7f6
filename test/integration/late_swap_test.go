package termraft_test

import (
	"testing"
	"time"
)

// startAtAddressOfHost5 stops hosts 4 and 5, exchanges their addresses, and runs host 4 for 30 election timeouts.
func (c *directoryCluster) startAtAddressOfHost5() {
	c.stopHosts(4, 5)
	c.addresses[4], c.addresses[5] = c.getAddress(5), c.getAddress(4)
	c.startHosts(4)
	time.Sleep(30 * electionTimeout)
}

func TestHostKeepsItsVotesIfItsSwapPartnerStartsLate(t *testing.T) {
	runGrownDeployment(t, placement{1: {1, 4, 5}, 2: {4}}, func(c *directoryCluster) {
		c.startAtAddressOfHost5()
		c.startHosts(5)
		time.Sleep(recoveryBound)
		c.expectCommands(4, 2, "first")
		c.expectNoIdentityResets()
	})
}

func TestHostDoesNotWaitForItsSwapPartnerIfItsGroupsCanPromoteIt(t *testing.T) {
	runGrownDeployment(t, placement{1: listHosts(1, 5), 2: {5}}, func(c *directoryCluster) {
		c.startAtAddressOfHost5()
		c.waitForVoters(4)
		expectEqual(c.T, "identity resets of host 4", c.hosts[4].Stats().IdentityResets, 1)
		c.startHosts(5)
		time.Sleep(recoveryBound)
		c.expectCommands(5, 2, "first")
	})
}

func TestHostDoesNotWaitForItsSwapPartnerIfItsGroupsHaveMoved(t *testing.T) {
	runVariants(t, map[string]bool{"partner is stopped": false, "partner is decommissioned": true}, func(t *testing.T, decommissions bool) {
		runGrownDeployment(t, placement{1: {1, 4, 5}}, func(c *directoryCluster) {
			c.stopHosts(4)
			c.startGroup(2, 1, nil)
			time.Sleep(recoveryBound)
			c.checkError(c.getGroup(1, 1).ReplaceMember(c.newContext(), 5, 2))
			time.Sleep(recoveryBound) // for the promotion
			if decommissions {
				c.checkError(c.hosts[1].DecommissionHost(c.newContext(), 5))
			}
			c.stopHosts(5)
			c.addresses[4] = c.getAddress(5)
			c.startHosts(4)
			time.Sleep(30 * electionTimeout)
			expectEqual(c.T, "identity resets of host 4", c.hosts[4].Stats().IdentityResets, 1)
			c.waitForVoters(4)
			c.expectCommands(4, 1, "first")
		})
	})
}
