package scheduler

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// maxInFlightPerConnection exceeds what one stalled group accumulates before its calls time out, so that it does
	// not cause refusals for the other groups on the connection. The host's MaxPendingBytes bounds the commands' bytes.
	maxInFlightPerConnection = 1 << 16
	// flushBytes is the size at which buffered replies are written even if more are ready.
	flushBytes = 64 << 10
)

var errConnectionOverloaded = fmt.Errorf("%w: the connection has %d requests in flight",
	termraft.ErrOverloaded, maxInFlightPerConnection)

// serverCall is a request that waits for its future.
type serverCall struct {
	id        uint64
	operation Operation
	shard     *Shard
	readID    string
}

// serverConnection has a reader, which starts library calls, and a writer, which sends the replies of all completed
// calls in one write.
type serverConnection struct {
	service       *Service
	conn          net.Conn
	frames        frameReader
	completions   *termraft.CompletionQueue[serverCall]
	inFlightCount atomic.Int64
}

func (s *Server) serveConnection(conn net.Conn) error {
	ctx, cancel := context.WithCancel(s.closed)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &serverConnection{
		service: s.service, conn: conn, frames: newFrameReader(conn),
		completions: termraft.NewCompletionQueue[serverCall](),
	}
	if err := c.acceptHandshake(s.draining, s.authorize); err != nil {
		return err
	}
	// Each Write holds whole frames and net.Conn serializes concurrent calls, so the three writers need no lock.
	defer context.AfterFunc(s.draining, func() { _ = c.writeControlReply(termraft.ErrClosed) })()
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		c.writeReplies(ctx)
	})
	err := c.readRequests()
	cancel()
	writer.Wait()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *serverConnection) acceptHandshake(ctx context.Context, authorize func(context.Context, net.Conn) error) error {
	if err := c.conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	refusal := authorize(ctx, c.conn)
	// The handshake is read even from a refused client: closing with unread data would reset the connection and could
	// discard the reason.
	handshake, err := c.frames.readBytes(len(protocolMagic) + handshakeHostBytes)
	if err != nil {
		return errors.Join(refusal, err)
	}
	if refusal == nil {
		refusal = checkHandshake(handshake, c.service.host.ID())
	}
	return errors.Join(refusal, c.writeControlReply(refusal), c.conn.SetDeadline(time.Time{}))
}

func (c *serverConnection) writeControlReply(cause error) error {
	reply := wireReply{id: controlID, Reply: Reply{Code: CodeOK}}
	if cause != nil {
		reply.Reply = newFailure(termraft.NotLeader, cause)
	}
	_, err := c.conn.Write(appendReply(nil, &reply))
	return err
}

// readRequests writes refusals itself, so a client that does not read its replies blocks instead of growing a queue.
func (c *serverConnection) readRequests() error {
	var refusals []byte
	for {
		frame, err := c.frames.readFrame()
		if err != nil {
			return err
		}
		reader := fieldReader{rest: frame}
		id, group, operation := reader.readNumber(), reader.readNumber(), readBounded[Operation](&reader)
		if reader.failed || id == controlID {
			return fmt.Errorf("%w: request of %d bytes", errMalformedFrame, len(frame))
		}
		call := serverCall{id: id, operation: operation}
		if err := c.startCall(call, termraft.GroupID(group), reader.rest); err != nil {
			refusals = appendReply(refusals, &wireReply{id: id, Reply: newFailure(termraft.NotLeader, err)})
		}
		if len(refusals) > 0 && (len(refusals) >= flushBytes || !c.frames.hasBufferedFrame()) {
			if refusals, err = flushBuffer(c.conn, refusals); err != nil {
				return err
			}
		}
	}
}

func (c *serverConnection) startCall(call serverCall, group termraft.GroupID, body []byte) error {
	err := validateRequest(call.operation, body)
	if err != nil {
		return err
	}
	if call.shard, err = c.service.findShard(group); err != nil {
		return err
	}
	if c.inFlightCount.Load() >= maxInFlightPerConnection {
		return errConnectionOverloaded
	}
	c.inFlightCount.Add(1)
	if call.operation == OperationPropose {
		c.completions.Add(call.shard.Group.ProposeAsync(body), call)
	} else {
		call.readID = string(body)
		c.completions.Add(call.shard.Group.ReadBarrierAsync(), call)
	}
	return nil
}

func validateRequest(operation Operation, body []byte) error {
	switch operation {
	case OperationPropose:
		if err := validateCommandSize(body); err != nil {
			return err
		}
		return validateClientCommand(body)
	case OperationGetWorker:
		return validateID("worker", body)
	case OperationGetTask:
		return validateID("task", body)
	case operationProbe:
		if len(body) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: unknown operation %d with a body of %d bytes", ErrInvalidRequest, operation, len(body))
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
			reply := buildReply(&completions[index])
			if buffer = appendReply(buffer, &reply); len(buffer) >= flushBytes || index == len(completions)-1 {
				if buffer, err = flushBuffer(c.conn, buffer); err != nil {
					return
				}
			}
		}
	}
}

func buildReply(completion *termraft.Completion[serverCall]) wireReply {
	call, result := &completion.Tag, &completion.Result
	reply := wireReply{
		id: call.id, operation: call.operation, leader: result.Leader, callDuration: completion.Duration,
		Reply: Reply{Outcome: result.Outcome, Index: result.Index, Term: result.Term, Err: completion.Err},
	}
	if reply.Err != nil {
		return reply
	}
	reply.Outcome, reply.Code = termraft.Committed, CodeOK
	var found bool
	switch call.operation {
	case OperationPropose:
		reply.Code, reply.Err = getCode(result)
	case OperationGetWorker:
		if reply.Worker, found = call.shard.State.GetWorker(call.readID); !found {
			reply.Code = CodeWorkerNotFound
		}
	case OperationGetTask:
		if reply.Task, found = call.shard.State.GetTask(call.readID); !found {
			reply.Code = CodeTaskNotFound
		}
	case operationProbe:
	}
	return reply
}

// getCode fails if a wrapper of the state machine did not return the value of StateMachine.Apply.
func getCode(result *termraft.Result) (Code, error) {
	if code, ok := result.Value.(Code); ok {
		return code, nil
	}
	return CodeNone, fmt.Errorf("entry %d has a result of type %T, expected Code", result.Index, result.Value)
}

// flushBuffer writes buffer and returns it empty for reuse, unless a large frame has grown it.
func flushBuffer(conn net.Conn, buffer []byte) ([]byte, error) {
	_, err := conn.Write(buffer)
	if cap(buffer) > 4*flushBytes {
		return nil, err
	}
	return buffer[:0], err
}
