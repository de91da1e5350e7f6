//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// runSafeToStopRound calls CheckSafeToStop while one or two other hosts are impaired. Half of the rounds add a further
// fault, which can only make a nil answer less true. The others stop a host that gets nil, and expect commits.
func (c *cluster) runSafeToStopRound(random *rand.Rand) {
	impaired := c.shuffleHosts(random)[:drawElement(random, 1, 1, 2)]
	var otherFault sync.WaitGroup
	hasOtherFault := random.IntN(2) == 0
	if faultRandom := forkRandom(random); hasOtherFault {
		otherFault.Go(func() { c.injectFaults(faultRandom, drawElement(faultRandom, membershipNeutralFaults...)) })
	}
	c.runWhileImpaired(random, impaired, func() {
		safeHosts := c.callCheckSafeToStop(random, impaired)
		if !hasOtherFault && len(safeHosts) > 0 {
			c.stopSafeHost(random, drawElement(random, safeHosts...), impaired)
		}
	})
	otherFault.Wait()
	c.waitForRecovery()
}

// runWhileImpaired calls run while hosts are no healthy voters.
func (c *cluster) runWhileImpaired(random *rand.Rand, hosts []*host, run func()) {
	defer c.lockHosts(hosts...)()
	// A cut waits for every host's reply, so pauses begin last and end first.
	names := []string{"stop", "drain", "stalled disk", "cut", "pause"}
	indexes := []int{random.IntN(len(names)), random.IntN(len(names))}[:len(hosts)]
	slices.Sort(indexes)
	for i, h := range hosts {
		name := names[indexes[i]]
		c.recordFault("CheckSafeToStop beside a "+name, h)
		switch name {
		case "stop":
			c.stopHost(random, h)
			defer c.restartHost(random, h)
		case "drain":
			defer c.enableFault([]*host{h}, node.Drain)()
		case "pause":
			defer c.pauseHost(h)()
		case "cut":
			defer c.partitionHosts(random, []*host{h}, excludeHosts(c.hosts, h))()
		default:
			defer c.enableFault([]*host{h}, node.StallDisk)()
			c.waitForDiskError(h)
		}
	}
	run()
}

// waitForDiskError waits until h reports its stalled disk. Until then it is caught up if nothing commits.
func (c *cluster) waitForDiskError(h *host) {
	c.retryUntilSuccess("disk status", func() error {
		reply, err := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: fullGroup})
		if err == nil && reply.DiskError == "" {
			return fmt.Errorf("host %d: its syncs are stalled, but Stats.DiskErr is nil", h.id)
		}
		return err
	})
}

// callCheckSafeToStop calls every other host for 2 ET. It records which of them a group needs, and returns the others.
func (c *cluster) callCheckSafeToStop(random *rand.Rand, impaired []*host) (safeHosts []*host) {
	callers, start := excludeHosts(c.hosts, impaired...), record.GetTime()
	runOnHosts(random, callers, func(random *rand.Rand, h *host) {
		for record.GetTime() < start+2*c.ElectionTimeout {
			_ = c.makeCall(h, record.CheckSafeToStop, fullGroup) // the checker reads the result
			c.sleepUpTo(random, 0.1)
		}
	})
	for _, h := range callers {
		groups := slices.DeleteFunc(c.getGroups(), func(group termraft.GroupID) bool {
			return !slices.Contains(c.getMembers(group), h) ||
				c.hasMajorityWithout(group, append([]*host{h}, impaired...)...)
		})
		if len(groups) == 0 {
			safeHosts = append(safeHosts, h)
		} else {
			c.writeEvent(record.Event{Kind: record.Unsafe, Host: uint64(h.id), Group: uint64(groups[0]), Start: start})
		}
	}
	return safeHosts
}

// stopSafeHost waits for a nil answer on h, stops it, and expects every group to commit without it.
func (c *cluster) stopSafeHost(random *rand.Rand, h *host, impaired []*host) {
	c.retryUntilSuccess("safe to stop", func() error { return c.makeCall(h, record.CheckSafeToStop, fullGroup) })
	c.recordFault("stop after CheckSafeToStop", h)
	c.stopHost(random, h)
	c.waitForCommits(append([]*host{h}, impaired...)...)
	c.restartHost(random, h)
}
