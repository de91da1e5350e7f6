package termraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// growCluster adds the hosts from first to last, one at a time, with the present Peers.
func (c *directoryCluster) growCluster(first, last hostID) {
	c.Helper()
	for _, host := range listHosts(first, last) {
		c.startHosts(host)
		c.waitForVoters(host)
	}
	time.Sleep(recoveryBound)
}

func TestSecondProcessIsRefusedByASeedThatLacksTheAddressOfItsID(t *testing.T) {
	const last = 40
	runDeployment(t, 5, nil, func(c *directoryCluster) {
		c.usesCallback = true
		c.growCluster(6, last)
		candidates := listHosts(6, last-1)
		seed := candidates[slices.IndexFunc(candidates, func(host hostID) bool { return c.hosts[host].Info().Peers[last] == "" })]
		c.checkError(c.hosts[1].CreateGroup(c.newContext(), 1, termraft.Placement{Voters: []hostID{seed}}))
		c.waitForMembers(1, seed)
		c.commitCommand(seed, 1, "first")

		second := newDirectoryCluster(c.T, c.clusterID, 0, 0)
		second.network, second.usesMemory, second.usesCallback = c.network, true, true
		second.hostIDs, second.addresses[last] = []hostID{seed}, "second.invalid:1"
		second.startHosts(last)
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{last}}))
		time.Sleep(4 * recoveryBound)
		expectEqual(c.T, "groups of the second process", len(second.hosts[last].Groups()), 0)
		expectEqual(c.T, "the seed's address of the host", c.hosts[seed].Info().Peers[last], c.getAddress(last))
		c.expectCommands(last, 1, "first")
	})
}
