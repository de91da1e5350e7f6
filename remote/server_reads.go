package remote

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// ContextQuerier is a [Querier] whose queries can take long.
type ContextQuerier interface {
	Querier
	// QueryContext is called in place of Query and QueryAs. ctx ends when the client no longer waits: it has canceled the read,
	// its deadline has passed, or its connection has closed.
	QueryContext(ctx context.Context, caller *Caller, query []byte) (Value, error)
}

var errAbandoned = fmt.Errorf("%w: the client has canceled the request, or its deadline has passed", termraft.ErrTimeout)

// pendingRead says whether a client still waits for a read, or for the start of a watch. The connection's mutex guards it.
type pendingRead struct {
	deadline   time.Time // or zero
	isCanceled bool
	// cancelQuery is set while a ContextQuerier runs.
	cancelQuery context.CancelFunc
}

func (r *pendingRead) isAbandoned() bool {
	return r.isCanceled || !r.deadline.IsZero() && !time.Now().Before(r.deadline)
}

func (r *pendingRead) cancel() {
	if r.isCanceled = true; r.cancelQuery != nil {
		r.cancelQuery()
	}
}

// pendingReadMapPool holds empty maps, because an idle connection keeps none.
var pendingReadMapPool = sync.Pool{New: func() any { return map[uint64]*pendingRead{} }}

// addPendingRead lets the client cancel call. A timeout of zero sets no deadline.
func (c *serverConnection) addPendingRead(call *serverCall, timeout time.Duration) {
	if timeout > 0 {
		call.read.deadline = time.Now().Add(timeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingReads == nil {
		c.pendingReads, _ = pendingReadMapPool.Get().(map[uint64]*pendingRead)
	}
	c.pendingReads[call.id], call.read.isCanceled = &call.read, c.isClosed
}

// releaseRead follows the last use of call's query. The caller holds c.mutex.
func (c *serverConnection) releaseRead(call *serverCall) {
	c.queryBytes.Add(-int64(len(call.query)))
	if call.query = nil; !call.opcode.isCancelable() || c.pendingReads == nil {
		return
	}
	if delete(c.pendingReads, call.id); len(c.pendingReads) == 0 {
		pendingReadMapPool.Put(c.pendingReads)
		c.pendingReads = nil
	}
}

// cancelRequest ends a read or a watch. A read still gets a reply, so that the client can count its attempts.
func (c *serverConnection) cancelRequest(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if read := c.pendingReads[id]; read != nil {
		read.cancel()
	}
	if w := c.watches.byID[id]; w != nil {
		c.endWatch(w, errAbandoned)
	}
}

func (c *serverConnection) queryWithContext(querier ContextQuerier, call *serverCall) (Value, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c.mutex.Lock()
	if call.read.cancelQuery = cancel; call.read.isCanceled {
		cancel()
	}
	c.mutex.Unlock()
	if deadline := call.read.deadline; !deadline.IsZero() {
		var stopTimer context.CancelFunc
		ctx, stopTimer = context.WithDeadline(ctx, deadline)
		defer stopTimer()
	}
	value, err := querier.QueryContext(ctx, &c.caller, call.query)
	if err != nil && ctx.Err() != nil {
		err = errAbandoned
	}
	return value, err
}
