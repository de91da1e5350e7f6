package termraft_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestNewHostsGetTheirShareOfTheReplicas(t *testing.T) {
	runManagedCluster(t, 5, func(c *directoryCluster) {
		c.expectReplicaCounts(9, 9, 18, 9, 9)
		c.startHosts(listHosts(6, 9)...)
		c.waitForVoters(listHosts(6, 9)...)
		c.waitForPlacement()
		c.expectReplicaCounts(6, 6, 6, 6, 6, 6, 6, 6, 6)
		c.expectIntactGroups()
	})
}

func TestDeadHostIsReplacedButARestartingOneIsNot(t *testing.T) {
	runManagedCluster(t, 6, func(c *directoryCluster) {
		before := fmt.Sprint(c.describeCluster(1).Groups)
		c.stopHosts(2)
		time.Sleep(deadHostTimeout)
		expectEqual(c.T, "availability of host 2", c.describePlacement().Hosts[1].Availability, "silent")
		c.startHosts(2)
		time.Sleep(deadHostTimeout)
		expectEqual(c.T, "groups", fmt.Sprint(c.describeCluster(1).Groups), before)

		c.stopHosts(2)
		time.Sleep(deadHostTimeout + silenceBound)
		c.waitForPlacement()
		c.expectReplicaCounts(9, 0, 9, 9, 18, 9)
		c.expectIntactGroups()

		c.startHosts(2) // with the replicas that it has lost
		c.waitForPlacement()
		c.expectReplicaCounts(9, 9, 9, 9, 9, 9)
		c.expectIntactGroups()
	})
}

func TestLossOfAZoneStartsNoRepairUntilItIsConfirmed(t *testing.T) {
	runManagedCluster(t, 6, func(c *directoryCluster) {
		c.stopHosts(3, 6)
		time.Sleep(2*deadHostTimeout + silenceBound)
		expectEqual(c.T, "RepairPaused", c.describePlacement().RepairPaused, true)
		expectTrue(c.T, c.logs.hasLine("many hosts are silent", "ConfirmRepair"), "no log line asks the operator")
		for _, group := range c.describeCluster(1).Groups {
			survivor := group.Voters[slices.IndexFunc(group.Voters, func(id hostID) bool { return id%3 != 0 })]
			c.commitCommand(survivor, group.ID, "second")
		}

		c.startHosts(3) // host 6 now gets the whole timeout
		time.Sleep(deadHostTimeout / 4)
		c.stopHosts(3)
		time.Sleep(deadHostTimeout + silenceBound)
		c.expectReplicaCounts(9, 9, 9, 9, 9, 9)

		c.checkError(c.hosts[1].ConfirmRepair(c.newContext()))
		c.waitForPlacement()
		status := c.describePlacement()
		expectEqual(c.T, "replicas in the lost zone", status.Hosts[2].ReplicaCount+status.Hosts[5].ReplicaCount, 0)
		expectEqual(c.T, "RepairPaused", status.RepairPaused, false)
	})
}

func TestDecommissionHostMovesEveryKindOfReplica(t *testing.T) {
	runVariants(t, map[string][]hostID{"running": nil, "stopped": {2}}, func(t *testing.T, stopped []hostID) {
		runManagedCluster(t, 6, func(c *directoryCluster) {
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{3, 2, 1}}))
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 2, termraft.Placement{Voters: []hostID{4, 5, 6}}))
			c.waitForPlacement()
			c.waitForMembers(1, 1, 2, 3)
			c.checkError(c.getGroup(4, 2).AddNonVoter(c.newContext(), 2))
			c.checkError(c.getGroup(4, 2).AddNonVoter(c.newContext(), 3))
			c.stopHosts(stopped...)
			c.checkError(c.hosts[1].DecommissionHost(newTimeout(c.T, time.Minute), 2))
			c.expectHostState(1, 2, termraft.HostDecommissioned)
			c.stopHosts(2)
			c.waitForPlacement()
			expectEqual(c.T, "groups", fmt.Sprint(c.describeCluster(1).Groups[:2]), "[{1 [1 3 5] [] 0 []} {2 [4 5 6] [3] 0 []}]")
			c.expectIntactGroups()
		})
	})
}

func TestDecommissionWithoutADestinationChangesNothing(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		err := c.hosts[1].DecommissionHost(c.newContext(), 3)
		expectError(c.T, err, termraft.ErrInvalidChange)
		expectMessage(c.T, err, "host 3", "no other host can take a replica")
		expectEqual(c.T, "Leaving", c.describePlacement().Hosts[2].Leaving, false)
	})
}

// startRefusingHost starts a host whose Config.OnUnknownGroup starts no group.
func (c *directoryCluster) startRefusingHost(id hostID) {
	c.configure = func(config *termraft.Config) {
		c.configureZone(config)
		config.OnUnknownGroup = func(groupID) (termraft.GroupConfig, bool) { return termraft.GroupConfig{}, false }
	}
	c.startHosts(id)
	c.configure = c.configureZone
	time.Sleep(2 * electionTimeout)
}

func TestInterruptedDecommissionContinuesUntilItIsCanceled(t *testing.T) {
	runVariants(t, map[string]bool{"continued": false, "canceled": true}, func(t *testing.T, isCanceled bool) {
		runManagedCluster(t, 3, func(c *directoryCluster) {
			c.startRefusingHost(6)
			err := c.hosts[1].DecommissionHost(newTimeout(c.T, electionTimeout), 3)
			expectError(c.T, err, termraft.ErrOutcomeUnknown)
			expectMessage(c.T, err, "18 replicas have not moved off host 3")
			if isCanceled {
				c.checkError(c.hosts[2].RecommissionHost(c.newContext(), 3))
			}
			c.restartHosts(1, 2, 3, 6)
			time.Sleep(recoveryBound)
			if isCanceled {
				c.waitForPlacement()
				c.expectReplicaCounts(18, 18, 9, 9)
			} else {
				c.waitWithin(time.Minute, "host 3 is gone", func() bool { return len(c.describePlacement().Hosts) == 3 })
				c.expectHostState(1, 3, termraft.HostDecommissioned)
			}
			c.expectIntactGroups()
		})
	})
}

func TestRepairAvoidsAHostThatStartsNoReplica(t *testing.T) {
	runManagedCluster(t, 4, func(c *directoryCluster) {
		c.stopHosts(3)
		c.startRefusingHost(6) // the only other host in the zone of host 3
		time.Sleep(deadHostTimeout + silenceBound)
		c.waitForPlacement()
		c.expectReplicaCounts(18, 18, 0, 18, 0)
		expectEqual(c.T, "availability of host 6", c.describePlacement().Hosts[4].Availability, "stalled")
	})
}

func TestSetGroupPlacementChangesTheVoterCountAndPins(t *testing.T) {
	runEmptyDeployment(t, 6, func(c *directoryCluster) {
		c.usesCallback = true
		c.configure = c.configureZone
		c.deployGroups(placement{1: {1}})
		for _, count := range []int{5, 3} {
			c.checkError(c.hosts[6].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: count}))
			c.waitForPlacement()
			expectEqual(c.T, "the voter count", len(c.describeCluster(1).Groups[0].Voters), count)
		}
		c.expectIntactGroups()
		c.checkError(c.hosts[6].PinGroup(c.newContext(), 1))
		before := c.describeCluster(1).Groups[0]
		c.stopHosts(before.Voters[2])
		time.Sleep(2 * deadHostTimeout)
		expectEqual(c.T, "the pinned group", fmt.Sprint(c.describeCluster(1).Groups[0]), fmt.Sprint(before))
	})
}

func TestVacatedHostGetsNoReplicasUntilItIsRecommissioned(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(placement{1: c.hostIDs})
		c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 4))
		c.waitForLocation(1, 1, 1, 2, 3)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 4}))
		time.Sleep(recoveryBound)
		expectEqual(c.T, "the number of blocked groups", len(c.describePlacement().BlockedGroups), 1)
		c.checkError(c.hosts[1].RecommissionHost(c.newContext(), 4))
		c.waitForPlacement()
		c.expectCommandsOn(c.hostIDs, 1, "first")
	})
}

func TestPlacementCallsNameInvalidArguments(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		host := c.hosts[1]
		for message, invalid := range map[string]termraft.Placement{
			"must be positive, not 0":  {},
			"must be positive, not -1": {VoterCount: -1},
			"must be 0, not 3":         {Voters: []hostID{1}, VoterCount: 3},
			"positive and distinct":    {Voters: []hostID{1, 1}},
			"host 9 has no address":    {Voters: []hostID{9}},
		} {
			expectMessage(c.T, host.SetGroupPlacement(c.newContext(), 1, invalid), message)
		}
		managed := termraft.Placement{VoterCount: 3}
		expectError(c.T, host.SetGroupPlacement(c.newContext(), 2, managed), termraft.ErrGroupNotFound)
		expectMessage(c.T, host.PinGroup(c.newContext(), 0), "group id is 0")
		expectError(c.T, host.RecommissionHost(c.newContext(), 9), termraft.ErrInvalidChange)
		expectMessage(c.T, host.CreateGroup(c.newContext(), 2, managed), "needs 3 hosts", "OnUnknownGroup", "there are 0")
		expectError(c.T, host.DestroyGroup(c.newContext(), 2), termraft.ErrGroupNotFound)
	})
}

func TestOnDeletedReportsOnlyDeletedReplicas(t *testing.T) {
	runEmptyDeployment(t, 3, func(c *directoryCluster) {
		var deletionCounts [4]atomic.Int64
		c.configure = func(config *termraft.Config) {
			countDeletion := func() { deletionCounts[config.HostID].Add(1) }
			config.OnUnknownGroup = func(groupID) (termraft.GroupConfig, bool) {
				return termraft.GroupConfig{StateMachine: newCommandList(), OnDeleted: countDeletion}, true
			}
		}
		expectCounts := func(expected string) {
			time.Sleep(2 * recoveryBound)
			expectEqual(c.T, "the deletions", fmt.Sprint(deletionCounts[2].Load(), deletionCounts[3].Load()), expected)
		}
		c.deployGroups(nil)
		c.checkError(c.requestGroup(1, 1, 2))
		c.restartHosts(2)
		expectCounts("0 0")
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{3}}))
		expectCounts("1 0")
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		expectCounts("1 1")
	})
}
