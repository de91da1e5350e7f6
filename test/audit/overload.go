//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// newOverloadCluster has the lowest MaxPendingBytes that the library accepts.
func newOverloadCluster(random *rand.Rand) *cluster {
	c := newMembersOnlyCluster(random)
	c.MaxPendingBytes = 2 * record.MaxEntryBytes
	return c
}

// runOverloadRound floods one group from some of its members, while its state machine is stuck or all disks are slow.
// The other groups must commit on those hosts. Then the flood continues through up to three faults.
func (c *cluster) runOverloadRound(random *rand.Rand) {
	group := drawElement(random, c.getGroups()...)
	members := c.getMembers(group)
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	flooded, bottlenecked := members[:1+random.IntN(3)], c.hosts
	bottleneck := node.Command{Action: drawElement(random, node.SlowDisk, node.BlockGroup), Group: group, IsEnabled: true}
	if bottleneck.Action == node.BlockGroup {
		bottlenecked = drawElement(random, flooded, members)
	}
	c.recordFault("overload with "+string(bottleneck.Action), flooded[0])
	start := record.GetTime()
	c.broadcastCommand(bottlenecked, bottleneck)
	c.broadcastCommand(flooded, node.Command{Action: node.Flood, Group: group, Bytes: drawElement(random, 4<<10, 32<<10)})
	otherGroups := slices.DeleteFunc(c.getGroups(), func(other termraft.GroupID) bool { return other == group })
	for range 2 {
		time.Sleep(200*time.Millisecond + c.ElectionTimeout/2)
		runConcurrently(otherGroups, func(other termraft.GroupID) { c.commitBesideOverload(other, flooded) })
	}
	c.injectFaults(random, drawFaults(random, transientFaults)...)
	bottleneck.IsEnabled = false
	c.broadcastCommand(flooded, node.Command{Action: node.Flood, Group: group})
	c.broadcastCommand(bottlenecked, bottleneck)
	for _, h := range bottlenecked {
		if bottleneck.Action == node.BlockGroup {
			c.writeEvent(record.Event{Kind: record.StuckApply, Host: uint64(h.id), Start: start})
		}
	}
	c.waitForRecovery()
}

func (c *cluster) commitBesideOverload(group termraft.GroupID, flooded []*host) {
	runConcurrently(c.getMembers(group), func(h *host) {
		if slices.Contains(flooded, h) {
			c.writeEvent(record.Event{Kind: record.Overloaded, Host: uint64(h.id), Group: uint64(group)})
			c.retryUntilSuccess("fairness", func() error { return c.makeCall(h, record.Propose, group) })
		}
	})
}
