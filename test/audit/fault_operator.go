//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// moveLeader ends the current leadership of group, and reports whether it did.
func (c *cluster) moveLeader(random *rand.Rand, group termraft.GroupID) bool {
	members := c.getMembers(group)
	caller, target := drawElement(random, members...), drawElement(random, members...)
	leaders := c.askForLeader(caller, group)
	if len(leaders) == 0 {
		return false
	}
	leader := leaders[0]
	command := node.Command{Operation: record.Transfer, Group: group, Target: target.id}
	if target == leader || random.IntN(2) == 0 {
		caller, command.Operation = leader, record.StepDown
	}
	_, err := c.sendCommand(caller, command)
	if err == nil {
		c.recordFault("step-down", leader)
	}
	return err == nil
}

// moveLeadersUntil changes the leaders of all groups until isDone returns true for the number of changes.
func (c *cluster) moveLeadersUntil(random *rand.Rand, interval time.Duration, isDone func(changeCount int64) bool) {
	var changeCount atomic.Int64
	seed := random.Uint64()
	runConcurrently(c.getGroups(), func(group termraft.GroupID) {
		for random := rand.New(rand.NewPCG(seed, uint64(group))); c.ctx.Err() == nil && !isDone(changeCount.Load()); {
			if c.moveLeader(random, group) {
				changeCount.Add(1)
			}
			time.Sleep(time.Duration(random.Int64N(2 * int64(interval))))
		}
	})
}

func (c *cluster) runStepDownStorm(random *rand.Rand) {
	deadline := time.Now().Add(500*time.Millisecond + 2*c.ElectionTimeout)
	interval := drawMilliseconds(random, 2, 20, 150)
	c.moveLeadersUntil(random, interval, func(int64) bool { return time.Now().After(deadline) })
}

// measureGrowth records each host's resources before and after many step-downs under load.
func (c *cluster) measureGrowth(random *rand.Rand) {
	const warmUpCount, stepDownCount = 100, 500
	var samples [2][hostCount]record.Resources
	for i, count := range []int64{warmUpCount, stepDownCount} {
		// Large entries in the bounded log tails would hide a leak.
		c.broadcastCommand(c.hosts, node.Command{Action: node.SetMaxPayload, Bytes: 256})
		deadline := time.Now().Add(3 * retryTimeout)
		c.moveLeadersUntil(random, 5*time.Millisecond, func(changeCount int64) bool {
			if time.Now().After(deadline) {
				c.reportDefect("P4 recovery", fmt.Errorf("only %d of %d step-downs succeeded", changeCount, count))
			}
			return changeCount >= count
		})
		c.waitForCommits()
		c.broadcastCommand(c.hosts, node.Command{Action: node.SetMaxPayload})
		runConcurrently(c.hosts, func(h *host) {
			reply, _ := c.sendCommand(h, node.Command{Action: node.GetResources})
			samples[i][h.id-1] = reply.Resources
		})
	}
	for i, h := range c.hosts {
		c.writeEvent(record.Event{
			Kind: record.Growth, Host: uint64(h.id), Count: stepDownCount, Before: samples[0][i], After: samples[1][i],
		})
	}
	c.broadcastCommand(c.hosts, node.Command{Action: node.SetMaxPayload, Bytes: c.MaxPayloadBytes})
}

// changeMembership adds, removes or replaces one member. A group keeps at least three voters.
func (c *cluster) changeMembership(random *rand.Rand) {
	group := drawElement(random, c.getGroups()[1:]...)
	members := c.getMembers(group)
	outsiders := excludeHosts(c.hosts, members...)
	voters := excludeHosts(members, drawElement(random, members...))
	if len(members) == 3 || len(outsiders) > 0 && random.IntN(2) == 0 {
		voters = append(drawElement(random, voters, members), drawElement(random, outsiders...))
	}
	c.sleepUpTo(random, 2)
	c.moveGroup(random, group, voters)
}

// moveGroup makes the membership calls that lead to voters, and repeats each until it succeeds.
func (c *cluster) moveGroup(random *rand.Rand, group termraft.GroupID, voters []*host) {
	members := c.getMembers(group)
	joining, leaving := excludeHosts(voters, members...), excludeHosts(members, voters...)
	for len(joining)+len(leaving) > 0 {
		command := node.Command{Group: group}
		switch {
		case len(leaving) == 0:
			command.Operation, command.Target = record.AddMember, joining[0].id
		case len(joining) == 0:
			command.Operation, command.Target = record.RemoveMember, leaving[0].id
		default:
			command.Operation, command.Target, command.Replacement = record.ReplaceMember, leaving[0].id, joining[0].id
		}
		c.recordFault(string(command.Operation), c.hosts[command.Target-1])
		// Only the hosts that stay are certain to learn the result.
		nextLeaving := leaving[:min(1, len(leaving))]
		callers := excludeHosts(members, nextLeaving...)
		members = slices.Concat(callers, joining[:min(1, len(joining))])
		if len(callers) == 0 {
			callers = slices.Concat(members, nextLeaving)
		}
		c.retryUntilSuccess("membership", func() error {
			command.IsFenced = random.IntN(2) == 0
			if _, err := c.sendCommand(drawElement(random, callers...), command); err != nil {
				return fmt.Errorf("%+v: %w", command, err)
			}
			return nil
		})
		joining, leaving = excludeHosts(joining, members...), leaving[len(nextLeaving):]
	}
	c.setVoters(group, voters)
}
