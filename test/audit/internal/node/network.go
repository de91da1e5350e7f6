//go:build linux

package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// Links holds a host's failed links. A higher Version replaces a lower one.
type Links struct {
	Version uint64
	ByPeer  map[termraft.HostID]netfault.Link
	// Latencies applies to all hosts, if Settings.HasLatencies is set.
	Latencies Latencies
}

// Latencies holds the one-way delay of each link, by its sender and then by its receiver. It is never modified.
type Latencies map[termraft.HostID]map[termraft.HostID]time.Duration

type network struct {
	host         termraft.HostID
	hasLatencies bool

	mutex sync.Mutex
	links Links
}

func (n *network) setLinks(links Links) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if links.Version > n.links.Version {
		n.links = links
	}
}

func (n *network) getLink(peer termraft.HostID) netfault.Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.links.ByPeer[peer]
}

func (n *network) dialPeer(ctx context.Context, peer termraft.HostID, address string) (net.Conn, error) {
	connection, err := netfault.DialWithCuts(ctx, address, func() netfault.Link { return n.getLink(peer) })
	if err != nil || !n.hasLatencies {
		return connection, err
	}
	return netfault.AddDelays(connection, n.newDelayFunc(n.host, peer), n.newDelayFunc(peer, n.host)), nil
}

func (n *network) newDelayFunc(sender, receiver termraft.HostID) netfault.DelayFunc {
	return func() time.Duration {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.links.Latencies[sender][receiver]
	}
}
