//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// newForwardingCluster disables balancing, so that a host with a slow disk keeps its leaderships. Its other clients are
// slow, because a later commit would hide a read that has missed an earlier one.
func newForwardingCluster(random *rand.Rand) *cluster {
	c := newDefaultCluster(random)
	c.HasLatencies, c.DisableLeaderBalancing = true, true
	c.CallInterval = 200 * time.Millisecond
	return c
}

// runForwardingRound lets followers learn of commits before their leaders do. Each result on a follower is followed by a
// read on every other member, first without further faults, and then during them.
func (c *cluster) runForwardingRound(random *rand.Rand) {
	hosts := c.shuffleHosts(random)
	slowHost := hosts[0]
	c.recordFault("uneven latencies", slowHost)
	c.setLatencies(c.drawLatencies(random, slowHost, hosts[1:3]))
	restoreDisk := c.enableFault(hosts[:1], node.SlowDisk)
	ctx, stopCallers := context.WithCancel(c.ctx)
	var callers sync.WaitGroup
	for _, group := range c.getGroups() {
		callers.Go(func() { c.runForwardingCaller(ctx, group) })
	}
	largeRandom := forkRandom(random)
	callers.Go(func() { c.forwardLargeEntries(ctx, largeRandom) })
	for range 2 {
		runConcurrently(c.getGroups(), func(group termraft.GroupID) { // fails if slowHost is no member
			_, _ = c.sendCommand(slowHost, node.Command{Operation: record.Transfer, Group: group, Target: slowHost.id})
		})
		time.Sleep(2 * c.ElectionTimeout)
	}
	if random.IntN(2) == 0 { // the two other followers are one short of a majority
		c.stallDisksOfHosts(random, hosts[:3])
	}
	powerLoss := drawElement(random, (*cluster).losePowerEverywhere, (*cluster).losePowerOnLeader)
	faults := append(drawFaults(random, transientFaults), (*cluster).runStepDownStorm, powerLoss)
	var membershipChange sync.WaitGroup
	if changeRandom := forkRandom(random); random.IntN(2) == 0 {
		membershipChange.Go(func() { c.changeMembership(changeRandom) })
	}
	c.injectFaults(random, faults...)
	restoreDisk()
	c.setLatencies(nil)
	c.waitForCommits()
	membershipChange.Wait()
	stopCallers()
	callers.Wait()
	c.waitUntilSettled()
}

// drawLatencies delays what distantHosts send to slowHost. As a leader, it then hears enough hosts to confirm a read, but
// too few to commit without its own disk. A quarter of the directions between the other hosts are delayed too.
func (c *cluster) drawLatencies(random *rand.Rand, slowHost *host, distantHosts []*host) node.Latencies {
	latencies, maxLatency := node.Latencies{}, c.ElectionTimeout/8
	for _, sender := range c.hosts {
		latencies[sender.id] = map[termraft.HostID]time.Duration{}
		for _, receiver := range excludeHosts(c.hosts, slowHost) {
			if random.IntN(4) == 0 {
				latencies[sender.id][receiver.id] = time.Duration(random.Int64N(int64(maxLatency)))
			}
		}
	}
	for _, sender := range distantHosts {
		latencies[sender.id][slowHost.id] = maxLatency
	}
	return latencies
}

// askForLeader returns the host that h takes for the leader of group, or no host.
func (c *cluster) askForLeader(h *host, group termraft.GroupID) []*host {
	reply, _ := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: group})
	return c.getHosts([]termraft.HostID{reply.Status.Leader})
}

func (c *cluster) drawFollower(group termraft.GroupID) *host {
	members := c.getMembers(group)
	followers := excludeHosts(members, c.askForLeader(members[rand.IntN(len(members))], group)...)
	return followers[rand.IntN(len(followers))]
}

func (c *cluster) runForwardingCaller(ctx context.Context, group termraft.GroupID) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		origin := c.drawFollower(group)
		if c.makeCall(origin, record.Propose, group) == nil {
			c.broadcastCommand(excludeHosts(c.getMembers(group), origin),
				node.Command{Operation: record.ReadBarrier, Group: group})
		}
	}
}

// forwardLargeEntries proposes a large entry and small ones at once on one follower. They take different connections, so
// the small ones could overtake the large one.
func (c *cluster) forwardLargeEntries(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(max(c.ElectionTimeout, 200*time.Millisecond)) {
		group := drawElement(random, c.getGroups()...)
		origin, largeBytes := c.drawFollower(group), record.MaxEntryBytes-random.IntN(record.MaxEntryBytes*3/4)
		runConcurrently([]int{0, largeBytes, 0, 0}, func(size int) {
			_, _ = c.sendCommand(origin, node.Command{Operation: record.Propose, Group: group, Bytes: size})
		})
	}
}

// losePowerOnLeader takes the power from the leader of a group and from one of its followers.
func (c *cluster) losePowerOnLeader(random *rand.Rand) {
	group := drawElement(random, c.getGroups()...)
	follower := c.drawFollower(group)
	hosts := append(excludeHosts(c.askForLeader(follower, group), follower), follower)
	runOnHosts(random, hosts, func(random *rand.Rand, h *host) {
		defer c.lockHosts(h)()
		c.losePower(h)
		c.sleepUpTo(random, 3)
		c.restartHost(random, h)
	})
}
