//go:build linux

package node

import (
	"context"
	"net"
	"sync"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// Links holds a host's failed links. A higher Version replaces a lower one.
type Links struct {
	Version uint64
	ByPeer  map[termraft.HostID]netfault.Link
}

type network struct {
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
	return netfault.DialWithCuts(ctx, address, func() netfault.Link { return n.getLink(peer) })
}
