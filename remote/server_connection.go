package remote

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// maxHandshakeReadBytes is below readBufferBytes, so one read of a frameReader takes all that follows the handshake.
const maxHandshakeReadBytes = 1 << 10

// chunkTimeout is the time in which a client must send the next chunk of a frame that it has begun, or accept that of a
// reply. Beyond it, the connection is closed.
const chunkTimeout = 10 * time.Second

// writeDeadlineMargin is the time for which writes share one deadline.
const writeDeadlineMargin = 2 * time.Second

// serverConnection has goroutines and buffers only while it reads requests, runs queries or writes replies.
type serverConnection struct {
	set    *connectionSet
	server *Server
	conn   net.Conn
	// stream reads the requests from conn, and writes their replies.
	stream io.ReadWriter
	// isReaderWriting says that the client's input waits for a write, which may wait for a large event.
	isReaderWriting atomic.Bool
	// writeSlot is held for each write of whole frames.
	writeSlot     chan struct{}
	writeDeadline time.Time
	// socket and poller are nil if a goroutine has to wait for input.
	socket        syscall.RawConn
	poller        *listen.Poller
	caller        Caller
	mayBeHost     bool   // of caller
	callerID      uint32 // see newCallerID
	inFlightCount atomic.Int64
	// queryBytes is the size of the queries in flight.
	queryBytes atomic.Int64
	// writtenAt is the time from the server's start to the end of the last write.
	writtenAt atomic.Int64
	// progressID is the ID of the latest opcodeReportProgress, or 0. Only the reader of requests uses it.
	progressID uint64
	// hasDeferredRefusal says that an opcodeReportProgress has been answered after the caller's decommission. Only the
	// reader of requests uses it.
	hasDeferredRefusal bool
	// onInput is the poller's callback, and outputTask is runOutput. They are stored so that a request allocates no closure.
	onInput, outputTask func()

	mutex sync.Mutex
	// isClosed says that the connection no longer counts in set.users, so that it must start no goroutine.
	isClosed bool
	// isEstablished says that the reply to the handshake has been written.
	isEstablished bool
	output        output
	pendingReads  map[uint64]*pendingRead
	watches       connectionWatches
}

// startHandshake waits for the client's first bytes without a goroutine, because thousands may connect at once. The wait
// for the handshake's later bytes is short, unless a client is faulty.
func (c *serverConnection) startHandshake() {
	timeout := time.AfterFunc(handshakeTimeout, c.close)
	runHandshake := func() {
		timeout.Stop()
		c.runHandshake()
	}
	if c.onInput = func() { c.startTask(runHandshake) }; !c.watchSocket() {
		runHandshake()
	}
}

// startTask runs task on another goroutine, unless the connection is closed.
func (c *serverConnection) startTask(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.set.startTask(task)
	}
}

func (c *serverConnection) runHandshake() {
	input, err := c.acceptHandshake(c.server.draining)
	if err != nil {
		c.closeWithError(err)
		return
	}
	readInput := func() { c.serveInput(nil, true) }
	c.onInput = func() { c.startTask(readInput) }
	c.mutex.Lock()
	c.isEstablished = true
	c.mutex.Unlock()
	if c.server.draining.Err() != nil {
		c.announceShutdown()
	}
	c.serveInput(input, len(input) > 0)
}

// acceptHandshake returns the bytes that it has read beyond the handshake.
func (c *serverConnection) acceptHandshake(ctx context.Context) (_ []byte, err error) {
	// Authorize and the hooks of the TLS configuration are the service's code.
	defer c.server.recoverPanic(&err)
	if err := c.conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	var isResumable atomic.Bool
	refusal := c.server.options.Authorize(trust.AskForResumption(ctx, &isResumable), c.conn)
	handshake, err := readHandshake(c.conn)
	if err != nil {
		return nil, errors.Join(refusal, err)
	}
	if refusal == nil {
		refusal = checkHandshake(handshake[:handshakeBytes], c.server.host.ID())
	}
	reply := wireReply{id: controlID}
	if refusal == nil {
		c.caller = c.server.identifyCaller(c.conn)
		c.mayBeHost = c.server.mayNameHost(c.caller.Certificate)
		reply.leader = c.server.host.ID()
		reply.Value.Data, reply.callDuration = []byte(c.server.clusterID), featureOptions
		if isResumable.Load() {
			reply.callDuration |= featureResumption
		}
		reply.Index, reply.Term = c.server.getIncarnation(), reportsIncarnation
	} else {
		reply.Reply = newFailure(termraft.NotLeader, refusal)
	}
	_, err = c.conn.Write(appendReply(nil, &reply))
	return handshake[handshakeBytes:], errors.Join(refusal, err, c.conn.SetDeadline(time.Time{}))
}

// readHandshake returns the handshake and what has arrived with it, such as the rest of an HTTP request. It is called
// even for a refused client: closing with unread data would reset the connection and could discard the reason.
func readHandshake(conn net.Conn) ([]byte, error) {
	input := make([]byte, maxHandshakeReadBytes)
	count, err := io.ReadAtLeast(conn, input, handshakeBytes)
	return input[:count], err
}

// writeHandshakeRefusal answers the handshake of a client that the listener has not admitted.
func writeHandshakeRefusal(conn net.Conn, reason error) {
	if _, err := readHandshake(conn); err == nil {
		_, _ = conn.Write(appendReply(nil, &wireReply{id: controlID, Reply: newFailure(termraft.NotLeader, reason)}))
	}
}

// announceShutdown may send the notice twice, which a client ignores.
func (c *serverConnection) announceShutdown() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished {
		c.addReply(&wireReply{id: controlID, Reply: newFailure(termraft.NotLeader, termraft.ErrClosed)})
		c.startOutputTask()
		c.endWatches(termraft.ErrClosed)
	}
}

func (c *serverConnection) closeWithError(err error) {
	if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		c.server.options.Logger.Debug("client connection ended", "remote", c.conn.RemoteAddr(), "error", err)
	}
	c.close()
}

// close ends the connection's goroutines too. It is idempotent.
func (c *serverConnection) close() {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	for _, read := range c.pendingReads {
		read.cancel()
	}
	c.endWatches(net.ErrClosed)
	c.output.queries, c.output.repeatedQueries = callQueue{}, callQueue{}
	if c.poller != nil {
		c.poller.Unwatch(c.socket)
	}
	c.mutex.Unlock()
	if !wasClosed {
		listen.CloseSocket(c.conn)
		c.set.removeConnection(c)
	}
}
