//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// maxQuietExtension lets a quiet period outlast the election timeouts for which a host remembers a lack of CPU time.
const maxQuietExtension = 3 * time.Second

// runQuietRound suspends all calls, and injects faults into the idle hosts. The calls resume either after the faults,
// or while a former leader is still down, paused or cut off.
func (c *cluster) runQuietRound(random *rand.Rand) {
	var faults []fault
	if random.IntN(3) == 0 {
		faults = drawFaults(random, idleFaults)
		if random.IntN(2) == 0 {
			faults[0] = c.prepareDataLoss(random, drawElement(random, c.hosts...), drawDataLoss(random))
		}
	}
	c.quietMutex.Lock()
	c.setQuiet(true)
	start := record.GetTime()
	var resumption sync.WaitGroup
	resumeCalls := func() {
		c.writeEvent(record.Event{Kind: record.Quiet, Start: start})
		c.quietMutex.Unlock()
		resumption.Go(func() { c.setQuiet(false) }) // a paused host replies late
	}
	time.Sleep(2*c.ElectionTimeout + time.Duration(random.Int64N(int64(maxQuietExtension))))
	if c.DisableLeaderBalancing {
		// A handover that began before the quiet period has ended after one election timeout.
		c.writeEvent(record.Event{Kind: record.Undisturbed, Start: start + c.ElectionTimeout})
	}
	if faults == nil {
		c.failIdleLeader(random, resumeCalls)
	} else {
		c.recordFault("overlapping faults of idle hosts", c.hosts[0])
		c.injectFaults(random, faults...)
		c.sleepUpTo(random, 2)
		resumeCalls()
	}
	resumption.Wait()
	c.waitForRecovery()
}

func (c *cluster) setQuiet(isQuiet bool) {
	c.mutex.Lock()
	c.isQuiet = isQuiet
	c.mutex.Unlock()
	c.broadcastCommand(c.hosts, node.Command{Action: node.SetQuiet, IsEnabled: isQuiet})
}

// failIdleLeader keeps a leader's host unreachable until every group has committed without it.
func (c *cluster) failIdleLeader(random *rand.Rand, resumeCalls func()) {
	ledGroups := map[*host][]termraft.GroupID{}
	var leaders []*host
	for _, group := range c.getGroups() {
		if leader := c.findLeader(group, nil); leader != nil {
			leaders, ledGroups[leader] = append(leaders, leader), append(ledGroups[leader], group)
		}
	}
	victim := append(leaders, c.hosts[0])[random.IntN(max(1, len(leaders)))]
	runOutage := func() {
		if random.IntN(3) > 0 {
			c.waitForIdleElections(ledGroups[victim], victim)
		}
		c.sleepUpTo(random, 1)
		resumeCalls()
		c.waitForCommits(victim)
	}
	name := drawElement(random, "kill", "pause", "cut")
	c.recordFault(name+" of an idle leader", victim)
	switch name {
	case "kill":
		victim.process.Load().Kill()
		runOutage()
		c.restartHost(random, victim)
	case "pause":
		c.runWhilePaused(victim, runOutage)
	default:
		defer c.cutHosts(drawElement(random, netfault.CutDelay, netfault.CutDrop), []*host{victim},
			excludeHosts(c.hosts, victim))()
		start := record.GetTime()
		runOutage()
		time.Sleep(2 * c.ElectionTimeout) // the first calls on victim reach their deadline
		c.writeNoQuorum("minority", start, []*host{victim}, c.getGroups()...)
	}
}

// findLeader returns a member of group, other than absent, whose role is Leader, or nil. Status causes no work.
func (c *cluster) findLeader(group termraft.GroupID, absent *host) *host {
	for _, h := range excludeHosts(c.getMembers(group), absent) {
		reply, _ := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: group})
		if reply.Status.Role == termraft.Leader {
			return h
		}
	}
	return nil
}

func (c *cluster) waitForIdleElections(groups []termraft.GroupID, absent *host) {
	start := record.GetTime()
	runConcurrently(groups, func(group termraft.GroupID) {
		c.retryUntilSuccess("P4 idle election", func() error {
			if c.findLeader(group, absent) == nil {
				return fmt.Errorf("group %d has no leader other than host %d", group, absent.id)
			}
			return nil
		})
		c.writeEvent(record.Event{Kind: record.IdleElection, Host: uint64(absent.id), Group: uint64(group), Start: start})
	})
}
