package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/dial"
	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/rawio"
)

// clientConnection is one connection to a host, from before the dial until its failure. Its writer sends all buffered
// requests in one write, and its reader handles all buffered replies under one acquisition of the client's mutex.
type clientConnection struct {
	endpoint   *endpoint // a seed's is replaced by that of its host, after the handshake
	openedAt   time.Time
	address    string // the endpoint's may change
	cancel     context.CancelFunc
	wakeWriter chan struct{}

	sendBuffer    []byte
	attempts      map[uint64]pendingAttempt
	unsent        []unsentAttempt
	isEstablished bool  // false guarantees that no request was written
	features      int64 // of the host
	streams       map[uint64]*watchStream
	// silenceTimer runs while there are streams. wasSilent is the result of its last check.
	silenceTimer *time.Timer
	wasSilent    bool
	// receivedAge is the time from openedAt to the last input.
	receivedAge atomic.Int64
	// Checks of the monitor since the last successful reply, and since the last reply, while attempts were pending.
	stalledCheckCount, silentCheckCount int
	// unansweredCheckCount is silentCheckCount without the events of watches, which do not show that requests arrive.
	unansweredCheckCount int
	// answeredSentAt is the latest start of an attempt that has had a reply.
	answeredSentAt time.Time
	// queriedSentAt is the latest start of a read whose Query has answered, and queriedAt the time of the last such reply.
	queriedSentAt, queriedAt time.Time
	// progressReportedAt is when the host last reported the arrival of input.
	progressReportedAt time.Time
	// surplusCheckAt is when the client next decides whether to keep the connection. Each attempt postpones it.
	surplusCheckAt time.Time
	queuedUntil    time.Time // see isQueued
	needsSlot      atomic.Bool
	// isDialled says that the host's kernel has accepted the connection.
	isDialled atomic.Bool
	// A chunk of a large write, a part of a large reply, or any input has been transferred since the monitor's last check.
	hasWrittenChunk, hasReadChunk, hasInput atomic.Bool
	// hasUnhandledRead belongs to the reader. It is set from a read of the socket until the next call of handleReplies.
	hasUnhandledRead bool
	pacer            hold.Pacer
}

// isWaiting reports whether the host owes an answer.
func (n *clientConnection) isWaiting() bool { return len(n.attempts) > 0 || !n.isEstablished }

// findPendingRead returns any read that has an attempt on n, or nil.
func (n *clientConnection) findPendingRead() *call {
	for _, attempt := range n.attempts {
		if attempt.call.opcode.isRead() {
			return attempt.call
		}
	}
	return nil
}

// isCurrent is false after a failure or a shutdown notice. New attempts then use another connection.
func (n *clientConnection) isCurrent() bool { return n.endpoint.connection == n }

// addRequest queues request for the writer.
func (n *clientConnection) addRequest(request *wireRequest) {
	if len(n.sendBuffer) == 0 {
		signalChannel(n.wakeWriter)
	}
	n.sendBuffer = appendRequest(n.sendBuffer, request)
}

func (n *clientConnection) setHealth(isHealthy bool) {
	if n.isCurrent() {
		n.endpoint.isHealthy = isHealthy
	}
}

// connectEndpoint returns the connection of target, which it opens if there is none.
func (c *Client) connectEndpoint(target *endpoint) *clientConnection {
	if target.connection == nil {
		target.connection = c.openConnection(target)
	}
	return target.connection
}

func (c *Client) openConnection(target *endpoint) *clientConnection {
	ctx, cancel := context.WithCancel(c.ctx)
	connection := &clientConnection{
		endpoint: target, address: target.address, cancel: cancel, wakeWriter: make(chan struct{}, 1),
		attempts: map[uint64]pendingAttempt{}, openedAt: time.Now(),
	}
	connection.needsSlot.Store(c.config.TLS != nil)
	c.connections[connection] = struct{}{}
	c.startMonitor(connection.openedAt)
	c.goroutines.Go(func() { c.reportFailure(connection, c.runConnection(ctx, connection)) })
	return connection
}

func (c *Client) runConnection(ctx context.Context, connection *clientConnection) error {
	releaseSlot, err := c.acquireDialSlot(ctx, connection)
	if err != nil {
		return err
	}
	defer releaseSlot()
	rawConn, err := c.config.Dial(ctx, connection.endpoint.host, connection.address)
	if err != nil {
		return err
	}
	connection.isDialled.Store(true)
	context.AfterFunc(ctx, func() { _ = rawConn.Close() })
	tlsConfig, session := c.config.TLS, c.takeTLSSession(connection.address)
	if session != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.ClientSessionCache = session
	}
	// No packet is silence, and one of a large reply is progress. On a slow link, a frame or a TLS record can take seconds.
	isInLargeFrame := false
	socket := observedConn{rawio.Wrap(rawConn), func() {
		connection.receivedAge.Store(int64(time.Since(connection.openedAt)))
		// handleReplies judges the first read, or the monitor could count a heartbeat before it has been decoded.
		if connection.hasUnhandledRead {
			connection.hasInput.Store(true)
		}
		if connection.hasUnhandledRead = true; isInLargeFrame {
			connection.hasReadChunk.Store(true)
		}
	}}
	conn, err := wrapTLS(socket, tlsConfig, connection.address, func() { c.recordQueueNotice(connection, queueNoticeTimeout) })
	if err != nil {
		return err
	}
	if _, err := conn.Write(appendHandshake(nil, connection.endpoint.host)); err != nil {
		return err
	}
	releaseSlot()
	frames := newSmallFrameReader(conn)
	frames.isInLargeFrame = &isInLargeFrame
	if err := c.completeHandshake(connection, frames, session); err != nil {
		return fmt.Errorf("handshake: %w", err)
	}
	c.goroutines.Go(func() { c.reportFailure(connection, c.writeRequests(ctx, connection, conn)) })
	return c.readReplies(connection, frames)
}

func (c *Client) completeHandshake(connection *clientConnection, frames frameReader, session *tlsSession) error {
	reply, err := frames.readReply()
	if err := cmp.Or(err, reply.Err); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	if _, isOpen := c.connections[connection]; !isOpen {
		return net.ErrClosed
	}
	if err := c.identifyHost(connection, &reply); err != nil {
		return err
	}
	if session != nil && connection.features&featureResumption != 0 {
		c.storeTLSSession(session)
	}
	// The wait for the handshake says nothing about the host's groups.
	connection.stalledCheckCount, connection.silentCheckCount = 0, 0
	connection.setHealth(connection.endpoint.failureCount == 0)
	now := time.Now()
	connection.surplusCheckAt = now.Add(c.getIdleTimeout())
	c.resumeChecks(now)
	c.cancelParallelDials(connection.endpoint, now)
	c.closeLeastUsedConnection(now)
	c.releaseBlockedCalls(slices.Clone(c.blockedRoutes)...)
	c.closeReplacedConnections(connection, now)
	return nil
}

func (c *Client) writeRequests(ctx context.Context, connection *clientConnection, conn net.Conn) error {
	var buffer []byte
	var alarm rawio.Alarm
	defer alarm.Close()
	onProgress := func() { connection.hasWrittenChunk.Store(true) }
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-connection.wakeWriter:
		}
		var err error
		if buffer, err = flushBuffer(conn, c.takeRequests(connection, buffer, &alarm), onProgress); err != nil {
			return err
		}
	}
}

// alarmMargin makes an alarm that is set just before a sleep end after it.
const alarmMargin = 20 * time.Microsecond

// takeRequests waits until the next write of connection is due, and exchanges its sendBuffer for empty. The wait lets
// requests share a packet and the host's wake-up. A full write gains nothing from it.
func (c *Client) takeRequests(connection *clientConnection, empty []byte, alarm *rawio.Alarm) (requests []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	age := time.Since(connection.openedAt)
	delay, isPrecise := connection.pacer.GetDelay(age, len(connection.attempts))
	if delay > 0 && len(connection.sendBuffer) < flushBytes {
		c.mutex.Unlock()
		if isPrecise {
			alarm.SetDelay(delay + alarmMargin)
		}
		time.Sleep(delay)
		c.mutex.Lock()
		age = time.Since(connection.openedAt)
	}
	connection.pacer.RecordWrite(age)
	requests, connection.sendBuffer = connection.sendBuffer, empty
	return requests
}

func (c *Client) readReplies(connection *clientConnection, frames frameReader) error {
	var replies []wireReply
	connection.hasUnhandledRead = false
	for {
		reply, err := frames.readReply()
		if err != nil {
			return err
		}
		if replies = append(replies, reply); !frames.hasBufferedFrame() {
			c.handleReplies(connection, replies)
			connection.hasUnhandledRead = false
			frames = frames.growFor(len(replies))
			clear(replies)
			replies = replies[:0]
		}
	}
}

func (c *Client) handleReplies(connection *clientConnection, replies []wireReply) {
	now := time.Now()
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	hasLookup, hasAttempt, isHostIdle := false, false, true
	for index := range replies {
		reply := &replies[index]
		if reply.id == controlID {
			c.detachConnection(connection, now)
		}
		if reply.opcode == opcodeReportProgress {
			connection.progressReportedAt, connection.unansweredCheckCount = now, 0
		}
		attempt, ok := connection.attempts[reply.id]
		isHostIdle = isHostIdle && !ok && reply.isWatchHeartbeat()
		if !ok {
			if stream := connection.streams[reply.id]; stream != nil {
				stream.handleReply(reply)
			}
			continue
		}
		hasAttempt, connection.unansweredCheckCount = true, 0
		if attempt.call.opcode == opcodeWatch && connection.features&featureOptions == 0 {
			reply.Reply = newFailure(termraft.NotLeader, errWatchUnsupported)
		} else if attempt.call.opcode == opcodeWatch && reply.Err == nil {
			c.acceptStream(connection, attempt.call, reply)
		}
		delete(connection.attempts, reply.id)
		connection.recordAnswer(attempt, &reply.Reply, now)
		connection.pacer.RecordReply(now.Sub(attempt.sentAt), reply.callDuration)
		hasLookup = hasLookup || attempt.call.opcode.isLookup()
		isServing := reply.isFromService() && !attempt.call.opcode.isLookup()
		if isServing {
			connection.setHealth(true)
			connection.endpoint.failureCount = 0
		} else if errors.Is(reply.Err, termraft.ErrTimeout) && connection.stalledCheckCount > stalledCheckLimit {
			connection.setHealth(false) // the host's timeout can precede a stall timeout that slow replies have raised
		}
		if isServing || len(connection.attempts) == 0 {
			connection.stalledCheckCount = 0
		}
		c.endAttempt(connection.endpoint, attempt, reply, true, now)
	}
	// No reply waits behind a heartbeat, and the host sends those even if no request reaches it. But a Query may be running.
	if isHostIdle && connection.findPendingRead() == nil {
		connection.hasInput.Store(false)
	} else {
		connection.silentCheckCount = 0
	}
	if !connection.isCurrent() && len(connection.attempts) == 0 {
		c.failConnection(connection, termraft.ErrClosed)
	} else if hasLookup {
		c.closeLookupConnection(connection, now)
	}
	if hasAttempt || c.monitor.isRunning {
		c.stopTimersIfIdle(now)
	}
}

// detachConnection routes new attempts elsewhere. Those in flight on connection continue.
func (c *Client) detachConnection(connection *clientConnection, now time.Time) {
	if connection.isCurrent() {
		target := connection.endpoint
		target.connection, target.isHealthy = nil, false
		c.delayNextDial(target, now)
	}
}

func (c *Client) reportFailure(connection *clientConnection, cause error) {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	c.failConnection(connection, cause)
}

// describeFailure adds the connection's host and address to cause.
func (n *clientConnection) describeFailure(cause error) error {
	if n.endpoint.host == anyHost {
		return fmt.Errorf("seed %s: %w", n.address, cause)
	}
	return fmt.Errorf("host %d at %s: %w", n.endpoint.host, n.address, cause)
}

// describeDial returns what a connection that has not been dialled yet is waiting for, or nil.
func (c *Client) describeDial(connection *clientConnection) error {
	if connection.isDialled.Load() {
		return nil
	}
	return cmp.Or(c.dialer.DescribeLookup(connection.address), errNoConnection)
}

var errNoConnection = errors.New("the dial has not finished")

// findConnectError returns why a call may have had no reply: the failure of a dial, or else a dial in progress, or nil.
func (c *Client) findConnectError() (err error) {
	for connection := range c.connections {
		if connection.isEstablished {
			return nil
		} else if cause := c.describeDial(connection); cause != nil && !dial.IsLookupError(err) {
			err = connection.describeFailure(cause)
		}
	}
	for _, contact := range c.contacts {
		if contact.dialErr != nil && !dial.IsLookupError(err) {
			err = contact.dialErr
		}
	}
	return err
}

// failConnection closes connection, and avoids its host. It is idempotent.
func (c *Client) failConnection(connection *clientConnection, cause error) {
	if _, isOpen := c.connections[connection]; !isOpen {
		return
	}
	now, target := time.Now(), connection.endpoint
	cause = connection.describeFailure(cause)
	if !connection.isEstablished && connection.isCurrent() {
		target.dialErr = cause
	}
	if !connection.isDialled.Load() { // it has cost the host nothing
		c.parallelDials = parallelDials{count: max(c.parallelDials.count-1, 0), expiresAt: c.parallelDials.expiresAt}
	}
	c.resumeChecks(now)
	c.detachConnection(connection, now)
	c.closeConnection(connection, cause, now)
	if connection.isEstablished || len(c.connections) == 0 {
		c.locateSuccessor(target)
	}
}

// closeConnection ends the attempts of connection in the order in which they were sent. It does not judge the host.
func (c *Client) closeConnection(connection *clientConnection, cause error, now time.Time) {
	connection.cancel()
	delete(c.connections, connection)
	if connection.isCurrent() {
		connection.endpoint.connection = nil
	}
	for _, stream := range connection.streams {
		stream.end(cause)
	}
	attempts := connection.attempts
	connection.attempts, connection.unsent, connection.sendBuffer = nil, nil, nil
	reply := wireReply{Reply: newFailure(termraft.NotLeader, cause)}
	if connection.isEstablished {
		reply.Reply = newFailure(termraft.Unknown, cause)
	}
	for _, id := range slices.Sorted(maps.Keys(attempts)) {
		c.endAttempt(connection.endpoint, attempts[id], &reply, false, now)
	}
}

// failAttempts ends the attempts ids of connection, which stays open, in the order in which they were sent.
func (c *Client) failAttempts(connection *clientConnection, ids []uint64, failure Reply, now time.Time) {
	slices.Sort(ids)
	for _, id := range ids {
		attempt := connection.attempts[id]
		delete(connection.attempts, id)
		c.endAttempt(connection.endpoint, attempt, &wireReply{Reply: failure}, false, now)
	}
}
