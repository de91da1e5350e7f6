//go:build linux

package main

import (
	"math/rand/v2"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// cut is a failure of the connections that dialer opens to peer.
type cut struct {
	dialer, peer *host
	link         netfault.Link
}

// getLinks combines the cuts that affect the connections that h dials. The caller holds c.mutex.
func (c *cluster) getLinks(h *host) node.Links {
	links := node.Links{Version: c.linkVersion, ByPeer: map[termraft.HostID]netfault.Link{}, Latencies: c.latencies}
	for _, active := range c.cuts {
		if link := links.ByPeer[active.peer.id]; active.dialer == h {
			link.Outbound = max(link.Outbound, active.link.Outbound)
			link.Inbound = max(link.Inbound, active.link.Inbound)
			links.ByPeer[active.peer.id] = link
		}
	}
	return links
}

// updateCuts returns once every running host has applied the change.
func (c *cluster) updateCuts(added, removed []*cut) {
	c.mutex.Lock()
	c.cuts = slices.DeleteFunc(append(c.cuts, added...), func(x *cut) bool { return slices.Contains(removed, x) })
	c.linkVersion++
	c.mutex.Unlock()
	runConcurrently(c.hosts, func(h *host) {
		c.mutex.Lock()
		links := c.getLinks(h)
		c.mutex.Unlock()
		_, _ = c.sendCommand(h, node.Command{Action: node.SetLinks, Links: links})
	})
}

// setLatencies returns once every running host has applied latencies.
func (c *cluster) setLatencies(latencies node.Latencies) {
	c.mutex.Lock()
	c.latencies = latencies
	c.mutex.Unlock()
	c.updateCuts(nil, nil)
}

func drawCut(random *rand.Rand) netfault.Cut {
	return drawElement(random, netfault.CutDelay, netfault.CutDelay, netfault.CutDrop, netfault.CutReset)
}

// partitionHosts cuts all traffic between left and right.
func (c *cluster) partitionHosts(random *rand.Rand, left, right []*host) (heal func()) {
	return c.cutHosts(drawCut(random), left, right)
}

func (c *cluster) cutHosts(kind netfault.Cut, left, right []*host) (heal func()) {
	link := netfault.Link{Outbound: kind, Inbound: kind}
	var cuts []*cut
	for _, a := range left {
		for _, b := range right {
			cuts = append(cuts, &cut{a, b, link}, &cut{b, a, link})
		}
	}
	c.updateCuts(cuts, nil)
	return func() { c.updateCuts(nil, cuts) }
}

func (c *cluster) partitionMinority(random *rand.Rand) {
	hosts, size := c.shuffleHosts(random), 1+random.IntN(2)
	c.recordFault("two-way cut", hosts[0])
	defer c.partitionHosts(random, hosts[:size], hosts[size:])()
	c.recordNoQuorum(random, "minority", hosts[:size])
}

// cutRandomLinks cuts, several times in a row, what one host sends, what it receives, or random directions.
func (c *cluster) cutRandomLinks(random *rand.Rand) {
	for range 1 + random.IntN(3) {
		target, shape := drawElement(random, c.hosts...), random.IntN(3)
		var cuts []*cut
		for _, dialer := range c.hosts {
			for _, peer := range c.hosts {
				if [...]bool{dialer == target, peer == target, random.IntN(3) == 0}[shape] {
					kind := drawCut(random)
					outbound, inbound := netfault.Link{Outbound: kind}, netfault.Link{Inbound: kind}
					// Either host may have dialed the connection, so only the first choice cuts a whole direction.
					direction := []*cut{{dialer, peer, outbound}, {peer, dialer, inbound}}
					cuts = append(cuts, drawElement(random, direction, direction, direction[:1], []*cut{{dialer, peer, inbound}})...)
				}
			}
		}
		c.recordFault("one-way cut", target)
		c.updateCuts(cuts, nil)
		c.sleepUpTo(random, 3)
		c.updateCuts(nil, cuts)
	}
}
