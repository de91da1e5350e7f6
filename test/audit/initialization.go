//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func newUninitializedCluster(random *rand.Rand) *cluster {
	return &cluster{voters: drawGroups(random), isUninitialized: true}
}

// initializeCluster repeats InitCluster on h until it succeeds, or finds that another attempt has.
func (c *cluster) initializeCluster(h *host) {
	c.sendUntilSuccess("init", []*host{h}, node.Command{Action: node.InitCluster}, termraft.ErrClusterExists)
}

// runInitializationScenario verifies that a cluster begins only through InitCluster, and only once.
func (c *cluster) runInitializationScenario(random *rand.Rand) {
	c.runSteps(
		c.checkUninitializedHosts, func() { c.initializeConcurrently(random) }, c.waitUntilSettled,
		c.startSessionClients, func() { c.initializeWipedHost(random) }, c.waitForRecovery,
	)
}

// checkUninitializedHosts verifies that empty hosts serve nothing, and say so.
func (c *cluster) checkUninitializedHosts() {
	start := record.GetTime()
	time.Sleep(4 * c.ElectionTimeout)
	runConcurrently(c.hosts, func(h *host) { c.waitForStatusError(h, fullGroup) })
	c.writeNoQuorum("P5 formation", start, c.hosts, c.getGroups()...)
}

// initializeConcurrently calls InitCluster on one to five hosts, during faults.
func (c *cluster) initializeConcurrently(random *rand.Rand) {
	faults, callers := drawFaults(random, idleFaults), c.shuffleHosts(random)[random.IntN(hostCount):]
	for _, h := range callers {
		faults = append(faults, func(c *cluster, _ *rand.Rand) { c.initializeCluster(h) })
	}
	c.recordFault("concurrent initializations", callers[0])
	c.injectFaults(random, faults...)
}

// initializeWipedHost verifies that InitCluster is refused on every host, also on one that has just lost its disk.
func (c *cluster) initializeWipedHost(random *rand.Rand) {
	victim := drawElement(random, c.hosts[0], drawElement(random, c.hosts...))
	c.recordFault("initialization of a wiped host", victim)
	c.killHost(victim)
	c.recordDataLoss("wiped disk", victim, os.RemoveAll(victim.dataDirectory))
	c.startHost(victim, false)
	runConcurrently(c.hosts, func(h *host) {
		reply, _ := c.sendCommand(h, node.Command{Action: node.InitCluster})
		c.reportFailure("init", checkRefusal(reply, termraft.ErrClusterExists))
	})
}
