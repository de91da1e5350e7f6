//go:build linux

package main

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/audit/internal/record"
)

// A large address book lists largeBookSize hosts. The sampleSize hosts after the host processes are bystanders, which
// run in the controller without any group. The others never run, so a formation that asks them is blocked.
const (
	largeBookSize = 40
	sampleSize    = 8
)

func (c *cluster) startBystanders() (stop func()) {
	c.bystanders = map[termraft.HostID]*termraft.Host{}
	for id := termraft.HostID(hostCount + 1); id <= hostCount+sampleSize; id++ {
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

// runLargeBookScenario is a formation scenario whose destinations have higher ids than its victims, and so are in
// their samples. The promises exclude the other order.
func (c *cluster) runLargeBookScenario(random *rand.Rand) {
	c.runSteps(func() { c.formWithSilentSample(random) }, func() { c.formAndEraseGroups(random, c.hosts) })
}

// formWithSilentSample starts a group of k initial voters while k/2+1 hosts of every candidate's sample are down. The
// group must wait, and must form when one of those hosts returns.
func (c *cluster) formWithSilentSample(random *rand.Rand) {
	const group termraft.GroupID = 100
	voters := c.getHosts(listHostIDs(c.shuffleHosts(random)[:drawElement(random, 1, 3, 4, 5)]))
	// The sample of the lowest voter ends first. It omits the other voters, which all follow that one.
	lastSampled := voters[0].id + termraft.HostID(len(voters)-1+sampleSize)
	var silent []termraft.HostID
	for i := range termraft.HostID(len(voters)/2 + 1) {
		silent = append(silent, lastSampled-i)
		c.stopBystander(lastSampled - i)
	}
	c.recordFault("silent sample of a large address book", voters[0])
	start := record.GetTime()
	runConcurrently(c.hosts, func(h *host) { c.startGroup(h, group, listHostIDs(voters)) })
	c.injectFaults(random, drawElement(random, idleFaults...), func(*cluster, *rand.Rand) {
		time.Sleep(4 * c.ElectionTimeout)
	})
	runConcurrently(voters, func(h *host) { c.waitForStatusError(h, group) })
	c.writeNoQuorum("P5 formation", start, c.hosts, group)
	c.startBystander(silent[0])
	c.waitForNewGroup(group, voters)
	for _, id := range silent[1:] {
		c.startBystander(id)
	}
	// With all hosts as voters, the group can lose its majority later, but never every copy.
	c.moveGroup(random, group, c.hosts)
	c.waitUntilSettled()
}
