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
)

const (
	// controlWriteTimeout keeps a client that does not read its replies from holding the server's controlSlots.
	controlWriteTimeout = 10 * time.Second
	// maxHandshakeReadBytes is below readBufferBytes, so one read of a frameReader takes all that follows the handshake.
	maxHandshakeReadBytes = 1 << 10
)

// serverConnection has goroutines and buffers only while it reads requests, runs queries or writes replies. Each Write
// holds whole frames and net.Conn serializes concurrent calls, so the writers need no lock.
type serverConnection struct {
	set    *connectionSet
	server *Server
	conn   net.Conn
	// socket and poller are nil if a goroutine has to wait for input.
	socket syscall.RawConn
	poller *listen.Poller
	// cancel closes the connection.
	ctx           context.Context
	cancel        context.CancelFunc
	caller        Caller
	inFlightCount atomic.Int64
	// onInput is the method value of startReader, stored so that a wait for input allocates nothing.
	onInput func()

	mutex sync.Mutex
	// isReleased says that the connection no longer counts in set.users, so that it must start no goroutine.
	isReleased       bool
	stopDrainWatcher func() bool
	output           output
}

func (c *serverConnection) runHandshake() {
	input, err := c.acceptHandshake(c.server.draining)
	if err != nil {
		c.closeWithError(err)
		return
	}
	c.onInput = c.startReader
	c.mutex.Lock()
	if !c.isReleased {
		c.stopDrainWatcher = context.AfterFunc(c.server.draining, func() {
			c.writeControlReply(&wireReply{id: controlID, Reply: newFailure(termraft.NotLeader, termraft.ErrClosed)})
		})
	}
	c.mutex.Unlock()
	c.serveInput(input, len(input) > 0)
}

// acceptHandshake returns the bytes that it has read beyond the handshake.
func (c *serverConnection) acceptHandshake(ctx context.Context) ([]byte, error) {
	if err := c.conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	refusal := c.server.options.Authorize(ctx, c.conn)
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
		reply.leader = c.server.host.ID()
		reply.Value.Data = []byte(c.server.clusterID)
	} else {
		reply.Reply = newFailure(termraft.NotLeader, refusal)
	}
	c.writeControlReply(&reply)
	return handshake[handshakeBytes:], errors.Join(refusal, c.conn.SetDeadline(time.Time{}))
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

// writeControlReply closes the connection if the write fails or times out.
func (c *serverConnection) writeControlReply(reply *wireReply) {
	defer time.AfterFunc(controlWriteTimeout, c.cancel).Stop()
	if _, err := c.conn.Write(appendReply(nil, reply)); err != nil {
		c.closeWithError(err)
	}
}

func (c *serverConnection) closeWithError(err error) {
	if c.ctx.Err() == nil && !errors.Is(err, io.EOF) {
		c.server.options.Logger.Debug("client connection ended", "remote", c.conn.RemoteAddr(), "error", err)
	}
	c.cancel()
}

// releaseSocket runs once, after cancel. Closing the socket ends the connection's goroutines.
func (c *serverConnection) releaseSocket() {
	defer c.set.users.Done()
	c.mutex.Lock()
	c.isReleased = true
	c.output.queries = nil
	if c.stopDrainWatcher != nil {
		c.stopDrainWatcher()
	}
	if c.poller != nil {
		c.poller.Unwatch(c.socket)
	}
	c.mutex.Unlock()
	listen.CloseSocket(c.conn)
}
