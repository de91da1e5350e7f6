//go:build linux

package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/lorimer-scheduling/termraft/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/audit/internal/record"
)

// prepareDataLoss returns a fault that makes one host lose synced data. It needs a settled cluster.
func (c *cluster) prepareDataLoss(random *rand.Rand) fault {
	hosts := c.shuffleHosts(random)
	victim := hosts[0]
	name := drawElement(random, "wiped disk", "restored disk", "rolled-back disk", "damaged file")
	if name == "damaged file" {
		return func(c *cluster, random *rand.Rand) { c.damageHost(random, victim) }
	}
	replaceData := func() error { return os.RemoveAll(victim.dataDirectory) }
	if name != "wiped disk" {
		var backup image
		c.runWhilePaused(victim, func() {
			var err error
			backup, err = captureImage(victim.dataDirectory, victim.dataDirectory+"-image")
			c.abortOnError(err)
		})
		keepsIdentity := name == "rolled-back disk"
		if keepsIdentity {
			c.createWitnesses(victim)
		}
		replaceData = func() error { return backup.restoreFiles(victim.dataDirectory, keepsIdentity) }
	}
	return func(c *cluster, random *rand.Rand) {
		defer c.lockHosts(victim)()
		// In the worst case the victim commits with a bare majority, and then meets only the hosts that missed that.
		isWorstCase, heal := random.IntN(2) == 0, func() {}
		lagging, current := hosts[1:3], hosts[3:]
		if isWorstCase {
			heal = c.partitionHosts(random, lagging, append([]*host{victim}, current...))
			time.Sleep(2 * c.ElectionTimeout)
		}
		drawElement(random, c.killHost, c.losePower)(victim)
		c.recordDataLoss(name, victim, replaceData())
		if isWorstCase {
			defer c.partitionHosts(random, hosts[:3], current)()
		}
		heal()
		c.restartHost(random, victim)
		if isWorstCase {
			c.recordNoQuorum(random, "P5 vote", hosts[:3])
		}
	}
}

func (c *cluster) recordDataLoss(name string, h *host, err error) {
	c.abortOnError(err)
	c.recordFault(name, h)
	c.writeEvent(record.Event{Kind: record.DataLoss, Host: uint64(h.id)})
}

// createWitnesses makes every peer store a later state of h than any image of it. A rollback without a witness is
// undetectable, and the promises exclude it.
func (c *cluster) createWitnesses(h *host) {
	transfer := node.Command{Operation: record.Transfer, Group: fullGroup, Target: h.id}
	for range 2 {
		c.retryUntilSuccess("catch-up", func() error {
			_, err := c.sendCommand(h, transfer)
			return errors.Join(err, c.makeCall(h, record.Propose, fullGroup))
		})
		time.Sleep(c.ElectionTimeout / 4)
		c.waitUntilSettled()
	}
}

// damageHost damages a file after a clean Close. After a crash, damage to the last batch would need a witness.
func (c *cluster) damageHost(random *rand.Rand, h *host) {
	defer c.lockHosts(h)()
	if c.closeHost(h) == nil {
		description, err := damageFile(random, h.dataDirectory)
		c.recordDataLoss("damaged file ("+description+")", h, err)
	}
	c.restartHost(random, h)
}
