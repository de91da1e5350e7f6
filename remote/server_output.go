package remote

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// maxRunningQueries is the number of one connection's queries that may run at a time.
	maxRunningQueries = 64
	// maxUnwrittenValueBytes bounds the values that one connection holds for its writer. The size of a value is not known
	// before its query has run, so one that exceeds the limit is held back. If the writer then takes no batch for
	// heldValueTimeout, that value is dropped, and its query runs again later.
	maxUnwrittenValueBytes = 16 << 20
	heldValueTimeout       = 500 * time.Millisecond
	// maxRepeatingQueries bounds those that run again at a time, in case their values have grown.
	maxRepeatingQueries = 8
	// outputQuantum is the time for which replies wait for further queries of their connection to start, so that they share a
	// write, and after which a task leaves its goroutine to other connections.
	outputQuantum = 250 * time.Microsecond
	// maxPooledReplies keeps the pool from retaining the arrays of a backlog.
	maxPooledReplies = 4096
)

// output is the work between the completion of a connection's library calls and the write of their replies.
type output struct {
	// batch is nil if no reply waits for the writer.
	batch     *replyBatch
	isWriting bool
	// isListed says that the dispatcher is about to call startOutput.
	isListed bool
	// queries have passed their read barriers.
	queries           callQueue
	runningQueryCount int
	// heldValues do not fit in batch. No query starts meanwhile, so maxRunningQueries bounds them. heldTimer drops them.
	heldValues []queryResult
	heldTimer  *time.Timer
	// repeatedQueries have had their values dropped. Their second values are kept, so as many run at a time as had first values
	// within maxUnwrittenValueBytes.
	repeatedQueries                callQueue
	repeatingCount, repeatingBytes int
	// hasQueuedTask says that a task is about to call runOutput.
	hasQueuedTask bool
}

type queryResult struct {
	query *serverCall
	reply wireReply
}

// replyBatch is the content of a write.
type replyBatch struct {
	// The writer builds the replies of calls.
	calls          []*serverCall
	replies        []wireReply
	replyDataBytes int
	buffer         []byte
	// deferredAt is when a query has first started ahead of the write, as a time since the server's start, or zero.
	deferredAt time.Duration
}

var replyBatchPool = sync.Pool{New: func() any { return new(replyBatch) }}

func (o *output) getBatch() *replyBatch {
	if o.batch == nil {
		o.batch, _ = replyBatchPool.Get().(*replyBatch)
	}
	return o.batch
}

func (o *output) getUnwrittenBytes() int {
	if o.batch == nil {
		return 0
	}
	return o.batch.replyDataBytes
}

// hasSpaceFor accepts every small value, because maxRunningQueries bounds those well enough.
func (o *output) hasSpaceFor(reply *wireReply) bool {
	valueBytes := len(reply.Value.Data)
	return valueBytes <= flushBytes || o.getUnwrittenBytes()+valueBytes <= maxUnwrittenValueBytes
}

// findRunnableQueries returns the queue whose first query may run, or nil. None may while results wait for the writer, so
// that they do not pile up for a client that does not read.
func (o *output) findRunnableQueries() *callQueue {
	switch {
	case o.runningQueryCount >= maxRunningQueries || o.getUnwrittenBytes() >= flushBytes:
	case !o.repeatedQueries.isEmpty() && o.repeatingCount < maxRepeatingQueries &&
		o.repeatingBytes+o.repeatedQueries.first.droppedBytes <= maxUnwrittenValueBytes:
		return &o.repeatedQueries
	case !o.queries.isEmpty():
		return &o.queries
	}
	return nil
}

// isWritable reports whether replies wait, and no task is writing.
func (o *output) isWritable() bool { return o.batch != nil && !o.isWriting }

// addCompletion queues a call that has its result, and reports whether the caller must call startOutput.
func (c *serverConnection) addCompletion(call *serverCall) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	o := &c.output
	switch {
	case c.isClosed:
		return false
	case call.err == nil && call.opcode.isRead():
		o.queries.pushCall(call)
	case call.err == nil && call.opcode == opcodeWatch:
		if call.err = c.startWatch(call); call.err == nil {
			c.releaseRead(call)
			call.release()
			return false
		}
		call.result.Outcome = termraft.NotLeader
		fallthrough
	default:
		c.releaseRead(call)
		batch := o.getBatch()
		batch.calls = append(batch.calls, call)
	}
	wasListed := o.isListed
	o.isListed = true
	return !wasListed
}

// addReply queues a reply for the writer. The caller holds c.mutex.
func (c *serverConnection) addReply(reply *wireReply) {
	batch := c.output.getBatch()
	batch.replies = append(batch.replies, *reply)
	batch.replyDataBytes += len(reply.Value.Data)
}

func (c *serverConnection) startOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.isListed = false
	c.startOutputTask()
}

// startOutputTask queues a task if replies wait or a query may run. The caller holds c.mutex.
func (c *serverConnection) startOutputTask() {
	if o := &c.output; !c.isClosed && !o.hasQueuedTask && (o.isWritable() || o.findRunnableQueries() != nil) {
		o.hasQueuedTask = true
		c.set.startTask(c.outputTask)
	}
}

// runOutput runs the connection's queries, and then writes their replies together. Each query and each write may block, so
// it first queues another task for the remaining work, which otherwise finds none.
func (c *serverConnection) runOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	o := &c.output
	o.hasQueuedTask = false
	startedAt := c.server.getUptime()
	for now := startedAt; !c.isClosed && (!o.hasQueuedTask || now-startedAt < outputQuantum); now = c.server.getUptime() {
		queries := o.findRunnableQueries()
		if o.isWritable() && o.batch.deferredAt == 0 {
			o.batch.deferredAt = now
		}
		switch {
		case o.isWritable() && (queries == nil || now-o.batch.deferredAt >= outputQuantum):
			c.writeReplies()
		case queries != nil:
			c.runQuery(queries)
		default:
			return
		}
	}
}

// runQuery runs the first of queries. The caller holds c.mutex, which is released meanwhile.
func (c *serverConnection) runQuery(queries *callQueue) {
	o := &c.output
	query, isRepeated := queries.popCall(), queries == &o.repeatedQueries
	if isRepeated {
		o.repeatingCount++
		o.repeatingBytes += query.droppedBytes
	}
	o.runningQueryCount++
	if query.read.isAbandoned() {
		query.result.Outcome, query.err = termraft.NotLeader, errAbandoned
	}
	c.startOutputTask()
	result := queryResult{query: query}
	c.callServiceUnlocked(func() { result.reply = c.server.buildReply(query) })
	o.runningQueryCount--
	if isRepeated {
		o.repeatingCount--
		o.repeatingBytes -= query.droppedBytes
	}
	if isRepeated || o.hasSpaceFor(&result.reply) {
		c.addQueryResult(&result)
	} else if o.heldValues = append(o.heldValues, result); len(o.heldValues) == 1 {
		o.heldTimer = time.AfterFunc(heldValueTimeout, c.dropHeldValues)
	}
}

// addQueryResult queues the reply to a query. The caller holds c.mutex.
func (c *serverConnection) addQueryResult(result *queryResult) {
	c.releaseRead(result.query)
	result.query.release()
	c.addReply(&result.reply)
}

// addHeldValues queues those that fit, after the writer has taken a batch. The caller holds c.mutex.
func (c *serverConnection) addHeldValues() {
	o := &c.output
	for len(o.heldValues) > 0 && o.hasSpaceFor(&o.heldValues[0].reply) {
		c.addQueryResult(&o.heldValues[0])
		o.heldValues = slices.Delete(o.heldValues, 0, 1)
	}
	if len(o.heldValues) > 0 {
		o.heldTimer.Reset(heldValueTimeout)
	} else if o.heldTimer != nil {
		o.heldTimer.Stop()
		o.heldValues, o.heldTimer = nil, nil
	}
}

func (c *serverConnection) dropHeldValues() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	o := &c.output
	for index := range o.heldValues {
		held := &o.heldValues[index]
		held.query.droppedBytes = len(held.reply.Value.Data)
		o.repeatedQueries.pushCall(held.query)
	}
	o.heldValues = nil
}

// writeReplies writes the waiting replies. The caller holds c.mutex, which is released meanwhile.
func (c *serverConnection) writeReplies() {
	o := &c.output
	batch := o.batch
	o.batch, o.isWriting = nil, true
	c.addHeldValues()
	c.startOutputTask()
	c.callServiceUnlocked(func() {
		if err := c.writeReplyBatch(batch); err != nil {
			c.closeWithError(err)
		} else if max(cap(batch.calls), cap(batch.replies)) <= maxPooledReplies {
			clear(batch.calls)
			clear(batch.replies)
			*batch = replyBatch{calls: batch.calls[:0], replies: batch.replies[:0], buffer: batch.buffer}
			replyBatchPool.Put(batch)
		}
	})
	o.isWriting = false
}

var errGoexit = errors.New("the service has called runtime.Goexit for one of its requests")

// callServiceUnlocked releases c.mutex during run, which calls the service's code. If that ends the goroutine, as testing.T.Fatal
// does, a reply is missing, so c is closed.
func (c *serverConnection) callServiceUnlocked(run func()) {
	hasReturned := false
	c.mutex.Unlock()
	defer func() {
		if !hasReturned {
			c.closeWithError(errGoexit)
		}
		c.mutex.Lock()
	}()
	run()
	hasReturned = true
}

func (c *serverConnection) writeReplyBatch(batch *replyBatch) (err error) {
	count := len(batch.replies) + len(batch.calls)
	c.inFlightCount.Add(-int64(count))
	for index := 0; index < count && err == nil; index++ {
		var reply wireReply
		if index < len(batch.calls) {
			reply = c.server.buildReply(batch.calls[index])
			batch.calls[index].release()
		} else {
			reply = batch.replies[index-len(batch.calls)]
		}
		if batch.buffer = appendReply(batch.buffer, &reply); len(batch.buffer) >= flushBytes || index == count-1 {
			batch.buffer, err = c.writeFrames(batch.buffer)
		}
	}
	return err
}

// writeFrames is flushBuffer with a deadline for each chunk.
func (c *serverConnection) writeFrames(buffer []byte) ([]byte, error) {
	c.writeSlot <- struct{}{}
	defer func() { <-c.writeSlot }()
	c.extendWriteDeadline()
	defer func() { c.writtenAt.Store(int64(c.server.getUptime())) }()
	return flushBuffer(c.stream, buffer, c.extendWriteDeadline)
}

// extendWriteDeadline gives the next chunk at least chunkTimeout. The caller holds c.writeSlot. The deadline stays set after the
// write, because a new timer for each would cost a tenth of the write.
func (c *serverConnection) extendWriteDeadline() {
	if now := time.Now(); c.writeDeadline.Sub(now) < chunkTimeout {
		c.writeDeadline = now.Add(chunkTimeout + writeDeadlineMargin)
		_ = c.conn.SetWriteDeadline(c.writeDeadline) // it fails only on a closed connection, whose write fails too
	}
}
