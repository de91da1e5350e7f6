package termraft_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// expectOneCluster checks that all hosts have one incarnation, and that group 1 commits on them.
func (c *directoryCluster) expectOneCluster() {
	c.Helper()
	c.waitForVoters(c.hostIDs...)
	expected := c.describeCluster(1).Incarnation
	expectTrue(c.T, expected != 0, "the incarnation is 0")
	for host := range c.hosts {
		expectEqual(c.T, fmt.Sprint("incarnation of host ", host), c.describeCluster(host).Incarnation, expected)
	}
	c.commitCommand(1, 1, "first")
	c.expectCommandsEverywhere("first")
}

func TestInitClusterWorksOnceOnAnyHost(t *testing.T) {
	runVariants(t, map[string]hostID{"lowest": 1, "catalog voter": 4, "other": 7}, func(t *testing.T, caller hostID) {
		runEmptyDeployment(t, 7, func(c *directoryCluster) {
			c.groupCount = 1
			c.startHosts(c.hostIDs...)
			c.expectNoAnswers(1, caller)
			expectMessage(c.T, c.getGroup(caller, 1).Status().Err, "Host.InitCluster", "never run it")
			status := c.hosts[caller].GetCatalogStatus()
			expectTrue(c.T, !status.Initialized && status.Replica == nil, "the catalog's status is %+v", status)
			expectError(c.T, status.Err, termraft.ErrCatalogUnavailable)

			c.checkError(c.hosts[caller].InitCluster(c.newContext()))
			c.expectOneCluster()
			for _, id := range c.hostIDs {
				status = c.hosts[id].GetCatalogStatus()
				expectTrue(c.T, status.Initialized && status.Err == nil && (status.Replica != nil) == (id <= 5),
					"the catalog's status on host %d is %+v", id, status)
				expectError(c.T, c.hosts[id].InitCluster(c.newContext()), termraft.ErrClusterExists)
			}
		})
	})
}

func TestInitializedHostKnowsThatAsSoonAsItIsOpen(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		for range 50 {
			c.restartHosts(1)
			expectTrue(c.T, c.hosts[1].GetCatalogStatus().Initialized, "the host is not initialized")
			expectError(c.T, c.hosts[1].InitCluster(c.newContext()), termraft.ErrClusterExists)
		}
	})
}

func TestConcurrentInitClusterCallsMakeOneCluster(t *testing.T) {
	runEmptyDeployment(t, 7, func(c *directoryCluster) {
		c.groupCount = 1
		c.configure = addLatency
		c.startHosts(c.hostIDs...)
		results := make([]error, 2*len(c.hostIDs))
		var calls sync.WaitGroup
		for i := range results {
			calls.Go(func() { results[i] = c.hosts[c.hostIDs[i/2]].InitCluster(c.newContext()) })
		}
		calls.Wait()
		isUnexpected := func(err error) bool { return err != nil && !errors.Is(err, termraft.ErrClusterExists) }
		expectTrue(c.T, slices.Contains(results, nil) && !slices.ContainsFunc(results, isUnexpected), "results: %v", results)
		c.expectOneCluster()
	})
}

func TestInterruptedInitClusterCanBeRepeated(t *testing.T) {
	type variant struct {
		timeout time.Duration
		wiped   []hostID
	}
	variants := map[string]variant{}
	for timeout := time.Millisecond; timeout < electionTimeout/4; timeout = timeout * 3 / 2 {
		for _, wiped := range [][]hostID{nil, {1}, {2, 3}} {
			variants[fmt.Sprint(timeout, wiped)] = variant{timeout, wiped}
		}
	}
	runVariants(t, variants, func(t *testing.T, v variant) {
		runEmptyDeployment(t, 5, func(c *directoryCluster) {
			c.configure = addLatency
			c.startHosts(c.hostIDs...)
			time.Sleep(electionTimeout)
			_ = c.hosts[2].InitCluster(newTimeout(c.T, v.timeout)) // the longer timeouts suffice
			c.partitionHosts(c.hostIDs, c.hostIDs)
			c.stopAllHosts()
			c.wipeHosts(v.wiped...)
			c.network.HealAll()
			c.groupCount = 1
			c.startHosts(c.hostIDs...)
			if err := c.hosts[3].InitCluster(c.newContext()); !errors.Is(err, termraft.ErrClusterExists) {
				c.checkError(err)
			}
			c.expectOneCluster()
		})
	})
}

func TestInitClusterNeedsOnlyTheFiveLowestHosts(t *testing.T) {
	runVariants(t, map[string]hostID{"lowest is missing": 1, "fifth is missing": 5}, func(t *testing.T, missing hostID) {
		runEmptyDeployment(t, 7, func(c *directoryCluster) {
			c.placement[1] = listHosts(1, 5)
			c.startHosts(listHosts(1, 5)...)
			c.stopHosts(missing)
			err := c.hosts[2].InitCluster(c.newContext())
			expectError(c.T, err, context.DeadlineExceeded)
			expectMessage(c.T, err, fmt.Sprintf("waiting for hosts [%d]", missing))
			time.Sleep(2 * electionTimeout)
			c.startHosts(missing)
			time.Sleep(recoveryBound)
			expectTrue(c.T, !c.hosts[1].GetCatalogStatus().Initialized, "a call that has ended has initialized the cluster")
			c.checkError(c.hosts[2].InitCluster(c.newContext()))
			c.startHosts(6, 7)
			c.expectOneCluster()
		})
	})
}

func TestInitClusterNamesHostsWithDifferentPeers(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"shorter": {1, 3}, "longer": {1, 2, 3, 4}, "another lowest host": {2, 3},
	}, func(t *testing.T, peersOfHost3 []hostID) {
		runEmptyDeployment(t, 3, func(c *directoryCluster) {
			c.groupCount = 1
			c.startHosts(1, 2)
			c.hostIDs = peersOfHost3
			c.startHosts(3)
			for _, host := range c.hosts {
				expectMessage(c.T, host.InitCluster(c.newContext()), "different Peers", "[1 2 3] on host")
			}
			c.stopHosts(3)
			time.Sleep(2 * electionTimeout)
			c.hostIDs = listHosts(1, 3)
			c.startNewCluster(3)
			c.expectOneCluster()
		})
	})
}

func TestInitClusterOnEmptiedHostsFindsAnInitializedPeer(t *testing.T) {
	runDeployment(t, 6, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		emptied := listHosts(1, 5)
		c.wipeHosts(emptied...)
		c.startHosts(emptied...)
		for _, host := range emptied {
			err := c.hosts[host].InitCluster(c.newContext())
			expectError(c.T, err, termraft.ErrClusterExists)
			expectMessage(c.T, err, "hosts [6]")
		}
		c.expectNoAnswers(1, 1)
	})
}
