//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// A fault returns when it has ended.
type fault func(c *cluster, random *rand.Rand)

// idleFaults are the transient faults that make no call, other than Close.
var idleFaults = []fault{
	(*cluster).restartHosts,
	(*cluster).losePowerEverywhere,
	(*cluster).pauseHosts,
	(*cluster).partitionMinority,
	(*cluster).cutRandomLinks,
	(*cluster).stallDisks,
}

// transientFaults lose no synced data, so that any of them may overlap. A repeated one is drawn more often.
var transientFaults = slices.Concat([]fault{(*cluster).restartHosts, (*cluster).restartHosts}, idleFaults, []fault{
	(*cluster).failDisks,
	(*cluster).rebuildHealthyReplica,
	(*cluster).forceSnapshots,
	(*cluster).runStepDownStorm,
	(*cluster).runStepDownStorm,
	newTemporaryFault(node.BlockApply),
	newTemporaryFault(node.BlockJobs),
	newTemporaryFault(node.Drain),
})

// membershipNeutralFaults are transient faults that assume no membership, and change no setting of a running host.
var membershipNeutralFaults = []fault{
	(*cluster).restartHosts,
	(*cluster).losePowerEverywhere,
	(*cluster).pauseHosts,
	(*cluster).cutRandomLinks,
	(*cluster).forceSnapshots,
	(*cluster).runStepDownStorm,
}

// drawFaults returns one to three of choices.
func drawFaults(random *rand.Rand, choices []fault) (faults []fault) {
	for range 1 + random.IntN(3) {
		faults = append(faults, drawElement(random, choices...))
	}
	return faults
}

// injectFaults starts each fault within one election timeout, and returns when all have ended.
func (c *cluster) injectFaults(random *rand.Rand, faults ...fault) {
	var injections sync.WaitGroup
	for _, inject := range faults {
		faultRandom := forkRandom(random)
		injections.Go(func() {
			c.sleepUpTo(faultRandom, 1)
			inject(c, faultRandom)
		})
	}
	injections.Wait()
}

func newTemporaryFault(action node.Action) fault {
	return func(c *cluster, random *rand.Rand) { c.enableTemporarily(random, c.drawHosts(random), action) }
}

// drawHosts returns a minority of the hosts more often than a majority.
func (c *cluster) drawHosts(random *rand.Rand) []*host {
	return c.shuffleHosts(random)[:drawElement(random, 1, 1, 1, 2, 2, 3, len(c.hosts))]
}

func (c *cluster) killHost(h *host) {
	c.recordFault("kill", h)
	h.process.Load().Kill()
}

func (c *cluster) losePower(h *host) {
	c.recordFault("power loss", h)
	_, _ = c.sendCommand(h, node.Command{Action: node.LosePower})
	<-h.process.Load().Exited
}

// closeHost returns the error of Host.Close.
func (c *cluster) closeHost(h *host) error {
	c.recordFault("graceful restart", h)
	err := c.makeCall(h, record.Close, fullGroup)
	time.Sleep(50 * time.Millisecond) // lets the clients call the closed host, and the process record a Tick
	h.process.Load().Kill()
	return err
}

// stopHost ends the process of h by a kill, a power loss or Close.
func (c *cluster) stopHost(random *rand.Rand, h *host) {
	drawElement(random, c.killHost, c.losePower, func(h *host) { _ = c.closeHost(h) })(h)
}

// restartHost starts a stopped host, sometimes after a start that a power loss interrupts.
func (c *cluster) restartHost(random *rand.Rand, h *host) {
	for random.IntN(4) == 0 {
		c.recordFault("power loss during a start", h)
		c.startHost(h, true)
	}
	c.startHost(h, false)
}

// runOnHosts calls run for all hosts at once, each with its own generator.
func runOnHosts(random *rand.Rand, hosts []*host, run func(*rand.Rand, *host)) {
	seed := random.Uint64()
	runConcurrently(hosts, func(h *host) { run(rand.New(rand.NewPCG(seed, uint64(h.id))), h) })
}

func (c *cluster) restartHosts(random *rand.Rand) {
	runOnHosts(random, c.drawHosts(random), func(random *rand.Rand, h *host) {
		defer c.lockHosts(h)()
		c.stopHost(random, h)
		c.sleepUpTo(random, drawElement(random, 0.0, 1, 3))
		c.restartHost(random, h)
	})
}

func (c *cluster) losePowerEverywhere(random *rand.Rand) {
	defer c.lockHosts(c.hosts...)()
	c.recordFault("power loss of all hosts", c.hosts[0])
	runConcurrently(c.hosts, c.losePower)
	runOnHosts(random, c.hosts, func(random *rand.Rand, h *host) {
		c.sleepUpTo(random, 2)
		c.restartHost(random, h)
	})
}

// runWhilePaused calls run while the process of h is stopped.
func (c *cluster) runWhilePaused(h *host, run func()) {
	defer c.lockHosts(h)()
	defer c.pauseHost(h)()
	run()
}

// pauseHost stops the process of h. The caller holds its faultMutex.
func (c *cluster) pauseHost(h *host) (resume func()) {
	c.recordFault("pause", h)
	p := h.process.Load()
	p.Suspend()
	start := record.GetTime()
	return func() {
		c.writeEvent(record.Event{Kind: record.Pause, Host: uint64(h.id), Boot: p.boot, Start: start})
		p.Resume()
	}
}

func (c *cluster) pauseHosts(random *rand.Rand) {
	runOnHosts(random, c.drawHosts(random), func(random *rand.Rand, h *host) {
		c.runWhilePaused(h, func() { c.sleepUpTo(random, 4) })
	})
}

// broadcastCommand ignores the hosts that are down, because a new process starts without injected faults.
func (c *cluster) broadcastCommand(hosts []*host, command node.Command) {
	runConcurrently(hosts, func(h *host) { _, _ = c.sendCommand(h, command) })
}

func (c *cluster) enableFault(hosts []*host, action node.Action) (disable func()) {
	for _, h := range hosts {
		c.recordFault(string(action), h)
	}
	c.broadcastCommand(hosts, node.Command{Action: action, IsEnabled: true})
	return func() { c.broadcastCommand(hosts, node.Command{Action: action}) }
}

func (c *cluster) enableTemporarily(random *rand.Rand, hosts []*host, action node.Action) {
	defer c.enableFault(hosts, action)()
	c.sleepUpTo(random, 5)
}

// recordNoQuorum sleeps, and records that no call of fullGroup on hosts may succeed meanwhile.
func (c *cluster) recordNoQuorum(random *rand.Rand, rule string, hosts []*host) {
	start := record.GetTime()
	time.Sleep(c.ElectionTimeout)
	c.sleepUpTo(random, 3)
	c.writeNoQuorum(rule, start, hosts, fullGroup)
}

func (c *cluster) writeNoQuorum(rule string, start time.Duration, hosts []*host, groups ...termraft.GroupID) {
	for _, h := range hosts {
		for _, group := range groups {
			c.writeEvent(record.Event{
				Kind: record.NoQuorum, Rule: rule, Host: uint64(h.id), Group: uint64(group), Start: start,
			})
		}
	}
}

func (c *cluster) stallDisks(random *rand.Rand) { c.stallDisksOfHosts(random, c.drawHosts(random)) }

func (c *cluster) stallDisksOfHosts(random *rand.Rand, hosts []*host) {
	defer c.lockHosts(hosts...)()
	defer c.enableFault(hosts, node.StallDisk)()
	var withoutQuorum []*host
	if len(hosts) > hostCount/2 {
		withoutQuorum = c.hosts
	}
	start := record.GetTime()
	c.recordNoQuorum(random, "P2 sync", withoutQuorum)
	for _, h := range hosts {
		for _, group := range c.getGroups() {
			if c.getSettings().IsPersistent(group) {
				c.writeEvent(record.Event{Kind: record.Unsynced, Host: uint64(h.id), Group: uint64(group), Start: start})
			}
		}
	}
}

// failDisks injects I/O errors. A power loss may follow, which drops the pages of the failed syncs.
func (c *cluster) failDisks(random *rand.Rand) {
	hosts := c.drawHosts(random)
	c.enableTemporarily(random, hosts, node.FailDisk)
	if random.IntN(2) == 0 {
		runOnHosts(random, hosts, func(random *rand.Rand, h *host) {
			c.sleepUpTo(random, 2)
			defer c.lockHosts(h)()
			c.losePower(h)
			c.restartHost(random, h)
		})
	}
}

// forceSnapshots compacts logs at moments at which other faults leave followers behind.
func (c *cluster) forceSnapshots(random *rand.Rand) {
	for range 3 {
		c.sleepUpTo(random, 1)
		hosts, group := c.drawHosts(random), drawElement(random, c.getGroups()...)
		c.recordFault("forced snapshot", hosts[0])
		if c.startsOnlyMembers {
			hosts = excludeHosts(hosts, excludeHosts(c.hosts, c.getMembers(group)...)...)
		}
		c.broadcastCommand(hosts, node.Command{Action: node.TakeSnapshot, Group: group})
	}
}
