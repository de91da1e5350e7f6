// Package memnet is an in-memory network with fault injection. It behaves like TCP and works under testing/synctest.
//
// An endpoint is named by an address, which is any string. A dialer passes its own address, so that a fault between
// two addresses affects the connections dialed in either direction.
package memnet

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	acceptQueueLength = 4096
	// firstDialRetryDelay doubles with each retry of a dial across a cut, as the SYN timeout of TCP does.
	firstDialRetryDelay = time.Second
)

type address string

func (a address) Network() string { return "memnet" }
func (a address) String() string  { return string(a) }

type direction struct{ from, to string }

// Network is a set of listeners and connections. Its methods are safe for concurrent use.
type Network struct {
	mutex     sync.Mutex // taken before any connection's mutex
	listeners map[string]*listener
	endpoints map[*endpoint]struct{} // that are not closed
	cuts      map[direction]bool
}

// New returns an empty network.
func New() *Network {
	return &Network{listeners: map[string]*listener{}, endpoints: map[*endpoint]struct{}{}, cuts: map[direction]bool{}}
}

// Listen listens on localAddress. It fails with syscall.EADDRINUSE if another listener is open there.
func (n *Network) Listen(localAddress string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[localAddress] != nil {
		return nil, makeError("listen", address(localAddress), syscall.EADDRINUSE)
	}
	l := &listener{network: n, address: address(localAddress), queue: make(chan *endpoint, acceptQueueLength)}
	n.listeners[localAddress] = l
	return l, nil
}

// Dial connects from one address to another. It fails with syscall.ECONNREFUSED if nothing listens there. While either
// direction is cut or the accept queue is full, it retries with exponential backoff until ctx is done.
func (n *Network) Dial(ctx context.Context, from, to string) (net.Conn, error) {
	for delay := firstDialRetryDelay; ctx.Err() == nil; delay *= 2 {
		if conn, err := n.tryDial(from, to); conn != nil || err != nil {
			return conn, err
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return nil, makeError("dial", address(to), ctx.Err())
}

// tryDial returns nil and no error if the attempt gets no answer.
func (n *Network) tryDial(from, to string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[to]
	switch {
	case n.cuts[direction{from, to}] || n.cuts[direction{to, from}]:
		return nil, nil
	case l == nil:
		return nil, makeError("dial", address(to), syscall.ECONNREFUSED)
	case len(l.queue) == cap(l.queue):
		return nil, nil
	}
	client, server := newEndpointPair(n, from, to)
	n.endpoints[client], n.endpoints[server] = struct{}{}, struct{}{}
	l.queue <- server
	return client, nil
}

// Cut silently holds everything that is sent from one address to the other, closes and resets included, until Heal.
// The opposite direction of established connections keeps working.
func (n *Network) Cut(from, to string) { n.setCut(direction{from, to}, true) }

// Heal ends a Cut, and delivers what was held.
func (n *Network) Heal(from, to string) { n.setCut(direction{from, to}, false) }

// HealAll ends every Cut.
func (n *Network) HealAll() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cuts)
	n.updateEndpoints(func(e *endpoint) { e.isCut = false })
}

func (n *Network) setCut(cut direction, isCut bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts[cut] = isCut
	n.updateEndpoints(func(e *endpoint) { e.isCut = n.cuts[e.inbound] })
}

// Stall makes the established connections from one address to the other silent in that direction for good, like a
// long retransmission backoff or a firewall that has lost its state. New connections are not affected.
func (n *Network) Stall(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.updateEndpoints(func(e *endpoint) { e.isStalled = e.isStalled || e.inbound == direction{from, to} })
}

// Reset makes both ends of every connection of localAddress fail with syscall.ECONNRESET. Unread data is lost. To
// simulate the death of a process, close its listener first.
func (n *Network) Reset(localAddress string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.updateEndpoints(func(e *endpoint) {
		if e.inbound.to == localAddress {
			e.isAborted = true
		}
	})
}

// CountEndpoints returns the number of connection ends that have not been closed.
func (n *Network) CountEndpoints() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.endpoints)
}

// updateEndpoints applies update to every open endpoint. The caller holds n.mutex.
func (n *Network) updateEndpoints(update func(*endpoint)) {
	for e := range n.endpoints {
		e.updateState(func() { update(e) })
	}
}

func makeError(operation string, remote net.Addr, cause error) error {
	return &net.OpError{Op: operation, Net: "memnet", Addr: remote, Err: cause}
}

type listener struct {
	network *Network
	address address
	queue   chan *endpoint // sent to and closed under network.mutex
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if e, isOpen := <-l.queue; isOpen {
		return e, nil
	}
	return nil, makeError("accept", l.address, net.ErrClosed)
}

// Close resets the connections that have not been accepted.
func (l *listener) Close() error {
	n := l.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[string(l.address)] != l {
		return makeError("close", l.address, net.ErrClosed)
	}
	delete(n.listeners, string(l.address))
	close(l.queue)
	for e := range l.queue {
		delete(n.endpoints, e)
		e.updateState(func() { e.isAborted = true })
	}
	return nil
}
