package host

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Admit charges a call to the group's share of memory and copies its data, or returns the cause of its refusal.
func (r *Replica) Admit(call *request.Request, isBatchTail bool) error {
	isCharged := call.Kind == request.KindPropose || call.Kind == request.KindRead
	switch {
	case call.IsDone():
		return call.GetResult().Err
	case r.host.isClosed.Load():
		return request.ErrClosed
	case r.Handle.IsDisputed.Load() && dependsOnState(call):
		return loop.ErrCallDisputed
	case isCharged && !r.Handle.Quota.Charge(call, isBatchTail):
		return request.ErrOverloaded
	}
	call.CopyData()
	return nil
}

// dependsOnState reports whether the state machine supplies the result of call, or is read after it.
func dependsOnState(call *request.Request) bool {
	return call.Kind == request.KindRead || call.Kind == request.KindWaitApplied ||
		call.Kind == request.KindPropose && (call.EntryKind == wire.EntryCommand || call.EntryKind == wire.EntrySession)
}

// Submit passes call to the loop if it is admitted, and ends it otherwise.
func (r *Replica) Submit(call *request.Request) {
	if err := r.Admit(call, false); err != nil {
		call.Abort(err)
	} else {
		r.Post(call)
	}
}

// Post passes call to the loop, without admission.
func (r *Replica) Post(call *request.Request) {
	call.Retain() // for the loop
	if !r.host.Engine.Submit(loop.Submission{Group: r.Handle, Request: call}) {
		call.Abort(request.ErrClosed)
	}
}

// pendingCall is a request that the host itself has submitted to replica.
type pendingCall struct {
	replica *Replica
	request *request.Request
}

func (r *Replica) beginCall(kind request.Kind, argument uint64) pendingCall {
	call := &request.Request{Kind: kind, Argument: argument, StartedAt: r.host.Engine.GetTime()}
	r.Submit(call)
	return pendingCall{replica: r, request: call}
}

// waitForResult returns the call's result. It ends the call if ctx is done first.
func (c pendingCall) waitForResult(ctx context.Context) *request.Result {
	if c.request.IsDone() {
		return c.request.GetResult()
	}
	select {
	case <-c.request.GetDoneChannel():
	case <-ctx.Done():
		c.request.Abandon(ctx.Err())
	}
	return c.request.GetResult()
}
