//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// A large address book lists largeBookSize hosts. The bystanderCount hosts after the host processes run in the
// controller, without any group. The others never run.
const (
	largeBookSize  = 40
	bystanderCount = 8
)

func (c *cluster) startBystanders() (stop func()) {
	c.bystanders = map[termraft.HostID]*termraft.Host{}
	for id := termraft.HostID(hostCount + 1); id <= hostCount+bystanderCount; id++ {
		c.startBystander(id)
	}
	return func() {
		for id := range c.bystanders {
			c.stopBystander(id)
		}
	}
}

func (c *cluster) startBystander(id termraft.HostID) {
	tlsConfig, err := node.NewTLSConfig(c.Authority, id)
	c.abortOnError(err)
	bystander, err := termraft.Open(termraft.Config{
		ClusterID: c.ClusterID, HostID: id, DataDir: filepath.Join(c.directory, fmt.Sprintf("host%d-data", id)),
		Peers: c.Peers, ElectionTimeout: c.ElectionTimeout, Logger: slog.New(slog.DiscardHandler), TLS: tlsConfig,
		DisableRelays: true, // no cut affects a bystander, so as a relay it would join the sides of a partition
	})
	if c.abortOnError(err); err == nil {
		c.bystanders[id] = bystander
	}
}

func (c *cluster) stopBystander(id termraft.HostID) {
	if bystander := c.bystanders[id]; bystander != nil {
		c.abortOnError(bystander.Close())
		delete(c.bystanders, id)
	}
}

// runLargeBookScenario is a formation scenario in which each host contacts only a part of its address book.
func (c *cluster) runLargeBookScenario(random *rand.Rand) {
	c.runSteps(c.waitForBystanders, func() { c.formWithoutCatalog(random) }, func() { c.runFormationScenario(random) })
}

// waitForBystanders verifies that hosts which are in no group, and so get no heartbeat, join the cluster.
func (c *cluster) waitForBystanders() {
	ctx, cancel := context.WithTimeout(c.ctx, retryTimeout)
	defer cancel()
	for id, bystander := range c.bystanders {
		if err := bystander.WaitReady(ctx); err != nil {
			c.reportDefect("join", fmt.Errorf("host %d: %w", id, err))
		}
	}
}

// formWithoutCatalog starts a group whose initial voters reach each other, but no majority of the catalog. The group
// must wait, and must form when the cut ends, although some bystanders are down by then.
func (c *cluster) formWithoutCatalog(random *rand.Rand) {
	const group termraft.GroupID = 100
	hosts := c.shuffleHosts(random)
	voters := hosts[:1+random.IntN(2)]
	c.recordFault("group creation without the catalog", voters[0])
	heal := c.partitionHosts(random, hosts[:2], hosts[2:])
	start := record.GetTime()
	runConcurrently(c.hosts, func(h *host) { c.startGroup(h, group, listHostIDs(voters)) })
	time.Sleep(4 * c.ElectionTimeout)
	runConcurrently(voters, func(h *host) { c.waitForStatusError(h, group) })
	c.writeNoQuorum("P5 formation", start, c.hosts, group)
	var stopped []termraft.HostID
	for _, index := range random.Perm(bystanderCount)[random.IntN(bystanderCount):] {
		id := termraft.HostID(hostCount + 1 + index)
		stopped = append(stopped, id)
		c.stopBystander(id)
	}
	c.injectFaults(random, drawElement(random, idleFaults...), func(*cluster, *rand.Rand) { heal() })
	c.waitForNewGroup(group, voters)
	for _, id := range stopped {
		c.startBystander(id)
	}
	// With all hosts as voters, the group can lose its majority later, but never every copy.
	c.moveGroup(random, group, c.hosts)
	c.waitUntilSettled()
}
