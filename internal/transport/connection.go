package transport

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// silenceTimeoutResetTime is how long a connection must be free of long silences to lose a raised silenceTimeout.
const silenceTimeoutResetTime = 30 * time.Second

// abandonedTimeout is far longer than the time for which a dialer keeps an unused connection.
const abandonedTimeout = 4 * time.Minute

// The causes with which this host closes a connection.
var (
	errEnded          = errors.New("both sides have ended the connection")
	errSilent         = errors.New("no keepalive within the timeout")
	errAbandoned      = errors.New("the dialer has abandoned the connection")
	errAddressChanged = errors.New("the peer's address has changed")
	errReplaced       = errors.New("another connection has replaced this one")
)

// connection is one lane's socket to a peer, dialed by either host. Once served, it has a reader and a writer goroutine.
type connection struct {
	// The handshake sets these.
	socket        *socket
	stream        io.ReadWriter // socket, or TLS over it
	ctx           context.Context
	cancel        context.CancelCauseFunc // ends ctx, which closes a served connection; never blocks
	sequence      uint64                  // in the order in which this host's sockets were opened
	version       uint64
	isDialed      bool          // by this host, at address
	address       string        // of relay, if that is set
	relay         wire.HostID   // the first hop of a tunnel that this host has dialed, or 0
	handshakeTime time.Duration // from the opening of the socket or tunnel

	// addConnection sets these.
	lane       *laneState
	wake       chan struct{} // signalled after any change that the writer must act on
	readerDone chan struct{} // closed after the last Deliver call of this connection and of those that it replaced

	start startSignal // set by attachSender

	// frameEndBytes is the number of written bytes that the peer must confirm, and confirmedBytes how many it has.
	frameEndBytes, confirmedBytes atomic.Uint64
	// expectedNumber is that of the next frame to deliver, or zero. A keepalive acknowledges the frames before it.
	expectedNumber atomic.Uint64
	// reportedBytes is the number of read bytes for which the peer needs no further keepalive.
	reportedBytes                                             atomic.Uint64
	hasUnreportedFrame, isKeepaliveDue, hasKeepaliveSinceTick atomic.Bool
	pendingFlags                                              atomic.Uint64 // of the next keepalive
	isDelivering                                              atomic.Bool
	isSendingFragments                                        atomic.Bool
	// isProbed makes the next read set keepaliveActive. isActive says that the peer has set that, or makes progress.
	isProbed, isActive atomic.Bool
	// isEnding makes the writer send signalEnd. The other two say what the peer has sent.
	isEnding, hasReadEnd, isEndAcknowledged atomic.Bool

	readerState
	tickState
}

// tickState is guarded by Transport.mutex.
type tickState struct {
	minSilenceTimeout, silenceTimeout time.Duration
	silentTime, stableTime, idleTime  time.Duration
	segments                          segmentCounts // at the start of the window of recordSegmentCounts
	readBytesAtTick                   uint64
	// isStarted says that either host has begun to send, so that the dialer has not discarded the connection.
	isStarted bool
}

// discardConnection closes a connection that will not be served. c may be nil.
func (c *connection) discardConnection() {
	if c == nil {
		return
	}
	c.cancel(nil)
	c.socket.abort()
}

func (c *connection) hasUnconfirmedBytes() bool {
	return c.frameEndBytes.Load() > c.confirmedBytes.Load()
}

func (c *connection) hasUnreportedBytes() bool {
	return c.hasUnreportedFrame.Load() || c.socket.readBytes.Load() != c.reportedBytes.Load()
}

func (c *connection) requestKeepalive(flags keepalive) {
	c.pendingFlags.Or(uint64(flags))
	c.isKeepaliveDue.Store(true)
	signal(c.wake)
}

// endGracefully closes the connection once both sides have delivered everything that was written to it.
func (c *connection) endGracefully() {
	if !c.isEnding.Swap(true) {
		signal(c.wake)
	}
}

// serveConnection reads and writes until the connection has been closed, and then removes it from its lane.
func (c *connection) serveConnection() {
	p := c.lane.peer
	t := p.transport
	context.AfterFunc(c.ctx, func() {
		signal(c.wake)
		c.socket.abort()
	})
	t.goroutines.Go(c.writeFrames)
	err := c.readFrames()
	if c.hasReadEnd.Load() && c.isEndAcknowledged.Load() {
		err = errEnded
	}
	c.cancel(err)
	t.mutex.Lock()
	c.lane.removeConnection(c)
	t.mutex.Unlock()
	close(c.readerDone)
	c.socket.abort()
	switch cause := context.Cause(c.ctx); {
	case errors.Is(cause, errSilent):
		t.warnings.logWarning("closed a silent connection", p.id, "lane", c.lane.index)
	case err != nil && errors.Is(cause, err) && !errors.Is(err, errEnded) && !errors.Is(err, errReplaced) && !isDisconnect(err):
		t.warnings.logWarning("closed a connection", p.id, "lane", c.lane.index, "error", err)
	}
}

// handleTick sends the keepalive that is due, and closes a silent or abandoned connection. It needs Transport.mutex.
func (c *connection) handleTick(interval time.Duration) {
	readBytes := c.socket.readBytes.Load()
	// The keepalives of the peer are not read while Deliver blocks.
	hasInput := readBytes != c.readBytesAtTick || c.isDelivering.Load()
	c.readBytesAtTick = readBytes
	// A connection with frames in both directions carries its keepalives in their packets.
	if !c.hasKeepaliveSinceTick.Swap(false) && (c.hasUnreportedBytes() || c.isDelivering.Load()) {
		c.requestKeepalive(0)
	}
	c.silentTime += interval
	c.stableTime += interval
	c.idleTime += interval
	if hasInput || !c.hasUnconfirmedBytes() {
		c.silentTime = 0
	}
	if hasInput || c.hasUnconfirmedBytes() {
		c.idleTime = 0
	}
	switch {
	case c.silentTime+interval/2 >= c.silenceTimeout: // interval is rounded down
		c.cancel(errSilent)
	case c.lane.sender != c && c.idleTime >= c.getAbandonedTimeout():
		c.cancel(errAbandoned)
	case c.silentTime >= c.minSilenceTimeout:
		c.stableTime = 0
	case c.stableTime >= silenceTimeoutResetTime:
		c.silenceTimeout = c.minSilenceTimeout
	}
}

// getAbandonedTimeout returns the time after which an idle connection that only the peer would end is closed.
func (c *connection) getAbandonedTimeout() time.Duration {
	if c.isStarted {
		return abandonedTimeout
	}
	return c.lane.peer.transport.config.getHandshakeTimeout()
}

// raiseSilenceTimeout returns the silence timeout that follows a false alarm. The floor covers one TCP retransmission
// (200 ms), and the cap keeps a real cut detectable.
func raiseSilenceTimeout(previous, timeout time.Duration) time.Duration {
	return min(max(2*previous, 400*time.Millisecond), max(3*timeout, 2*time.Second))
}
