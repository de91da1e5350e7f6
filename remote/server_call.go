package remote

import (
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// serverCall is a request from its library call until its reply is built. It has one owner at a time: the
// CompletionQueue, a callQueue, or the task that has taken it from there.
type serverCall struct {
	connection *serverConnection
	id         uint64
	opcode     opcode
	querier    Querier
	query      []byte
	read       pendingRead // unused unless opcode is cancelable
	minIndex   uint64
	// droppedBytes is the size of the first value of a query that has to run again.
	droppedBytes int
	// hasBarrier says that a success shows group to have applied all entries that had committed before the call.
	hasBarrier bool
	// epoch is the StateEpoch of group before the barrier of a read.
	group *termraft.Group
	epoch termraft.StateEpoch

	// These are the results of the library call.
	result   termraft.Result
	err      error
	duration time.Duration

	next *serverCall // in a callQueue
}

var serverCallPool = sync.Pool{New: func() any { return new(serverCall) }}

// release makes c available for another request. A cancelable call must have passed releaseRead.
func (c *serverCall) release() {
	*c = serverCall{}
	serverCallPool.Put(c)
}

// callQueue is a first-in, first-out list that allocates nothing. The zero value is empty.
type callQueue struct{ first, last *serverCall }

func (q *callQueue) isEmpty() bool { return q.first == nil }

func (q *callQueue) pushCall(call *serverCall) {
	if q.first == nil {
		q.first = call
	} else {
		q.last.next = call
	}
	q.last = call
}

func (q *callQueue) popCall() *serverCall {
	call := q.first
	if q.first, call.next = call.next, nil; q.first == nil {
		q.last = nil
	}
	return call
}
