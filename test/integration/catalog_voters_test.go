package termraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestCatalogSurvivesTheLossOfAnyZone(t *testing.T) {
	zones := [][]hostID{listHosts(1, 5), {6, 7}, {8, 9}}
	runEmptyDeployment(t, 9, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) { config.Zone = fmt.Sprint(max(config.HostID, 4) / 2) }
		c.deployGroups(placement{1: c.hostIDs})
		for _, zone := range zones {
			time.Sleep(recoveryBound)
			c.stopHosts(zone...)
			c.waitForLocation(zone[len(zone)-1]%9+1, 1, c.hostIDs...)
			c.startHosts(zone...)
		}
	})
}

func TestCatalogGrowsWithTheCluster(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		c.growSoleVoter()
		c.waitForLocation(5, termraft.CatalogGroupID, listHosts(1, 5)...)
	})
}

// Each host is switched off as soon as its group no longer needs it.
func TestCatalogMovesOffRetiredHosts(t *testing.T) {
	runVariants(t, map[string]hostID{"three hosts": 3, "five hosts": 5}, func(t *testing.T, hostCount hostID) {
		runEmptyDeployment(t, int(hostCount), func(c *directoryCluster) {
			c.usesCallback = true
			c.configure = addLatency
			c.deployGroups(placement{1: c.hostIDs})
			for _, old := range listHosts(1, hostCount) {
				c.startHosts(old + hostCount)
				c.waitForVoters(old + hostCount)
				c.checkError(c.getGroup(old, 1).ReplaceMember(c.Context(), old, old+hostCount))
				for status := range c.getGroup(old, 1).Watch(c.newContext()) {
					if status.Removed {
						break
					}
				}
				c.wipeHosts(old)
			}
			c.waitForLocation(2*hostCount, termraft.CatalogGroupID, listHosts(hostCount+1, 2*hostCount)...)
			c.createGroup(2*hostCount, 2, 2*hostCount)
		})
	})
}

func TestCatalogReplacesASilentVoterButWaitsOutARestart(t *testing.T) {
	runDeployment(t, 6, placement{1: listHosts(1, 6)}, func(c *directoryCluster) {
		c.stopHosts(2)
		time.Sleep(30 * electionTimeout)
		c.waitForLocation(6, termraft.CatalogGroupID, 1, 2, 3, 4, 5)
		time.Sleep(30 * electionTimeout)
		c.waitForLocation(6, termraft.CatalogGroupID, 1, 3, 4, 5, 6)
		c.startHosts(2)
		c.waitWithin(2*recoveryBound, "host 2 has left the catalog", func() bool {
			return c.hosts[2].GetCatalogStatus().Replica == nil
		})
		c.waitForVoters(2)
	})
}

func TestCheckSafeToStopCountsTheCatalogWhileItHasAMajority(t *testing.T) {
	runDeployment(t, 6, placement{1: {4, 5, 6}}, func(c *directoryCluster) {
		c.stopHosts(1, 2)
		time.Sleep(recoveryBound)
		expectMessage(c.T, c.hosts[4].CheckSafeToStop(c.Context()), "the catalog", "without host 4")
		c.checkError(c.hosts[6].CheckSafeToStop(c.Context()))
		c.stopHosts(3)
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[4].CheckSafeToStop(c.Context()))
	})
}

func TestDecommissionHostMovesTheCatalogFirst(t *testing.T) {
	runVariants(t, map[string][]hostID{"running": nil, "stopped": {1, 2}}, func(t *testing.T, stopped []hostID) {
		runDeployment(t, 7, placement{1: listHosts(3, 7)}, func(c *directoryCluster) {
			c.stopHosts(stopped...)
			for _, host := range []hostID{1, 2, 99} { // the last has never registered
				c.checkError(c.hosts[7].DecommissionHost(c.newContext(), host))
				c.expectHostState(3, host, termraft.HostDecommissioned)
			}
			c.waitForLocation(7, termraft.CatalogGroupID, listHosts(3, 7)...)
			expectMessage(c.T, c.requestGroup(7, 2, 1), "host 1 is decommissioned")
		})
	})
}

func TestGroupsWorkWhileTheCatalogHasNoMajority(t *testing.T) {
	runVariants(t, map[string]func(*directoryCluster){
		"majority is down": func(c *directoryCluster) { c.stopHosts(1, 2, 3) },
		"all are cut off":  func(c *directoryCluster) { c.partitionHosts(listHosts(1, 5), listHosts(6, 9)) },
	}, func(t *testing.T, injectFault func(*directoryCluster)) {
		runManagedDeployment(t, 8, func(c *directoryCluster) {
			injectFault(c)
			commands := []string{"first"}
			commitThrough := func(host hostID) {
				commands = append(commands, fmt.Sprint(len(commands)))
				c.commitCommand(host, 1, commands[len(commands)-1])
			}
			for _, host := range listHosts(6, 8) {
				c.checkError(c.getGroup(host, 1).TransferLeadership(c.Context(), host))
				c.stopHosts(host)
				commitThrough(6 + (host+1)%3)
				c.startHosts(host)
				c.waitForVoters(host)
			}

			c.hostIDs = []hostID{6}
			c.startHosts(9)
			c.checkError(c.hosts[7].SetPeerAddress(9, c.getAddress(9)))
			c.checkError(c.getGroup(7, 1).ReplaceMember(c.Context(), 6, 9))
			c.waitForMembers(1, 7, 8, 9)
			commitThrough(9)
			c.stopHosts(6)
			c.wipeHosts(8)
			c.startHosts(8)
			c.waitForMembers(1, 7, 8, 9)

			c.stopHosts(7)
			c.restartHosts(8, 9)
			time.Sleep(recoveryBound)
			commitThrough(8)
			c.expectCommandsEverywhere(commands...)
			expectEqual(c.T, "Status.Err", c.getGroup(9, 1).Status().Err, nil)
			expectError(c.T, c.requestGroup(9, 2, 9), termraft.ErrCatalogUnavailable)
		})
	})
}
