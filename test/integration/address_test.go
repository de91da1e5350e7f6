package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestSetPeerAddressLastsUntilTheConfigurationChanges(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		oldPeers := c.hosts[1].Info().Peers
		c.configure = func(config *termraft.Config) { config.Peers = oldPeers }
		c.stopAllHosts()
		c.addresses = map[hostID]string{1: "moved1.invalid:1", 2: "moved2.invalid:1"}
		c.startHosts(1, 2)
		c.setPeerAddresses(1, 2)
		c.restartHosts(1, 2)
		c.waitForVoters(1, 2)
		expectEqual(c.T, "address of host 2", c.hosts[1].Info().Peers[2], "moved2.invalid:1")

		c.configure = nil
		c.adoptHosts(1, 2) // both now announce their new addresses
		c.addresses[2] = "configured2.invalid:1"
		c.restartHosts(1, 2)
		c.waitForVoters(1, 2)
		expectEqual(c.T, "address of host 2", c.hosts[1].Info().Peers[2], "configured2.invalid:1")
	})
}

func TestRemovePeerAddressLastsAcrossRestarts(t *testing.T) {
	runDeployment(t, 4, placement{1: listHosts(1, 4)}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 4))
		c.stopHosts(4)
		c.checkError(c.hosts[1].RemovePeerAddress(4))
		for range 2 {
			_, isListed := c.hosts[1].Info().Peers[4]
			expectTrue(c.T, !isListed, "Info lists the removed address")
			expectError(c.T, c.getGroup(1, 1).AddMember(c.Context(), 4), termraft.ErrInvalidChange)
			c.restartHosts(1)
			c.waitForVoters(1)
		}
	})
}

func TestAddedHostNeedsNoAddresses(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).TransferLeadership(c.Context(), 1))
		c.hostIDs = nil
		c.startHosts(4)
		c.startGroup(4, 1, nil)
		c.checkError(c.hosts[2].SetPeerAddress(4, c.getAddress(4))) // only a follower gets the address
		c.checkError(c.getGroup(2, 1).AddMember(c.Context(), 4))
		c.waitForMembers(1, 1, 2, 3, 4)
		c.waitForVoters(4)
		c.stopAllHosts()
		c.startHosts(2, 3, 4)
		c.startGroup(4, 1, nil)
		c.waitForVoters(2, 3, 4)
		c.expectCommandsEverywhere("first")
	})
}

func TestHostsJoinWithOneAddress(t *testing.T) {
	runDeployment(t, 6, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.hostIDs = []hostID{6} // which is a member of no group, nor of the catalog
		c.startHosts(7, 8, 9)
		c.waitForVoters(7, 8, 9)
		c.moveGroup(1, listHosts(1, 3), listHosts(7, 9))
		c.stopHosts(listHosts(1, 6)...)
		c.expectCommandsEverywhere("first")
	})
}

func TestHostAnnouncesItsNewAddress(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(2, 3)
		c.adoptHosts(3)
		c.addresses[3] = "moved3.invalid:1"
		c.startHosts(3)
		c.waitForVoters(1, 3)
		c.expectCommandsEverywhere("first")
	})
}
