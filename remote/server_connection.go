package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// maxInFlightPerConnection exceeds what one stalled group accumulates before its calls time out, so that it does
	// not cause refusals for the other groups on the connection. The host's MaxPendingBytes bounds the commands' bytes.
	maxInFlightPerConnection = 1 << 16
	// controlWriteTimeout keeps a client that does not read its replies from holding the server's controlSlots.
	controlWriteTimeout = 10 * time.Second
)

var errConnectionOverloaded = fmt.Errorf("%w: the connection has %d requests in flight",
	termraft.ErrOverloaded, maxInFlightPerConnection)

// serverCall is a request that waits for its future.
type serverCall struct {
	id      uint64
	opcode  opcode
	querier Querier
	query   []byte
}

// serverConnection has a reader, which starts library calls, and a writer, which sends the replies of all completed
// calls in one write.
type serverConnection struct {
	server        *Server
	conn          net.Conn
	frames        frameReader
	completions   *termraft.CompletionQueue[serverCall]
	inFlightCount atomic.Int64
	goroutines    sync.WaitGroup
}

func (s *Server) serveConnection(conn net.Conn) error {
	ctx, cancel := context.WithCancel(s.closed)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &serverConnection{
		server: s, conn: conn, frames: newFrameReader(conn),
		completions: termraft.NewCompletionQueue[serverCall](),
	}
	if err := c.acceptHandshake(s.draining); err != nil {
		return err
	}
	// Each Write holds whole frames and net.Conn serializes concurrent calls, so the writers need no lock.
	defer context.AfterFunc(s.draining, func() {
		c.writeControlReply(&wireReply{id: controlID, Reply: newFailure(termraft.NotLeader, termraft.ErrClosed)})
	})()
	c.goroutines.Go(func() {
		defer cancel()
		c.writeReplies(ctx)
	})
	err := c.readRequests(ctx)
	cancel()
	c.goroutines.Wait()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *serverConnection) acceptHandshake(ctx context.Context) error {
	if err := c.conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	refusal := c.server.options.Authorize(ctx, c.conn)
	// The handshake is read even from a refused client: closing with unread data would reset the connection and could
	// discard the reason.
	handshake, err := c.frames.readBytes(handshakeBytes)
	if err != nil {
		return errors.Join(refusal, err)
	}
	if refusal == nil {
		refusal = checkHandshake(handshake, c.server.host.ID())
	}
	reply := wireReply{id: controlID}
	if refusal == nil {
		reply.leader = c.server.host.ID()
		reply.Value.Data = []byte(c.server.clusterID)
	} else {
		reply.Reply = newFailure(termraft.NotLeader, refusal)
	}
	c.writeControlReply(&reply)
	return errors.Join(refusal, c.conn.SetDeadline(time.Time{}))
}

// writeHandshakeRefusal answers the handshake of a client that the listener has not admitted.
func writeHandshakeRefusal(conn net.Conn, reason error) {
	if _, err := io.ReadFull(conn, make([]byte, handshakeBytes)); err == nil {
		_, _ = conn.Write(appendReply(nil, &wireReply{id: controlID, Reply: newFailure(termraft.NotLeader, reason)}))
	}
}

// writeControlReply closes the connection if the write fails or times out, which ends the reader.
func (c *serverConnection) writeControlReply(reply *wireReply) {
	closeConnection := func() { _ = c.conn.Close() }
	defer time.AfterFunc(controlWriteTimeout, closeConnection).Stop()
	if _, err := c.conn.Write(appendReply(nil, reply)); err != nil {
		closeConnection()
	}
}

// readRequests writes refusals itself, so a client that does not read its replies blocks instead of growing a queue.
func (c *serverConnection) readRequests(ctx context.Context) error {
	var refusals []byte
	for {
		request, err := c.frames.readRequest()
		if err != nil {
			return err
		}
		if request.opcode.isLookup() || request.opcode == opcodeRegisterSession {
			err = c.startControlRequest(ctx, &request)
		} else {
			err = c.startCall(&request)
		}
		if err != nil {
			refusals = appendReply(refusals, &wireReply{id: request.id, Reply: newFailure(termraft.NotLeader, err)})
		}
		if len(refusals) > 0 && (len(refusals) >= flushBytes || !c.frames.hasBufferedFrame()) {
			if refusals, err = flushBuffer(c.conn, refusals); err != nil {
				return err
			}
		}
	}
}

func (c *serverConnection) startCall(request *wireRequest) error {
	if err := validateRequestSize(request.data); err != nil {
		return err
	}
	if err := c.server.validateRequest(request); errors.Is(err, ErrInvalidRequest) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	replica, err := c.server.findReplica(request.group)
	switch {
	case err != nil:
		return err
	case request.opcode.isRead() && replica.Querier == nil:
		return fmt.Errorf("%w: group %d has no remote.Querier", ErrInvalidRequest, request.group)
	case c.inFlightCount.Load() >= maxInFlightPerConnection:
		return errConnectionOverloaded
	}
	c.inFlightCount.Add(1)
	call := serverCall{id: request.id, opcode: request.opcode}
	switch request.opcode {
	case opcodeProposeIdempotent:
		c.completions.Add(replica.Group.ProposeAsync(request.data), call)
	case opcodeProposeOnce:
		c.completions.Add(replica.Group.ProposeOnceAsync(request.client, request.sequence, request.data), call)
	default:
		call.querier = replica.Querier
		call.query = slices.Clone(request.data)
		c.completions.Add(replica.Group.ReadBarrierAsync(), call)
	}
	return nil
}

func (s *Server) validateRequest(request *wireRequest) (err error) {
	var operation Operation
	switch {
	case request.opcode == opcodeProposeIdempotent:
		operation = OperationProposeIdempotent
	case request.opcode == opcodeProposeOnce:
		operation = OperationPropose
	case request.opcode.isRead():
		operation = OperationRead
	case request.opcode == opcodeProbe && len(request.data) == 0:
		return nil
	default:
		return fmt.Errorf("unknown operation %d with a body of %d bytes", request.opcode, len(request.data))
	}
	if s.options.Validate == nil {
		return nil
	}
	defer s.recoverPanic(&err)
	return s.options.Validate(operation, request.data)
}

// writeReplies returns when ctx is done or a write fails.
func (c *serverConnection) writeReplies(ctx context.Context) {
	var completions []termraft.Completion[serverCall]
	var buffer []byte
	for {
		var err error
		if completions, err = c.completions.Receive(ctx, completions); err != nil {
			return
		}
		c.inFlightCount.Add(-int64(len(completions)))
		for index := range completions {
			reply := c.server.buildReply(&completions[index])
			if buffer = appendReply(buffer, &reply); len(buffer) >= flushBytes || index == len(completions)-1 {
				if buffer, err = flushBuffer(c.conn, buffer); err != nil {
					return
				}
			}
		}
	}
}
