//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

const (
	managedGroupCount = 3
	zoneCount         = 3
	// restoredTermGap exceeds the number of terms in a run, so that a term tells the restored group from the destroyed.
	restoredTermGap = 1 << 20
)

// newManagedCluster lists every host as a member of every group in cluster.voters, since any may have a replica.
func newManagedCluster(*rand.Rand) *cluster {
	c := &cluster{voters: newFullGroup(), startsOnlyMembers: true, hasRemoteClients: true}
	c.IsManaged = true
	return c
}

// runPlacementScenario creates managed groups and adds a host. It then decommissions another while it restores a
// group, and finally lets a host die and return. Faults overlap each step.
func (c *cluster) runPlacementScenario(random *rand.Rand) {
	c.runSteps(
		c.createManagedGroups, func() { c.growCluster(random) },
		func() { c.decommissionDuringRestore(random) }, func() { c.repairDeadHost(random) },
	)
}

func (c *cluster) createManagedGroups() {
	var groups []termraft.GroupID
	for id := range termraft.GroupID(managedGroupCount) {
		groups = append(groups, fullGroup+1+id)
	}
	runConcurrently(groups, func(group termraft.GroupID) {
		c.writeEvent(record.Event{Kind: record.Managed, Group: uint64(group)})
		create := node.Command{Action: node.CreateGroup, Group: group}
		c.sendUntilSuccess("formation", c.hosts, create, termraft.ErrGroupExists)
		c.setVoters(group, c.hosts)
		c.startSessionClient(group)
		c.startRemoteClient(group)
	})
}

// setActiveHosts selects the hosts that get faults and calls, and that may have replicas. No fault may be running.
func (c *cluster) setActiveHosts(hosts []*host) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hosts = hosts
	for group := range c.voters {
		c.voters[group] = listHostIDs(hosts)
	}
}

// growCluster adds a host that knows one address. Half of the time the next step begins before the moves have ended.
func (c *cluster) growCluster(random *rand.Rand) {
	seedHost := drawElement(random, c.hosts...).id
	c.abortOnError(c.assignAddress(hostCount + 1))
	h, err := c.addHost(hostCount + 1)
	if err != nil {
		c.abort(err)
		return
	}
	c.recordFault("new host", h)
	h.seedHost = seedHost
	c.restartHost(random, h)
	c.setActiveHosts(c.hosts)
	c.runDuringFaults(random, membershipNeutralFaults)
	c.retryUntilSuccess("placement", func() error {
		reply, err := c.sendCommand(h, node.Command{Action: node.ListGroups})
		if err == nil && len(reply.StoredGroups) == 0 {
			err = fmt.Errorf("the new host %d has no replica", h.id)
		}
		return err
	})
	if random.IntN(2) == 0 {
		c.waitForRecovery()
	}
}

// decommissionDuringRestore retires a running host. From the return of that call on, it must serve nothing.
func (c *cluster) decommissionDuringRestore(random *rand.Rand) {
	hosts, group := c.shuffleHosts(random), drawElement(random, c.getGroups()[1:]...)
	retired := hosts[0]
	var retirementTime time.Duration
	c.runDuringFaults(random, membershipNeutralFaults, func() {
		c.recordFault(string(node.Decommission), retired)
		c.sendUntilSuccess("decommission", hosts[1:], node.Command{Action: node.Decommission, Target: retired.id})
		retirementTime = record.GetTime()
	}, func() { c.restoreGroup(group, hosts[1:], hosts[1:][:record.ManagedVoterCount]) })
	c.setActiveHosts(excludeHosts(c.hosts, retired))
	c.waitForRecovery()
	c.writeNoQuorum("decommission", retirementTime, hosts[:1], c.getGroups()...)
	c.killHost(retired)
}

// restoreGroup follows the runbook that returns a group to its backup, and makes the group a managed one again.
func (c *cluster) restoreGroup(group termraft.GroupID, callers, voters []*host) {
	var b backup
	c.retryUntilSuccess("backup", func() (err error) {
		b, err = c.takeBackup(callers[rand.IntN(len(callers))], group)
		return err
	})
	c.sendUntilSuccess("P4 recovery", callers, node.Command{Operation: record.Propose, Group: group})
	c.sendUntilSuccess("destroy", callers, node.Command{Action: node.DestroyGroup, Group: group})
	if c.ctx.Err() != nil {
		return
	}
	c.writeEvent(record.Event{Kind: record.MajorityLost, Group: uint64(group)})
	c.recordFault(string(node.RestoreGroup), voters[0])
	b.fork.Text = record.ForkByGroupRestore
	b.fork.Value = b.term + restoredTermGap
	c.writeEvent(b.fork)
	c.sendUntilSuccess("restore", voters[:1], node.Command{
		Action: node.RestoreGroup, Group: group, Path: c.getBackupPath(group), InitialVoters: listHostIDs(voters),
		UsedTerm: b.fork.Value,
	}, termraft.ErrGroupExists)
	c.sendUntilSuccess("placement", callers, node.Command{Action: node.ManageGroup, Group: group})
}

// repairDeadHost kills a voter's host until the managed groups have replaced it, and then starts it on its old disk.
func (c *cluster) repairDeadHost(random *rand.Rand) {
	hosts := c.hosts
	locate := node.Command{Action: node.LocateGroup, Group: drawElement(random, c.getGroups()[1:]...)}
	voters := c.getHosts(c.sendUntilSuccess("placement", hosts, locate).Location.Voters)
	if len(voters) == 0 {
		return // the run has been aborted
	}
	dead := drawElement(random, voters...)
	c.recordFault("dead host", dead)
	c.killHost(dead)
	c.setActiveHosts(excludeHosts(hosts, dead))
	c.runDuringFaults(random, membershipNeutralFaults)
	c.waitForCommits()
	runConcurrently(c.getGroups()[1:], c.waitForPlacedGroup)
	c.setActiveHosts(hosts)
	c.restartHost(random, dead)
}

// waitForPlacement waits until the cluster plans no move, and every group is placed.
func (c *cluster) waitForPlacement() {
	c.retryUntilSuccess("placement", func() error {
		reply, err := c.sendCommand(c.hosts[rand.IntN(len(c.hosts))], node.Command{Action: node.DescribePlacement})
		if p := reply.Placement; len(p.ActiveMoves)+len(p.PlannedMoves)+len(p.BlockedGroups) > 0 || p.RepairPaused {
			return fmt.Errorf("the placement has not ended: %+v", p)
		}
		return err
	})
	runConcurrently(c.getGroups(), c.waitForPlacedGroup)
}

// waitForPlacedGroup waits until the voters that the catalog lists serve group, and no other active host stores it.
func (c *cluster) waitForPlacedGroup(group termraft.GroupID) {
	c.retryUntilSuccess("placement", func() error {
		locate := node.Command{Action: node.LocateGroup, Group: group}
		reply, err := c.sendCommand(c.hosts[rand.IntN(len(c.hosts))], locate)
		voters := c.getHosts(reply.Location.Voters)
		if err := errors.Join(err, checkLocation(reply.Location, voters, c.hosts)); err != nil {
			return err
		}
		for _, h := range voters {
			err = errors.Join(err, c.checkServing(h, group), c.checkStatus(h, group, voters))
		}
		for _, h := range excludeHosts(c.hosts, voters...) {
			if list, _ := c.sendCommand(h, node.Command{Action: node.ListGroups}); slices.Contains(list.StoredGroups, group) {
				err = errors.Join(err, fmt.Errorf("host %d still stores the group at %+v", h.id, reply.Location))
			}
		}
		return err
	})
}

// checkLocation verifies the number of a group's voters on activeHosts and, for a managed group, their zones.
func checkLocation(location termraft.GroupLocation, voters, activeHosts []*host) error {
	expectedCount, expectedZoneCount := record.ManagedVoterCount, countZones(activeHosts)
	if location.ID == fullGroup {
		expectedCount = hostCount
		expectedZoneCount = countZones(voters)
	}
	if len(voters) != expectedCount || len(location.Others) > 0 || countZones(voters) != expectedZoneCount {
		return fmt.Errorf("the location is %+v, expected %d voters in %d zones among the hosts %v",
			location, expectedCount, expectedZoneCount, listHostIDs(activeHosts))
	}
	return nil
}

func countZones(hosts []*host) int {
	zones := map[string]bool{}
	for _, h := range hosts {
		zones[h.zone] = true
	}
	return len(zones)
}
