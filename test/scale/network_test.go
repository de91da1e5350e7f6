package scale_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// counters holds what one host has done in the current phase.
type counters struct {
	socketCount, peakSocketCount atomic.Int64
	// dialCount includes the dials that have the host as their target.
	dialCount, messageCount, byteCount atomic.Int64
}

// agentMessageMarker occurs once in each message of a host that knows the catalog.
var agentMessageMarker = []byte(`{"catalog":`)

// countedConn is one end of a connection between two hosts.
type countedConn struct {
	net.Conn
	own, peer *node
	isSlow    bool
	closeOnce sync.Once
}

func (c *cluster) newCountedConn(conn net.Conn, own, peer *node) *countedConn {
	count := own.socketCount.Add(1)
	for peak := own.peakSocketCount.Load(); count > peak && !own.peakSocketCount.CompareAndSwap(peak, count); {
		peak = own.peakSocketCount.Load()
	}
	return &countedConn{Conn: conn, own: own, peer: peer, isSlow: c.hasSlowLinks}
}

func (c *countedConn) Write(data []byte) (int, error) {
	c.own.byteCount.Add(int64(len(data)))
	c.peer.byteCount.Add(int64(len(data)))
	c.peer.messageCount.Add(int64(bytes.Count(data, agentMessageMarker)))
	if c.isSlow {
		arrivalTime := time.Now().Add(drawLinkDelay() + c.own.reserveTime(len(data)) + c.peer.reserveTime(len(data)))
		time.Sleep(time.Until(arrivalTime.Truncate(10 * time.Millisecond))) // virtual instants run one after another
	}
	return c.Conn.Write(data)
}

// drawLinkDelay imitates the links of small virtual machines.
func drawLinkDelay() time.Duration {
	if rand.N(200) == 0 {
		return 300 * time.Millisecond
	}
	return 5*time.Millisecond + rand.N(25*time.Millisecond)
}

// reserveTime returns when a slow host will have processed byteCount further bytes.
func (n *node) reserveTime(byteCount int) time.Duration {
	if !n.isSlow() {
		return 0
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delay := max(time.Until(n.busyUntil), 0) + time.Second*time.Duration(byteCount)/slowBytesPerSecond
	n.busyUntil = time.Now().Add(delay)
	return delay
}

func (c *countedConn) Close() error {
	c.closeOnce.Do(func() { c.own.socketCount.Add(-1) })
	return c.Conn.Close()
}

// countedListener takes acceptTime for each connection of a slow host, also for one that its dialer has abandoned.
type countedListener struct {
	net.Listener
	own     *node
	cluster *cluster
}

func (l *countedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if l.own.isSlow() {
		time.Sleep(slowAcceptTime)
	}
	return l.cluster.newCountedConn(conn, l.own, l.cluster.nodesByAddress[conn.RemoteAddr().String()]), nil
}

// dialPeer gets no answer at all if either host is switched off.
func (c *cluster) dialPeer(ctx context.Context, own, peer *node) (net.Conn, error) {
	own.dialCount.Add(1)
	peer.dialCount.Add(1)
	if own.isOff.Load() || peer.isOff.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if c.firstContactDelay > 0 {
		pair := [2]termraft.HostID{min(own.id, peer.id), max(own.id, peer.id)}
		delay := time.Duration(rand.New(rand.NewPCG(uint64(pair[0]), uint64(pair[1]))).Int64N(int64(c.firstContactDelay)))
		contactTime, _ := c.contactTimes.LoadOrStore(pair, time.Now().Add(delay))
		select {
		case <-time.After(time.Until(contactTime.(time.Time))):
		case <-ctx.Done():
		}
	}
	conn, err := c.network.Dial(ctx, own.address, peer.address)
	if err != nil {
		return nil, err
	}
	return c.newCountedConn(conn, own, peer), nil
}
