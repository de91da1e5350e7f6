//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// maxLargeEntryBytes is the default of Config.MaxEntryBytes.
const maxLargeEntryBytes = 8 << 20

// newLargeEntryCluster has an election timeout within which five hosts can store a large entry on one shared disk.
func newLargeEntryCluster(random *rand.Rand) *cluster {
	c := newDefaultCluster(random)
	c.ElectionTimeout = 300 * time.Millisecond
	c.MaxEntryBytes, c.MaxPendingBytes = maxLargeEntryBytes, 8*maxLargeEntryBytes
	return c
}

// runLargeEntryRound proposes entries that the log writes in several pieces, one after another, during power losses, disk
// errors and changes of the leader.
func (c *cluster) runLargeEntryRound(random *rand.Rand) {
	ctx, stopCaller := context.WithCancel(c.ctx)
	var caller sync.WaitGroup
	callerRandom := forkRandom(random)
	caller.Go(func() { c.proposeLargeEntries(ctx, callerRandom) })
	// Pieces need a segment with room for the entry, and a host creates those only after it has written that much.
	time.Sleep(time.Second)
	c.injectFaults(random, append(drawFaults(random, transientFaults),
		(*cluster).failDisks, (*cluster).runStepDownStorm, (*cluster).losePowerOnLeader)...)
	stopCaller()
	caller.Wait()
	c.waitForRecovery()
}

func (c *cluster) proposeLargeEntries(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		group := drawElement(random, c.getGroups()...)
		origin, size := drawElement(random, c.getMembers(group)...), maxLargeEntryBytes-random.IntN(maxLargeEntryBytes*7/8)
		_, _ = c.sendCommand(origin, node.Command{Operation: record.Propose, Group: group, Bytes: size})
	}
}
