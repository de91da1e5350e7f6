package termraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	managedGroupCount = 18
	deadHostTimeout   = 10 * electionTimeout
	// silenceBound is the time in which the catalog notices a silent host, even if that was its leader.
	silenceBound = 7 * electionTimeout
)

// runManagedCluster runs test on hosts in three zones. Each managed group has three voters and has committed "first".
func runManagedCluster(t *testing.T, hostCount int, test func(c *directoryCluster)) {
	runEmptyDeployment(t, hostCount, func(c *directoryCluster) {
		c.usesCallback = true
		c.configure = c.configureZone
		c.deployGroups(nil)
		for id := range groupID(managedGroupCount) {
			c.checkError(c.hosts[1].CreateGroup(c.newContext(), id+1, termraft.Placement{VoterCount: 3}))
		}
		c.waitForPlacement()
		for _, group := range c.describeCluster(1).Groups {
			c.commitCommand(group.Voters[0], group.ID, "first")
		}
		test(c)
	})
}

// configureZone gives a host that is not one of c.hostIDs only the address of host 1.
func (c *directoryCluster) configureZone(config *termraft.Config) {
	config.Zone = fmt.Sprint("zone-", config.HostID%3)
	config.DeadHostTimeout = deadHostTimeout
	if !slices.Contains(c.hostIDs, config.HostID) {
		config.Peers = map[hostID]string{1: c.getAddress(1)}
		config.AdvertiseAddr = c.getAddress(config.HostID)
	}
}

func (c *directoryCluster) describePlacement() termraft.PlacementStatus {
	c.Helper()
	status, err := c.hosts[1].DescribePlacement(c.Context())
	c.checkError(err)
	return status
}

// waitForPlacement waits until no move is left, and each running host stores and runs only the replicas that it needs.
func (c *directoryCluster) waitForPlacement() {
	c.Helper()
	var status termraft.PlacementStatus
	hasOtherReplicas := func(expected termraft.HostPlacement) bool {
		host := c.hosts[expected.ID]
		return host != nil && (expected.Availability != "live" && expected.Availability != "stalled" ||
			len(host.Groups()) != expected.ReplicaCount || len(host.StoredGroups()) != expected.ReplicaCount)
	}
	defer func() {
		if c.Failed() {
			c.Logf("the placement is %+v", status)
		}
	}()
	c.waitWithin(time.Minute, "the placement has settled", func() bool {
		status = c.describePlacement()
		return len(status.ActiveMoves)+len(status.PlannedMoves) == 0 && !slices.ContainsFunc(status.Hosts, hasOtherReplicas)
	})
	for _, host := range status.Hosts {
		if c.hosts[host.ID] != nil {
			c.waitForVoters(host.ID)
		}
	}
}

func (c *directoryCluster) expectReplicaCounts(expected ...int) {
	c.Helper()
	var counts []int
	for _, host := range c.describePlacement().Hosts {
		counts = append(counts, host.ReplicaCount)
	}
	expectEqual(c.T, "the replica counts", fmt.Sprint(counts), fmt.Sprint(expected))
}

// expectIntactGroups checks that every group has one running voter in each zone, each with the group's data.
func (c *directoryCluster) expectIntactGroups() {
	c.Helper()
	for _, group := range c.describeCluster(1).Groups {
		var zones []hostID
		for _, voter := range group.Voters {
			zones = append(zones, voter%3)
		}
		slices.Sort(zones)
		expectEqual(c.T, fmt.Sprint("the zones of group ", group.ID), fmt.Sprint(zones), "[0 1 2]")
		c.expectCommandsOn(group.Voters, group.ID, "first")
	}
}
