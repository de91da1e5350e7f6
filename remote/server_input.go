package remote

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// maxInFlightPerConnection exceeds what one stalled group accumulates before its calls time out, so that it does not
// cause refusals for the other groups on the connection. The host's MaxPendingBytes bounds the commands' bytes.
const maxInFlightPerConnection = 1 << 16

// maxQueryBytesPerConnection bounds the queries that wait for a read barrier or for their turn to run.
const maxQueryBytesPerConnection = 8 * MaxRequestBytes

var (
	errConnectionOverloaded = fmt.Errorf("%w: the connection has %d requests in flight",
		termraft.ErrOverloaded, maxInFlightPerConnection)
	errQueriesOverloaded = fmt.Errorf("%w: the connection's queries in flight would exceed %d bytes",
		termraft.ErrOverloaded, maxQueryBytesPerConnection)
)

var frameReaderPool = sync.Pool{New: func() any { return new(newFrameReader(nil)) }}

// serveInput handles requests until the connection fails, or until the poller takes over the wait for more. prefix has
// been read from the connection already.
func (c *serverConnection) serveInput(prefix []byte, isReadable bool) {
	err := c.readRequests(prefix, isReadable)
	for err == nil && !c.watchSocket() {
		prefix = make([]byte, 1)
		if _, err = io.ReadFull(c.conn, prefix); err == nil {
			err = c.readRequests(prefix, true)
		}
	}
	if err != nil {
		c.closeWithError(err)
	}
}

// watchSocket reports whether the poller will call onInput.
func (c *serverConnection) watchSocket() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.poller != nil && !c.isClosed && c.poller.Watch(c.socket, c.onInput)
}

// readRequests returns when all further input is in the kernel. It writes immediate replies itself, so a client that
// does not read them blocks instead of growing a queue.
func (c *serverConnection) readRequests(prefix []byte, isReadable bool) (err error) {
	input := io.Reader(c.stream)
	if len(prefix) > 0 {
		input = io.MultiReader(bytes.NewReader(prefix), input)
	}
	frames, _ := frameReaderPool.Get().(*frameReader)
	frames.input.Reset(input)
	defer func() {
		frames.input.Reset(nil)
		frameReaderPool.Put(frames)
	}()
	for replies := []byte(nil); ; isReadable = frames.input.Buffered() > 0 {
		if !isReadable {
			if isReadable, err = c.takeDecryptedInput(frames); !isReadable {
				return err
			}
		}
		request, err := c.readRequest(*frames)
		if err != nil {
			return err
		}
		// A client ignores the refusal of opcodeReportProgress, so the request that follows gets it.
		refusal := c.checkDecommission()
		if refusal != nil && request.opcode == opcodeReportProgress && !c.hasDeferredRefusal {
			c.hasDeferredRefusal = true
		} else if refusal != nil {
			_, err = c.writeFrames(appendReply(replies, &wireReply{id: request.id, Reply: newFailure(termraft.NotLeader, refusal)}))
			return errors.Join(refusal, err)
		}
		if reply := c.handleRequest(&request); reply != nil {
			replies = appendReply(replies, reply)
		}
		if len(replies) > 0 && (len(replies) >= flushBytes || !frames.hasBufferedFrame()) {
			c.isReaderWriting.Store(true)
			replies, err = c.writeFrames(replies)
			if c.isReaderWriting.Store(false); err != nil {
				return err
			}
		}
	}
}

// readRequest waits for the first byte of a request indefinitely, and for the rest at most chunkTimeout for each chunk.
func (c *serverConnection) readRequest(frames frameReader) (wireRequest, error) {
	if _, err := frames.input.Peek(1); err != nil {
		return wireRequest{}, err
	}
	if frames.hasBufferedFrame() {
		return frames.readRequest()
	}
	// A deadline cannot be set on a closed connection, whose read fails too.
	extendDeadline := func() { _ = c.conn.SetReadDeadline(time.Now().Add(chunkTimeout)) }
	extendDeadline()
	frames.onProgress = func() {
		extendDeadline()
		c.reportProgress()
	}
	defer func() { _ = c.conn.SetReadDeadline(time.Time{}) }()
	return frames.readRequest()
}

// reportProgress tells a client that has asked for it that input has arrived. A client that does not read gets no
// further reports, so they do not accumulate.
func (c *serverConnection) reportProgress() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.progressID != 0 && c.output.batch == nil {
		c.inFlightCount.Add(1) // the writer subtracts each reply
		c.addReply(&wireReply{id: c.progressID, opcode: opcodeReportProgress})
		c.startOutputTask()
	}
}

// takeDecryptedInput reports whether package tls had records that it has already taken from the socket, for which the
// poller would report nothing. A read after the deadline returns those, and makes no system call.
func (c *serverConnection) takeDecryptedInput(frames *frameReader) (bool, error) {
	if _, isTLS := c.conn.(*tls.Conn); !isTLS || c.poller == nil {
		return false, nil
	}
	if err := c.conn.SetReadDeadline(time.Unix(1, 0)); err != nil {
		return false, err
	}
	_, err := frames.input.Peek(1)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, err
	}
	return err == nil, c.conn.SetReadDeadline(time.Time{})
}

// handleRequest returns the reply if it is known at once, and otherwise nil.
func (c *serverConnection) handleRequest(request *wireRequest) (reply *wireReply) {
	err := c.server.checkRequest(&c.caller, request)
	switch {
	case err != nil:
	case request.opcode == opcodeReportProgress:
		c.progressID = request.id
		c.reportProgress()
	case request.opcode == opcodeAddCredit:
		c.addWatchCredit(request)
	case request.opcode == opcodeCancel:
		c.cancelRequest(request.id)
	case c.inFlightCount.Load() >= maxInFlightPerConnection:
		err = errConnectionOverloaded
	case request.opcode.isCancelable() && c.queryBytes.Load()+int64(len(request.data)) > maxQueryBytesPerConnection:
		err = errQueriesOverloaded
	case request.opcode.isLookup() || request.opcode == opcodeRegisterSession:
		reply, err = c.startControlRequest(request)
	default:
		err = c.startCall(request)
	}
	if err != nil {
		return &wireReply{id: request.id, Reply: newFailure(termraft.NotLeader, err)}
	}
	return reply
}

func (c *serverConnection) startCall(request *wireRequest) error {
	replica, err := c.server.findReplica(request.group)
	if err != nil {
		return err
	}
	if request.opcode.isRead() && replica.Querier == nil {
		return fmt.Errorf("%w: group %d has no remote.Querier", ErrInvalidRequest, request.group)
	}
	priority, err := c.server.selectPriority(&c.caller, request)
	if err != nil {
		return err
	}
	group := replica.Group.WithOptions(termraft.CallOptions{Priority: priority, Caller: c.callerID})
	c.inFlightCount.Add(1)
	call, _ := serverCallPool.Get().(*serverCall)
	call.connection, call.id, call.opcode, call.querier = c, request.id, request.opcode, replica.Querier
	call.group, call.hasBarrier = replica.Group, request.options.minTerm == 0 || !request.opcode.isRead()
	switch request.opcode {
	case opcodeProposeIdempotent:
		c.set.completions.Propose(group, request.data, call)
	case opcodeProposeOnce:
		c.set.completions.Add(group.ProposeOnceAsync(request.client, request.sequence, request.data), call)
	default:
		call.epoch = replica.Group.GetStateEpoch()
		call.query = slices.Clone(request.data)
		c.queryBytes.Add(int64(len(call.query)))
		if request.opcode.isCancelable() {
			c.addPendingRead(call, request.options.timeout)
		}
		if request.opcode.isRead() {
			call.minIndex = request.options.minIndex
			c.set.completions.Add(group.ReadBarrierAfterAsync(call.minIndex, request.options.minTerm), call)
		} else {
			c.set.completions.Add(group.ReadBarrierAsync(), call)
		}
	}
	return nil
}
