package termraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Propose replicates a copy of data, and returns once it is committed and applied on this host.
//
// It works on any replica, and waits through elections and transfers. It returns within two election timeouts, or
// when ctx is done. The result's Outcome then says what is certain, and the error gives the cause.
func (g *Group) Propose(ctx context.Context, data []byte) (Result, error) {
	return g.call(ctx, g.newProposal(wire.EntryCommand, data, 0))
}

// ProposeAsync is [Group.Propose] without the wait. Proposals that overlap a leader change may commit in another order
// than that of the calls; [Term.ProposeAsync] keeps the order.
func (g *Group) ProposeAsync(data []byte) *Future {
	if len(data) <= g.host.config.MaxEntryBytes && g.handle.Quota.RefuseEarly(data) {
		return &g.refusal
	}
	return g.submit(g.newProposal(wire.EntryCommand, data, 0))
}

// ReadBarrier returns once this replica has applied every entry that was committed before the call, so that reading
// its state machine afterwards is linearizable. It works on any replica, and has the time bound of [Group.Propose].
func (g *Group) ReadBarrier(ctx context.Context) error {
	_, err := g.call(ctx, g.newFuture(request.KindRead))
	return err
}

// ReadBarrierAsync is [Group.ReadBarrier] without the wait. The result's Index is the index that has been applied.
func (g *Group) ReadBarrierAsync() *Future { return g.submit(g.newFuture(request.KindRead)) }

// WaitApplied returns once this replica has applied the entry at index. Only ctx bounds it.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error {
	future := g.newFuture(request.KindWaitApplied)
	future.request.Argument = index
	_, err := g.callUnclassified(ctx, future)
	return err
}

func (g *Group) newFuture(kind request.Kind) *Future {
	return &Future{group: g, request: request.Request{Kind: kind, StartedAt: g.host.engine.GetTime()}}
}

// newProposal returns a future that has already failed if data is too large. fence is zero or the only term in which
// the proposal may be appended. Data is copied on submission.
func (g *Group) newProposal(kind wire.EntryKind, data []byte, fence uint64) *Future {
	future := g.newFuture(request.KindPropose)
	call := &future.request
	call.EntryKind, call.Data, call.Fence = kind, data, fence
	if limit := g.host.config.MaxEntryBytes; len(data) > limit && kind == wire.EntryCommand {
		call.Abort(fmt.Errorf("%w: %d bytes exceed Config.MaxEntryBytes (%d)", ErrTooLarge, len(data), limit))
	}
	return future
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

// call submits future and waits for it or for ctx.
func (g *Group) call(ctx context.Context, future *Future) (Result, error) {
	if ctx.Err() != nil {
		future.request.Abort(getContextError(ctx))
	}
	g.replica.Submit(&future.request)
	return future.waitContext(ctx)
}

// callUnclassified is call for requests that append nothing: its error is the cause alone.
func (g *Group) callUnclassified(ctx context.Context, future *Future) (Result, error) {
	result, _ := g.call(ctx, future)
	return result, future.request.GetResult().Err
}

// getContextError returns the error of a context that is done. It also wraps ErrTermEnded if that was the cause.
func getContextError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), ErrTermEnded) {
		return fmt.Errorf("%w: %w", ErrTermEnded, ctx.Err())
	}
	return ctx.Err()
}
