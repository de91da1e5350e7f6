package termraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Propose replicates a copy of data, and returns once it is committed and applied on this host.
//
// It works on any replica, and waits through elections and transfers. It returns within two election timeouts, or
// when ctx is done. The result's Outcome then says what is certain, and the error gives the cause.
func (g *Group) Propose(ctx context.Context, data []byte) (Result, error) {
	// A fenced call has other limits, and a cancelled one another error.
	if g.host.quota.IsLimiting() && ctx.Err() == nil && job.GetLeadership(ctx) == nil && g.refuseEarly(data) {
		return g.refusal.Wait()
	}
	return g.call(ctx, g.newProposal(wire.EntryCommand, data))
}

// ProposeAsync is [Group.Propose] without the wait. Proposals that overlap a leader change may commit in another order
// than that of the calls; [Term.ProposeAsync] keeps the order.
func (g *Group) ProposeAsync(data []byte) *Future {
	if g.refuseEarly(data) {
		return &g.refusal
	}
	future := &Future{group: g.root}
	g.prepareProposal(&future.request, wire.EntryCommand, data)
	return g.submit(future)
}

// refuseEarly reports whether congestion refuses an unfenced proposal of data, whose result is then g.refusal.
func (g *Group) refuseEarly(data []byte) bool {
	return g.run == nil && len(data) <= g.host.config.MaxEntryBytes &&
		g.handle.Quota.RefuseEarly(request.Priority(g.options.Priority), request.CallerID(g.options.Caller), data)
}

// ReadBarrier returns once this replica has applied every entry that was committed before the call, so that reading
// its state machine afterwards is linearizable. It works on any replica, and has the time bound of [Group.Propose].
func (g *Group) ReadBarrier(ctx context.Context) error {
	_, err := g.call(ctx, g.newRequest(request.KindRead))
	return err
}

// ReadBarrierAsync is [Group.ReadBarrier] without the wait. The result's Index is the index that has been applied.
func (g *Group) ReadBarrierAsync() *Future {
	future := &Future{group: g.root}
	g.initializeRequest(&future.request, request.KindRead)
	return g.submit(future)
}

// ReadBarrierAfterAsync replaces [Group.ReadBarrierAsync] for a read that need only see the proposal whose [Result] had index
// and term, on any replica. It sends no message if this replica has applied that entry. It is a read barrier otherwise, and
// if term is 0. Indexes repeat after a group is recovered or created again, but terms do not.
func (g *Group) ReadBarrierAfterAsync(index, term uint64) *Future {
	if term == 0 || g.handle.ApplyTerm.Load() < term {
		return g.ReadBarrierAsync()
	}
	return g.ReadBarrierAtAsync(index)
}

// ReadBarrierAtAsync is [Group.ReadBarrierAfterAsync] for an index that a call on this Group has returned. It sends no message
// if this replica has applied that index, and is a read barrier otherwise.
func (g *Group) ReadBarrierAtAsync(index uint64) *Future {
	appliedIndex := g.handle.AppliedIndex.Load()
	if appliedIndex < max(index, 1) {
		return g.ReadBarrierAsync()
	}
	future := &Future{group: g.root}
	g.initializeRequest(&future.request, request.KindRead).Argument = appliedIndex
	return g.submit(future)
}

// WaitApplied returns once this replica has applied the entry at index. Only ctx bounds it.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error {
	call := g.newRequest(request.KindWaitApplied)
	call.Argument = index
	return g.callUnclassified(ctx, call).Err
}

// newRequest returns a request whose reference the caller passes on to call, callUnclassified or waitForResult.
func (g *Group) newRequest(kind request.Kind) *request.Request {
	return g.initializeRequest(request.Acquire(), kind)
}

// newProposal is prepareProposal for a pooled request, whose reference the caller passes on as after newRequest.
func (g *Group) newProposal(kind wire.EntryKind, data []byte) *request.Request {
	return g.prepareProposal(request.Acquire(), kind, data)
}

// prepareProposal fills and returns the empty call, which fails at once if data is too large. Data is copied on submission.
func (g *Group) prepareProposal(call *request.Request, kind wire.EntryKind, data []byte) *request.Request {
	g.initializeRequest(call, request.KindPropose)
	call.EntryKind, call.Data = kind, data
	if limit := g.host.config.MaxEntryBytes; len(data) > limit && kind == wire.EntryCommand {
		call.Abort(fmt.Errorf("%w: %d bytes exceed Config.MaxEntryBytes (%d)", ErrTooLarge, len(data), limit))
	}
	return g.fenceByHandle(call)
}

// submit starts an asynchronous call.
func (g *Group) submit(future *Future) *Future {
	if g.host.config.OnSlowProposal != nil && future.request.Kind == request.KindPropose {
		g.submitWithReport(&future.request)
	} else {
		g.replica.Submit(&future.request)
	}
	return future
}

// call submits a request and waits for it or for ctx.
func (g *Group) call(ctx context.Context, call *request.Request) (Result, error) {
	result := g.callUnclassified(ctx, call)
	return g.convertResult(&result)
}

// callUnclassified is call without classifyError: the result's Err is the cause alone, and names no outcome.
func (g *Group) callUnclassified(ctx context.Context, call *request.Request) request.Result {
	if ctx.Err() != nil {
		call.Abort(getContextError(ctx))
	}
	if call.Kind == request.KindPropose || call.Kind == request.KindStepDown || call.Kind == request.KindTransfer {
		g.fenceByContext(ctx, call)
	}
	call.IsBlocking = true
	g.replica.Submit(call)
	return g.waitForResult(ctx, call)
}

// waitForResult returns the result of call, and releases it. It ends the call if ctx is done first.
func (g *Group) waitForResult(ctx context.Context, call *request.Request) request.Result {
	g.host.engine.Waiters.WaitUntilDone(call, ctx.Done(), func() error { return getContextError(ctx) })
	g.reportIfSlow(ctx, call)
	result := *call.GetResult()
	call.Release()
	return result
}

// getContextError returns the error of a context that is done. It also wraps ErrTermEnded if that was the cause.
func getContextError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), ErrTermEnded) {
		return fmt.Errorf("%w: %w", ErrTermEnded, ctx.Err())
	}
	return ctx.Err()
}
