package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxRedialsPerTimeout limits the dials that follow the losses of one lane's connections.
const maxRedialsPerTimeout = 10

// laneState holds the queue and the connections of one lane to one peer. Transport.mutex guards it, except for queue,
// sent and received.
//
// A host sends on one connection at a time, the sender, and delivers from one, the receiver. They are the same unless
// the connection is relayed, or both hosts have just dialed at once.
type laneState struct {
	peer        *peer
	index       wire.Lane
	connections []*connection

	// queueMutex is taken after Transport.mutex. A change of sender needs both.
	queueMutex sync.Mutex
	queue      frameQueue
	sender     *connection

	sent     sendHistory
	received receiveHistory

	receiver *connection
	// latestStart and latestSequence are those of the latest receiver, and outlast it.
	latestStart    startSignal
	latestSequence uint64

	// isRedialDue asks for one dial even without a frame, to learn whether the peer is down or to retransmit.
	// No dial precedes dialAt.
	isRedialDue    bool
	lostAt, dialAt time.Time
	// nextSilenceTimeout is that of the last sender, and raised if that was closed as silent.
	nextSilenceTimeout time.Duration
}

// takeQueue exchanges the queue with batch, which is empty, if c is the sender, and reports whether it is. A replaced
// connection must not take frames that are later than those on its successor.
func (l *laneState) takeQueue(c *connection, batch *frameQueue) (isSender bool) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if l.sender == c && l.queue.frameCount > 0 {
		l.queue, *batch = *batch, l.queue
	}
	return l.sender == c
}

func (l *laneState) isSender(c *connection) bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return l.sender == c
}

// dropQueue drops the frames of a lane that has no sender.
func (l *laneState) dropQueue() {
	var batch frameQueue
	if l.takeQueue(nil, &batch) {
		l.sent.dropFrames()
	}
	l.peer.transport.framesDropped.Add(batch.frameCount)
}

func (l *laneState) hasFrames() bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return l.queue.frameCount > 0
}

// isPermanent reports whether the lane keeps a connection even while it is unused.
func (l *laneState) isPermanent() bool { return l.peer.isGroupPeer && l.index != wire.LaneBulk }

func (l *laneState) needsDial() bool {
	return l.sender == nil && (l.hasFrames() || (l.isPermanent() || l.isRedialDue) && !l.peer.transport.isClosing())
}

// addConnection registers a connection whose handshake is complete. The caller must then serve it.
func (l *laneState) addConnection(c *connection) {
	c.lane, c.wake, c.readerDone = l, make(chan struct{}, 1), make(chan struct{})
	c.readBytesAtTick = c.socket.readBytes.Load()
	c.reportedBytes.Store(c.readBytesAtTick)
	c.setPeerTimeout(0)
	l.connections = append(l.connections, c)
}

// setPeerTimeout makes the silence timeout cover the keepalives of a peer with the given Config.Timeout.
func (c *connection) setPeerTimeout(timeout time.Duration) {
	c.minSilenceTimeout = max(c.minSilenceTimeout, timeout, c.lane.peer.transport.config.Timeout)
	c.silenceTimeout = max(c.silenceTimeout, c.minSilenceTimeout)
}

func (l *laneState) removeConnection(c *connection) {
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
	if l.receiver == c {
		l.receiver = nil
	}
	l.detachSender(c)
}

func (l *laneState) setSender(c *connection) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.sender = c
}

// attachSender makes c the sender of a lane that has none.
func (l *laneState) attachSender(c *connection) {
	t := l.peer.transport
	// If the peer is reachable at once, the silence of the previous connection was only slowness.
	if c.relay == 0 && !l.peer.isDialSlow() && time.Since(l.lostAt) < silenceTimeoutResetTime {
		c.silenceTimeout = max(c.silenceTimeout, l.nextSilenceTimeout)
	}
	t.lastGeneration++
	c.start = startSignal{
		boot: t.boot, generation: t.lastGeneration, timeout: t.config.Timeout, silenceTimeout: c.silenceTimeout,
		isRelayed: c.relay != 0, isLinkLossy: c.relay != 0 && l.peer.isLinkLossy(),
	}
	l.setSender(c)
	t.flushingCount++
	c.isStarted = true
	l.isRedialDue = false
	l.peer.dials.failureCount, l.peer.dials.retryAt = 0, time.Time{}
	if t.isClosing() {
		c.endGracefully()
	}
	signal(c.wake)
	l.peer.updateDials()
}

// detachSender ends the use of c as the sender, if it is that. The lane continues on the receiver or on a new dial.
func (l *laneState) detachSender(c *connection) {
	if l.sender != c {
		return
	}
	t := l.peer.transport
	l.setSender(nil)
	l.nextSilenceTimeout = c.silenceTimeout
	if cause := context.Cause(c.ctx); !errors.Is(cause, errEnded) && !errors.Is(cause, errReplaced) {
		l.dialAt, l.lostAt = l.lostAt.Add(t.config.Timeout/maxRedialsPerTimeout), time.Now()
		if errors.Is(cause, errSilent) {
			l.nextSilenceTimeout = raiseSilenceTimeout(c.silenceTimeout, t.config.Timeout)
		} else {
			l.isRedialDue = c.isDialed
		}
	}
	switch {
	case c.isEndAcknowledged.Load(): // the peer has delivered every frame
	case t.ctx.Err() != nil:
		l.sent.dropFrames()
	case l.sent.releaseMemory() > 0: // or these would wait for the lane's next frame, which may come hours later
		l.isRedialDue = true
	}
	l.adoptReceiver()
	l.peer.updateDials()
	t.finishFlushing()
}

// replaceSender closes the sender, if there is one, at once. What it has not transmitted is lost.
func (l *laneState) replaceSender() {
	if c := l.sender; c != nil {
		c.cancel(errReplaced)
		l.detachSender(c)
	}
}

// canAdoptReceiver reports whether this host can send on the receiver. It sends only through a tunnel of its own,
// because to relay for others it must know the first hop.
func (l *laneState) canAdoptReceiver() bool {
	c := l.receiver
	return c != nil && !l.latestStart.isRelayed && !c.isEnding.Load() && c.ctx.Err() == nil
}

func (l *laneState) adoptReceiver() {
	if l.sender == nil && l.canAdoptReceiver() {
		l.attachSender(l.receiver)
	}
}

// replaceReceiver makes c, on which the peer has sent start, the receiver, unless the peer has started a later one.
func (l *laneState) replaceReceiver(c *connection, start startSignal) (previous *connection, isLatest bool) {
	isLatest = c.sequence > l.latestSequence
	if start.boot != 0 && start.boot == l.latestStart.boot {
		isLatest = start.generation > l.latestStart.generation
	}
	if !isLatest {
		return nil, false
	}
	previous = l.receiver
	wasRelayed := l.latestStart.isRelayed
	if start.isLinkLossy {
		l.peer.avoidLossyLink()
	}
	for index := range l.peer.lanes {
		l.peer.lanes[index].sent.setRecipientBoot(start.boot)
	}
	l.receiver, l.latestStart, l.latestSequence = c, start, c.sequence
	c.isStarted = true
	c.setPeerTimeout(start.timeout)
	c.silenceTimeout = max(c.silenceTimeout, start.silenceTimeout)
	if previous != nil {
		previous.cancel(errReplaced)
		l.detachSender(previous)
	}
	l.adoptReceiver()
	// Each host has dialed before it read the other's start signal. Only one may give way, or both connections would end.
	mustGiveWay := l.peer.transport.config.HostID > l.peer.id
	if s := l.sender; s != nil && s.relay != 0 {
		// The peer may have dialed before it read that the link is lossy. If it has abandoned its tunnel, it knows.
		mustGiveWay = !l.peer.isLinkLossy() || wasRelayed
	}
	if s := l.sender; s != nil && s != c && l.canAdoptReceiver() && mustGiveWay {
		// A peer abandons its sender without an end signal only if the route is dead, and a dead tunnel cannot be drained.
		if s.relay != 0 && previous != nil && !previous.hasReadEnd.Load() {
			l.replaceSender()
		} else {
			s.endGracefully()
		}
	}
	return previous, true
}

// requestKeepalives makes the connections of the lane prove that they work, because the peer has opened another.
func (l *laneState) requestKeepalives() {
	for _, c := range l.connections {
		c.isProbed.Store(true)
		if c.isDelivering.Load() {
			c.requestKeepalive(keepaliveActive)
		} else {
			c.requestKeepalive(0)
		}
	}
}
