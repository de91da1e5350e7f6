package termraft_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// This file holds an operator's steps, for tests whose hosts have different groups and configurations.

// placement maps groups to their initial voters.
type placement = map[groupID][]hostID

// runEmptyDeployment runs test before any host has started.
func runEmptyDeployment(t *testing.T, hostCount int, test func(c *directoryCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newDirectoryCluster(t, "original", hostCount, 0)
		c.usesMemory = true
		t.Cleanup(func() {
			if logs := c.logs.String(); t.Failed() {
				t.Logf("the hosts last logged:\n%s", logs[max(0, len(logs)-4000):])
			}
		})
		test(c)
	})
}

// runDeployment runs test on an initialized cluster in which each of groups has committed "first".
func runDeployment(t *testing.T, hostCount int, groups placement, test func(c *directoryCluster)) {
	runEmptyDeployment(t, hostCount, func(c *directoryCluster) {
		c.deployGroups(groups)
		test(c)
	})
}

// runVariants runs test as a subtest for each of variants.
func runVariants[T any](t *testing.T, variants map[string]T, test func(t *testing.T, variant T)) {
	t.Parallel()
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) { test(t, variant) })
	}
}

// deployGroups starts a new cluster on c.hostIDs, and commits "first" in each of groups.
func (c *directoryCluster) deployGroups(groups placement) {
	c.Helper()
	maps.Copy(c.placement, groups)
	c.startNewCluster(c.hostIDs...)
	c.waitForVoters(c.hostIDs...)
	for id, voters := range groups {
		c.commitCommand(voters[0], id, "first")
	}
	time.Sleep(electionTimeout)
}

func (c *directoryCluster) commitCommand(host hostID, id groupID, command string) termraft.Result {
	c.Helper()
	group := c.getGroup(host, id)
	result, err := group.Propose(c.Context(), []byte(command))
	if err != nil {
		c.Fatalf("propose to group %d on host %d: %v; the status is %+v", id, host, err, group.Status())
	}
	return result
}

func (c *directoryCluster) waitWithin(bound time.Duration, description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(bound); !condition(); time.Sleep(bound / 100) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout after %v while waiting until %s", bound, description)
		}
	}
}

// newContext returns a context for one operator's call.
func (c *directoryCluster) newContext() context.Context { return newTimeout(c.T, 2*recoveryBound) }

func (c *directoryCluster) restartHosts(ids ...hostID) {
	c.Helper()
	c.stopHosts(ids...)
	c.startHosts(ids...)
}

// cloneDisk takes a block-level snapshot of a host's volume.
func (c *directoryCluster) cloneDisk(host hostID) *vfs.Memory {
	return c.disks[host].(*vfs.Memory).Clone()
}

// partitionHosts cuts every link between the two sides.
func (c *directoryCluster) partitionHosts(firstSide, secondSide []hostID) {
	for _, first := range firstSide {
		for _, second := range secondSide {
			c.network.Cut(c.getAddress(first), c.getAddress(second))
			c.network.Cut(c.getAddress(second), c.getAddress(first))
		}
	}
}

// setPeerAddresses gives each of hosts the addresses of the others.
func (c *directoryCluster) setPeerAddresses(hosts ...hostID) {
	c.Helper()
	for _, host := range hosts {
		for _, peer := range hosts {
			c.checkError(c.hosts[host].SetPeerAddress(peer, c.getAddress(peer)))
		}
	}
}

// waitForMembers waits until voters know that they are the only members of a group.
func (c *directoryCluster) waitForMembers(id groupID, voters ...hostID) {
	c.Helper()
	for _, host := range voters {
		c.waitWithin(recoveryBound, fmt.Sprintf("group %d on host %d has the voters %v", id, host, voters), func() bool {
			group := c.getGroup(host, id)
			if group == nil {
				return false
			}
			status := group.Status()
			return !status.ChangingMembers && !status.Recovering && status.Role != termraft.Learner &&
				slices.EqualFunc(status.Members, voters, func(member termraft.Member, voter hostID) bool {
					return member.Voter && member.HostID == voter
				})
		})
	}
}

// moveGroup replaces each of the voters oldHosts by the corresponding one of newHosts.
func (c *directoryCluster) moveGroup(id groupID, oldHosts, newHosts []hostID) {
	c.Helper()
	voters := slices.Clone(oldHosts)
	for i, host := range newHosts {
		if !c.usesCallback {
			c.startGroup(host, id, nil)
		}
		c.checkError(c.getGroup(voters[len(voters)-1], id).ReplaceMember(c.Context(), voters[i], host))
		voters[i] = host
		c.waitForMembers(id, slices.Sorted(slices.Values(voters))...)
	}
	time.Sleep(electionTimeout)
}

// expectNoAnswers checks that a group serves no read and appends no proposal on hosts, for a long time.
func (c *directoryCluster) expectNoAnswers(id groupID, hosts ...hostID) {
	c.Helper()
	for range 3 {
		for _, host := range hosts {
			group := c.getGroup(host, id)
			if group.ReadBarrier(c.Context()) == nil {
				c.Fatalf("host %d serves a read of group %d: %+v", host, id, group.Status())
			}
			result, err := group.Propose(c.Context(), []byte("split"))
			expectOutcome(c.T, result, err, termraft.NotLeader)
		}
		time.Sleep(3 * electionTimeout)
	}
}

// expectCommandsOn checks the commands of one group on several hosts.
func (c *directoryCluster) expectCommandsOn(hosts []hostID, id groupID, expected ...string) {
	c.Helper()
	for _, host := range hosts {
		c.expectCommands(host, id, expected...)
	}
}
