package termraft_test

import (
	"fmt"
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
	runVariants(t, map[string]bool{"the cluster has stayed": false, "it has moved": true}, func(t *testing.T, hasMoved bool) {
		runDeployment(t, 5, nil, func(c *directoryCluster) {
			c.usesCallback = true
			c.growCluster(6, last)
			if hasMoved {
				c.adoptHosts(listHosts(1, last)...)
				for _, host := range listHosts(1, last) {
					c.addresses[host] = fmt.Sprintf("moved%d.invalid:1", host)
				}
				c.startHosts(listHosts(1, last)...)
				c.waitForVoters(listHosts(1, last)...)
				time.Sleep(recoveryBound)
			}
			candidates := listHosts(6, last-1)
			seed := candidates[slices.IndexFunc(candidates, func(host hostID) bool { return c.hosts[host].Info().Peers[last] == "" })]
			c.checkError(c.hosts[1].CreateGroup(c.newContext(), 1, termraft.Placement{Voters: []hostID{seed}}))
			c.waitForMembers(1, seed)
			c.commitCommand(seed, 1, "first")

			second := newDirectoryCluster(c.T, c.clusterID, 0, 0)
			second.network, second.usesMemory, second.usesCallback = c.network, true, true
			second.addresses[seed] = c.getAddress(seed)
			second.hostIDs, second.addresses[last] = []hostID{seed}, "second.invalid:1"
			second.startHosts(last)
			time.Sleep(recoveryBound)
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{last}}))
			time.Sleep(4 * recoveryBound)
			expectEqual(c.T, "groups of the second process", len(second.hosts[last].Groups()), 0)
			expectEqual(c.T, "the seed's address of the host", c.hosts[seed].Info().Peers[last], c.getAddress(last))
			c.expectCommands(last, 1, "first")
		})
	})
}
