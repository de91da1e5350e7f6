package scale_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func runCluster(t *testing.T, hostCount int, test func(t *testing.T, c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newCluster(t, hostCount, hostCount/voterCount)) })
}

// maxSocketCount is twice the sockets of the busiest among 100 hosts without a fault.
const maxSocketCount = 100

func TestSlowFirstContactsDoNotDriveHostsToTheCatalog(t *testing.T) {
	runCluster(t, 300, func(t *testing.T, c *cluster) {
		c.firstContactDelay = 4 * time.Second
		for _, p := range []phase{initPhase, restartPhase} {
			c.contactTimes.Clear()
			if count := c.measurePhase(p).socketCount; count > maxSocketCount {
				t.Errorf("%s: a host has %d sockets, expected at most %d", p.name, count, maxSocketCount)
			}
		}
	})
}

// The hosts register in random order, so each has another view of the tree until all have. If they used these views,
// their requests would pass through chains of forwarders, and some groups would wait for a minute.
func TestHostsThatKnowFewPeersFormTheirGroupsAndKeepThem(t *testing.T) {
	runCluster(t, 300, func(t *testing.T, c *cluster) {
		c.hasSparsePeers, c.hasSlowLinks = true, true
		c.groupCount *= 4
		p := initPhase
		p.timeLimit = 10 * time.Second
		c.measurePhase(p)
		time.Sleep(10 * electionTimeout) // the hosts leave the members, which were all that they knew at first
		if count := c.measurePhase(allPhases[1]).socketCount; count > maxSocketCount {
			t.Errorf("an idle host has %d sockets, expected at most %d", count, maxSocketCount)
		}
		for _, n := range c.nodes {
			if count := len(n.host.Groups()); count != 4 {
				t.Fatalf("host %d runs %d groups, expected the 4 with which it began", n.id, count)
			}
		}
	})
}

func TestHostsThatKnowOneAddressFormTheirGroups(t *testing.T) {
	runCluster(t, cmp.Or(*largeHostCount, 100), func(_ *testing.T, c *cluster) {
		c.hasSparsePeers, c.hasOnePeer, c.hasSlowLinks = true, true, true
		c.measurePhase(initPhase)
	})
}

func TestOverloadOfTheCatalogEndsByItselfAndSparesRunningGroups(t *testing.T) {
	runCluster(t, 100, func(t *testing.T, c *cluster) {
		const callsPerHost = 10
		c.initialize()
		c.writeTime.Store(int64(electionTimeout * 7 / 10))
		var unavailableCount atomic.Int64
		callers := c.nodes[voterCount:]
		c.runOnNodes(slices.Repeat(callers, callsPerHost), func(ctx context.Context, n *node) error {
			callContext, cancel := context.WithTimeout(ctx, electionTimeout)
			defer cancel()
			err := n.host.VacateHost(callContext, n.id)
			if errors.Is(err, termraft.ErrCatalogUnavailable) {
				unavailableCount.Add(1)
			}
			if err != nil && strings.Contains(err.Error(), "rebuild") {
				return err
			}
			return nil
		})
		if unavailableCount.Load() == 0 {
			t.Error("no call has failed with ErrCatalogUnavailable")
		}
		c.runOnNodes(callers, func(ctx context.Context, n *node) error {
			startedAt := time.Now()
			if _, err := n.host.Groups()[0].Propose(ctx, []byte("command")); err != nil || time.Since(startedAt) > electionTimeout/10 {
				t.Errorf("a proposal on host %d takes %v, and has the result %v", n.id, time.Since(startedAt), err)
			}
			return n.host.VacateHost(ctx, n.id)
		})
	})
}

// No peer is left to report these hosts, and there are too many for the leader to probe them on suspicion.
func TestVoterSetsThatFailTogetherAreFoundByThePoll(t *testing.T) {
	runCluster(t, 100, func(t *testing.T, c *cluster) {
		c.deadHostTimeout = 100 * electionTimeout
		c.initialize()
		c.writeTime.Store(0)
		failed := c.nodes[80:]
		waitForAvailability := func(expected string, timeLimit time.Duration) {
			startedAt := time.Now()
			c.waitUntil("the hosts are "+expected, func() bool {
				status, err := c.nodes[0].host.DescribePlacement(t.Context())
				return err == nil && !slices.ContainsFunc(status.Hosts, func(host termraft.HostPlacement) bool {
					return host.Availability != expected && host.ID >= failed[0].id ||
						host.Availability != "live" && host.ID < failed[0].id
				})
			})
			if elapsed := time.Since(startedAt); elapsed > timeLimit {
				t.Errorf("the hosts are %s after %v, expected at most %v", expected, elapsed, timeLimit)
			}
		}
		c.switchOff(failed...)
		waitForAvailability("silent", c.deadHostTimeout/2)
		time.Sleep(20 * electionTimeout)
		c.runOnNodes(failed, func(_ context.Context, n *node) error { return c.openHost(n) })
		waitForAvailability("live", 5*electionTimeout)
	})
}

// Hosts that start early report their late peers, often to a substitute of their forwarder. Such a report must not
// outlast its cause, or the catalog's leader would keep probing hundreds of running hosts.
func TestNoHostIsProbedOnceARestartHasEnded(t *testing.T) {
	runCluster(t, 300, func(t *testing.T, c *cluster) {
		c.deadHostTimeout, c.hasSlowLinks = termraft.DefaultDeadHostTimeout, true
		c.initialize()
		idlePhase := phase{name: "idle", duration: 30 * time.Second, run: func(*cluster) {}}
		time.Sleep(10 * electionTimeout)
		before := c.measurePhase(idlePhase)
		c.measurePhase(restartPhase)
		if after := c.measurePhase(idlePhase); after.dialCount > before.dialCount*3/2 || after.socketCount > before.socketCount*3/2 {
			t.Errorf("an idle host costs %v after the restart, expected at most 1.5 times %v", after, before)
		}
	})
}

// The catalog's leader probes each returning host, and a host that has found no forwarder calls the members.
func TestCatalogMembersCloseTheConnectionsOfAReconnectedRack(t *testing.T) {
	runCluster(t, 300, func(t *testing.T, c *cluster) {
		const rackCount, pollInterval = 25, termraft.DefaultDeadHostTimeout / 20
		c.deadHostTimeout = termraft.DefaultDeadHostTimeout
		c.initialize()
		countSockets := func(duration time.Duration) (counts []int64) {
			for range duration / electionTimeout {
				time.Sleep(electionTimeout)
				counts = append(counts, 0)
				for _, member := range c.nodes[:voterCount] {
					counts[len(counts)-1] += member.socketCount.Load()
				}
			}
			slices.Sort(counts)
			return counts
		}
		before := countSockets(pollInterval)[0]
		for index := 14; index < len(c.nodes); index += rackCount {
			n := c.nodes[index]
			n.isOff.Store(true)
			for _, peer := range c.listInitialVoters(n) {
				c.network.Cut(n.address, c.peers[peer])
				c.network.Cut(c.peers[peer], n.address)
			}
		}
		time.Sleep(3 * pollInterval)
		for _, n := range c.nodes {
			n.isOff.Store(false)
		}
		c.network.HealAll()
		if peak := slices.Max(countSockets(2 * pollInterval)); peak <= before {
			t.Errorf("the members had at most %d sockets while the rack returned, expected more than %d", peak, before)
		}
		// The median ignores the polls, which have a connection for a moment.
		if after := countSockets(pollInterval); after[len(after)/2] > before {
			t.Errorf("the members have %v sockets, expected a median of %d", after, before)
		}
	})
}

// The bulk connection of a request would otherwise stay for five election timeouts, which the fleet reports as a leak.
func TestConnectionOfWaitReadyClosesWithinThreeElectionTimeouts(t *testing.T) {
	runCluster(t, 15, func(t *testing.T, c *cluster) {
		const pollInterval = 5 * electionTimeout
		c.deadHostTimeout = 20 * pollInterval
		c.initialize()
		caller := c.nodes[len(c.nodes)-1]
		measureMinSocketCount := func(duration time.Duration) int64 { // a poll has a connection for a moment
			count := caller.socketCount.Load()
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(electionTimeout / 10) {
				count = min(count, caller.socketCount.Load())
			}
			return count
		}
		time.Sleep(4 * pollInterval)
		idleCount := measureMinSocketCount(2 * pollInterval)
		c.runOnNodes([]*node{caller}, func(ctx context.Context, n *node) error { return n.host.WaitReady(ctx) })
		peakCount := caller.socketCount.Load()
		if count := measureMinSocketCount(3 * electionTimeout); peakCount <= idleCount || count > idleCount {
			t.Errorf("the host has %d sockets after WaitReady and %d later, expected a return to %d", peakCount, count, idleCount)
		}
	})
}
