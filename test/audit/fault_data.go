//go:build linux

package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// canLoseBoth reports whether every group keeps a majority without a and b.
func (c *cluster) canLoseBoth(a, b *host) bool {
	return !slices.ContainsFunc(c.getGroups(), func(group termraft.GroupID) bool {
		members := c.getMembers(group)
		return len(members) < hostCount && slices.Contains(members, a) && slices.Contains(members, b)
	})
}

const damagedFile, movedImage = "damaged file", "image at a new address"

func drawDataLoss(random *rand.Rand) string {
	return drawElement(random, "wiped disk", "restored disk", "rolled-back disk", damagedFile, movedImage)
}

// prepareDataLoss returns a fault that makes victim lose synced data. It needs a settled cluster.
func (c *cluster) prepareDataLoss(random *rand.Rand, victim *host, name string) fault {
	hosts := c.shuffleHosts(random)
	hosts[slices.Index(hosts, victim)], hosts[0] = hosts[0], victim
	if name == damagedFile {
		return func(c *cluster, random *rand.Rand) { c.damageHost(random, victim) }
	}
	replaceData := func() error { return os.RemoveAll(victim.dataDirectory) }
	if name == "rolled-back disk" {
		backup := c.captureHostImage(victim)
		c.createWitnesses(victim)
		replaceData = func() error { return backup.RestoreFiles(true) }
	}
	return func(c *cluster, random *rand.Rand) {
		// In the worst case the victim commits with a bare majority, and then meets only the hosts that missed that.
		isWorstCase, heal := random.IntN(3) > 0, func() {}
		lagging, current := hosts[1:3], hosts[3:]
		if isWorstCase {
			heal = c.partitionHosts(random, lagging, append([]*host{victim}, current...))
		}
		// The lagging hosts are no witnesses of this backup's age, so the victim must notice the restore by itself.
		switch name {
		case "restored disk":
			backup := c.captureHostImage(victim)
			replaceData = func() error { return backup.RestoreFiles(false) }
		case movedImage:
			backup := c.captureHostImage(victim)
			replaceData = func() error { return errors.Join(backup.RestoreFiles(true), c.assignAddress(victim.id)) }
		}
		time.Sleep(2 * c.ElectionTimeout)
		defer c.lockHosts(victim)()
		drawElement(random, c.killHost, c.losePower)(victim)
		c.recordDataLoss(name, victim, replaceData())
		if isWorstCase {
			defer c.partitionHosts(random, hosts[:3], current)()
		}
		heal()
		if name != "wiped disk" && random.IntN(2) == 0 {
			c.runWithoutVolume(random, victim)
		}
		c.restartHost(random, victim)
		if name == movedImage && !c.RejoinsAtNewAddress {
			if isWorstCase {
				c.recordNoQuorum(random, "P5 vote", hosts[:3])
			}
			c.adoptForRejoin(random, victim)
		}
		if isWorstCase {
			c.recordNoQuorum(random, "P5 vote", hosts[:3])
		}
		for random.IntN(4) == 0 {
			c.sleepUpTo(random, 0.5)
			c.killHost(victim)
			c.recordDataLoss("wiped disk while catching up", victim, os.RemoveAll(victim.dataDirectory))
			c.restartHost(random, victim)
		}
	}
}

// adoptForRejoin ends the wait of h, which runs on an outdated image at a new address.
func (c *cluster) adoptForRejoin(random *rand.Rand, h *host) {
	c.sleepUpTo(random, 2)
	c.killHost(h)
	c.recordFault("adoption with Rejoin", h)
	c.reportFailure("adopt", termraft.AdoptDataDirWithOptions(termraft.AdoptOptions{DataDir: h.dataDirectory, Rejoin: true}))
	c.restartHost(random, h)
}

// runWithoutVolume runs the stopped host h on an empty directory, and then gives it its own back. The peers must not
// forget what they have seen of that one.
func (c *cluster) runWithoutVolume(random *rand.Rand, h *host) {
	unmountedPath := h.dataDirectory + "-unmounted"
	c.recordDataLoss("missing volume", h, os.Rename(h.dataDirectory, unmountedPath))
	c.startHost(h, false)
	time.Sleep(c.ElectionTimeout)
	c.sleepUpTo(random, 4)
	c.killHost(h)
	c.abortOnError(errors.Join(os.RemoveAll(h.dataDirectory), os.Rename(unmountedPath, h.dataDirectory)))
}

func (c *cluster) recordDataLoss(name string, h *host, err error) {
	c.abortOnError(err)
	c.recordFault(name, h)
	c.writeEvent(record.Event{Kind: record.DataLoss, Host: uint64(h.id)})
}

// createWitnesses makes every peer store a later state of h than any image of it. A rollback without a witness is
// undetectable, and the promises exclude it.
func (c *cluster) createWitnesses(h *host) {
	for range 2 {
		c.leadAndCommit(h)
		time.Sleep(c.ElectionTimeout / 4)
		c.waitUntilSettled()
	}
}

// leadAndCommit makes h the leader of fullGroup, and commits an entry there.
func (c *cluster) leadAndCommit(h *host) {
	c.retryUntilSuccess("catch-up", func() error {
		_, err := c.sendCommand(h, node.Command{Operation: record.Transfer, Group: fullGroup, Target: h.id})
		return errors.Join(err, c.makeCall(h, record.Propose, fullGroup))
	})
}

func (c *cluster) captureHostImage(h *host) (backup diskfault.Image) {
	c.runWhilePaused(h, func() {
		var err error
		backup, err = captureImage(h.dataDirectory)
		c.abortOnError(err)
	})
	return backup
}

// damageHost damages a file of a running or closed host. The clean Close keeps the damage from looking like a torn
// tail, and the restart finds it before a later round damages another host.
func (c *cluster) damageHost(random *rand.Rand, h *host) {
	damage := drawElement(random, "bit flip", "zeroed block", "truncation", "removal")
	isLive := damage != "truncation" && damage != "removal" && random.IntN(2) == 0
	if isLive {
		c.runWhilePaused(h, func() {
			c.recordDataLoss("damaged file of a running host: "+damage, h, damageFile(random, h.dataDirectory, damage))
		})
		c.sleepUpTo(random, 4)
	}
	defer c.lockHosts(h)()
	if c.closeHost(h) == nil && !isLive {
		c.recordDataLoss("damaged file: "+damage, h, damageFile(random, h.dataDirectory, damage))
	}
	c.restartHost(random, h)
}

// loseDataWithFewWitnesses causes a loss that only two peers can reveal, while the other two lag and would form a
// majority with the victim. The witnesses must stay reachable, so no other fault may overlap.
func (c *cluster) loseDataWithFewWitnesses(random *rand.Rand) {
	hosts := c.shuffleHosts(random)
	victim := hosts[0]
	heal := c.partitionHosts(random, hosts[3:], hosts[:3])
	name, loseData := "erased last batch", func() error { return eraseLastFrame(victim.dataDirectory) }
	if random.IntN(2) == 0 {
		backup := c.captureHostImage(victim)
		name = "rolled-back disk with two witnesses"
		loseData = func() error { return backup.RestoreFiles(true) }
	}
	c.leadAndCommit(victim)
	c.sleepUpTo(random, 2)
	c.killHost(victim)
	c.recordDataLoss(name, victim, loseData())
	heal()
	c.startHost(victim, false)
}
