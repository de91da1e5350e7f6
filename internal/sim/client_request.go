package sim

import "github.com/lorimer-scheduling/termraft/internal/request"

// submit submits c as the root package does: a single proposal or read travels in a pooled request, and c.request only
// records its arguments and its result. If the loop or a state machine uses that request after releasing it, another
// call gets a wrong result.
func (r *replica) submit(c *call) *call {
	c.submitted = &c.request
	if c.request.Batch == nil && (c.request.Kind == request.KindPropose || c.request.Kind == request.KindRead) {
		c.acquireRequest()
	}
	if call := c.submitted; r.handle.Quota.Charge(call, false) {
		call.Retain()
		r.process.submit(r, call)
	} else {
		call.Abort(request.ErrOverloaded)
	}
	return c
}

func (c *call) acquireRequest() {
	pooled := request.Acquire()
	if pooled.IsDone() {
		c.replica.process.host.world.fail("P1", "the request of call %d has ended while it was in the pool", c.id)
	}
	pooled.Kind, pooled.EntryKind, pooled.Fence = c.request.Kind, c.request.EntryKind, c.request.Fence
	pooled.Data, pooled.Priority, pooled.Caller = c.request.Data, c.request.Priority, c.request.Caller
	pooled.CopyData()
	c.submitted = pooled
	pooled.SetListener((*pooledListener)(c))
}

// pooledListener holds the method through which a pooled request reaches its call.
type pooledListener call

// HandleDone implements request.Listener.
func (c *pooledListener) HandleDone() {
	pooled := c.submitted
	c.submitted = &c.request
	c.request.CopyResult(pooled)
	pooled.Release()
}
