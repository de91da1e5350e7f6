package remote

import (
	"sync"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// maxRunningQueries is the number of one connection's queries that may run at a time.
	maxRunningQueries = 64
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
	queries           []termraft.Completion[serverCall]
	runningQueryCount int
}

// replyBatch is the content of a write.
type replyBatch struct {
	// The writer builds the replies of completions.
	completions    []termraft.Completion[serverCall]
	replies        []wireReply
	replyDataBytes int
	buffer         []byte
}

var replyBatchPool = sync.Pool{New: func() any { return new(replyBatch) }}

func (o *output) getBatch() *replyBatch {
	if o.batch == nil {
		o.batch, _ = replyBatchPool.Get().(*replyBatch)
	}
	return o.batch
}

// canRunQuery is false while results wait for the writer, so that they do not pile up for a client that does not read.
func (o *output) canRunQuery() bool {
	return len(o.queries) > 0 && o.runningQueryCount < maxRunningQueries &&
		(o.batch == nil || o.batch.replyDataBytes < flushBytes)
}

// addCompletion queues the result of a library call, and reports whether the caller must call startOutput.
func (c *serverConnection) addCompletion(completion *termraft.Completion[serverCall]) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	o := &c.output
	switch {
	case c.isClosed:
		return false
	case completion.Err == nil && completion.Tag.opcode.isRead():
		o.queries = append(o.queries, *completion)
	default:
		batch := o.getBatch()
		batch.completions = append(batch.completions, *completion)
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
	c.startOutputTasks()
}

// startOutputTasks starts the writer if replies wait, and the queries that may run. The caller holds c.mutex.
func (c *serverConnection) startOutputTasks() {
	o := &c.output
	if c.isClosed {
		return
	}
	if o.batch != nil && !o.isWriting {
		o.isWriting = true
		c.set.startTask(c.writeReplies)
	}
	for o.canRunQuery() {
		query := o.queries[0]
		o.queries[0] = termraft.Completion[serverCall]{}
		if o.queries = o.queries[1:]; len(o.queries) == 0 {
			o.queries = nil
		}
		o.runningQueryCount++
		c.set.startTask(func() { c.runQuery(query) })
	}
}

func (c *serverConnection) runQuery(query termraft.Completion[serverCall]) {
	reply := c.server.buildReply(&query)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.runningQueryCount--
	c.addReply(&reply)
	c.startOutputTasks()
}

func (c *serverConnection) writeReplies() {
	for batch := c.takeReplyBatch(); batch != nil; batch = c.takeReplyBatch() {
		if err := c.writeReplyBatch(batch); err != nil {
			c.closeWithError(err)
			return
		}
		if max(cap(batch.completions), cap(batch.replies)) <= maxPooledReplies {
			clear(batch.completions)
			clear(batch.replies)
			*batch = replyBatch{completions: batch.completions[:0], replies: batch.replies[:0], buffer: batch.buffer}
			replyBatchPool.Put(batch)
		}
	}
}

// takeReplyBatch returns the waiting replies, or nil if the writer must end.
func (c *serverConnection) takeReplyBatch() *replyBatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.output.batch
	c.output.batch, c.output.isWriting = nil, batch != nil
	c.startOutputTasks()
	return batch
}

func (c *serverConnection) writeReplyBatch(batch *replyBatch) (err error) {
	count := len(batch.replies) + len(batch.completions)
	c.inFlightCount.Add(-int64(count))
	for index := 0; index < count && err == nil; index++ {
		var reply wireReply
		if index < len(batch.completions) {
			reply = c.server.buildReply(&batch.completions[index])
		} else {
			reply = batch.replies[index-len(batch.completions)]
		}
		if batch.buffer = appendReply(batch.buffer, &reply); len(batch.buffer) >= flushBytes || index == count-1 {
			batch.buffer, err = flushBuffer(c.stream, batch.buffer)
		}
	}
	return err
}
