//go:build linux

package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Cut is the way in which one direction of a connection fails.
type Cut uint8

// The cuts.
const (
	CutNone  Cut = iota
	CutDelay     // the bytes arrive when the cut ends, even if the sender has closed the connection
	CutDrop      // the connection silently loses all further bytes, also after the cut
	CutReset     // the connection is closed, and dialing fails at once
)

// Link is the condition of the connections that a host dials to one peer.
type Link struct{ Outbound, Inbound Cut }

// Links holds a host's failed links. A higher Version replaces a lower one.
type Links struct {
	Version uint64
	ByPeer  map[termraft.HostID]Link
}

const cutPollInterval = 2 * time.Millisecond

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

func (n *network) getLink(peer termraft.HostID) Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.links.ByPeer[peer]
}

// relayedConn is a pipe whose other end is relayed to a TCP connection.
type relayedConn struct {
	net.Conn
	socket net.Conn
}

func (c relayedConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c relayedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (n *network) dialPeer(ctx context.Context, peer termraft.HostID, address string) (net.Conn, error) {
	for link := n.getLink(peer); link != (Link{}); link = n.getLink(peer) {
		if link.Outbound == CutReset || link.Inbound == CutReset {
			return nil, net.ErrClosed
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(cutPollInterval):
		}
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	local, relay := net.Pipe()
	go relayBytes(socket, relay, func() Cut { return n.getLink(peer).Outbound })
	go relayBytes(relay, socket, func() Cut { return n.getLink(peer).Inbound })
	return relayedConn{Conn: local, socket: socket}, nil
}

func relayBytes(destination, source net.Conn, getCut func() Cut) {
	defer func() { _, _ = destination.Close(), source.Close() }()
	buffer := make([]byte, 64<<10)
	for isDropping := false; ; {
		size, readErr := source.Read(buffer)
		cut := getCut()
		// A cut also delays the end of the stream.
		for ; cut == CutDelay || cut == CutDrop && readErr != nil; cut = getCut() {
			time.Sleep(cutPollInterval)
		}
		if readErr != nil || cut == CutReset {
			return
		}
		if isDropping = isDropping || cut == CutDrop; isDropping {
			continue
		}
		if _, err := destination.Write(buffer[:size]); err != nil {
			return
		}
	}
}
