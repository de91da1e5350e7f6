//go:build linux

package main

import (
	"math/rand/v2"
	"net"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// silentConnectionCount exceeds the number of unidentified connections that a peer port accepts.
const silentConnectionCount = 1100

// newDefaultIOCluster wraps neither files nor connections, because the library makes its own system calls only on those
// that it has opened itself. A power loss is only a kill there.
func newDefaultIOCluster(random *rand.Rand) *cluster {
	c := newMembersOnlyCluster(random)
	c.UsesDefaultIO = true
	return c
}

// runDefaultIORound floods a group with entries whose buffers the log reuses, during the faults that need no wrapper.
func (c *cluster) runDefaultIORound(random *rand.Rand) {
	group := drawElement(random, c.getGroups()...)
	flooded := c.getMembers(group)[:2]
	c.broadcastCommand(flooded, node.Command{Action: node.Flood, Group: group, Bytes: drawElement(random, 64, 512, 5<<10)})
	c.injectFaults(random, append(drawFaults(random, []fault{
		(*cluster).restartHosts, (*cluster).pauseHosts, (*cluster).forceSnapshots, (*cluster).rebuildHealthyReplica,
		newTemporaryFault(node.BlockApply),
	}), (*cluster).runStepDownStorm, (*cluster).fillPeerPort)...)
	c.broadcastCommand(flooded, node.Command{Action: node.Flood, Group: group})
	c.waitForRecovery()
}

// fillPeerPort holds connections that send nothing to the peer port of one host.
func (c *cluster) fillPeerPort(random *rand.Rand) {
	h := drawElement(random, c.hosts...)
	c.recordFault("silent connections", h)
	var connections []net.Conn
	for dialer := (net.Dialer{Timeout: c.ElectionTimeout}); len(connections) < silentConnectionCount; {
		connection, err := dialer.DialContext(c.ctx, "tcp", c.getSettings().Peers[h.id])
		if err != nil { // the host is down, or its backlog is full
			break
		}
		connections = append(connections, connection)
	}
	c.sleepUpTo(random, 3)
	for _, connection := range connections {
		_ = connection.Close() // it has carried no data
	}
}
