package remote

import (
	"context"
	"fmt"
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

func (c *serverConnection) addPendingRead(request *wireRequest) *pendingRead {
	read := new(pendingRead)
	if request.options.timeout > 0 {
		read.deadline = time.Now().Add(request.options.timeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingReads == nil {
		c.pendingReads = map[uint64]*pendingRead{}
	}
	c.pendingReads[request.id], read.isCanceled = read, c.isClosed
	return read
}

// releaseRead follows the last use of call's query. The caller holds c.mutex.
func (c *serverConnection) releaseRead(call *serverCall) {
	c.queryBytes.Add(-int64(len(call.query)))
	if call.query = nil; call.read == nil {
		return
	}
	// An idle connection keeps no map.
	if delete(c.pendingReads, call.id); len(c.pendingReads) == 0 {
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
