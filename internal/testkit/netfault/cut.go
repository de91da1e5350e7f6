package netfault

import (
	"context"
	"net"
	"time"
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

const cutPollInterval = 2 * time.Millisecond

// relayedConn is a pipe whose other end is relayed to a TCP connection.
type relayedConn struct {
	net.Conn
	socket net.Conn
}

func (c relayedConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c relayedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// DialWithCuts connects to a TCP address. The dial and the connection follow getLink, which may change at any time.
func DialWithCuts(ctx context.Context, address string, getLink func() Link) (net.Conn, error) {
	for link := getLink(); link != (Link{}); link = getLink() {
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
	go relayBytes(socket, relay, func() Cut { return getLink().Outbound })
	go relayBytes(relay, socket, func() Cut { return getLink().Inbound })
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
