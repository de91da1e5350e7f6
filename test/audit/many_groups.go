//go:build linux

package main

import (
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// manyGroupCount exceeds the threads of a host, and so do the state machines that a round blocks.
const manyGroupCount, blockedGroupCount = 16, 12

// newManyGroupsCluster has groups that share batches. Its clients are slow, so most replicas have no call in progress.
func newManyGroupsCluster(*rand.Rand) *cluster {
	c := &cluster{voters: newFullGroup()}
	for id := range termraft.GroupID(manyGroupCount) {
		c.voters[fullGroup+id] = c.voters[fullGroup]
	}
	c.CallInterval = 400 * time.Millisecond
	c.SnapshotPaddingBytes = 1 << 10
	return c
}

// runManyGroupsRound blocks most state machines of some hosts. The other groups must apply their entries there. The
// block ends during faults.
func (c *cluster) runManyGroupsRound(random *rand.Rand) {
	hosts, groups := c.drawHosts(random), c.getGroups()
	random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	setBlocked := func(isBlocked bool) {
		for _, group := range groups[:blockedGroupCount] {
			c.broadcastCommand(hosts, node.Command{Action: node.BlockGroup, Group: group, IsEnabled: isBlocked})
		}
	}
	c.recordFault("many blocked state machines", hosts[0])
	start := record.GetTime()
	setBlocked(true)
	runConcurrently(groups[:blockedGroupCount], func(group termraft.GroupID) {
		_ = c.makeCall(hosts[0], record.Propose, group) // its entry occupies a worker
	})
	runConcurrently(groups[blockedGroupCount:], func(group termraft.GroupID) { c.commitBesideOverload(group, hosts) })
	c.runDuringFaults(random, transientFaults, func() {
		setBlocked(false) // one group at a time, each waiting for the hosts that restart
		for _, h := range hosts {
			c.writeEvent(record.Event{Kind: record.StuckApply, Host: uint64(h.id), Start: start})
		}
	})
	c.waitForRecovery()
}
