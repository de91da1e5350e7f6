package host

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// Rebuild replaces the replica's state with a snapshot from its leader; see loop.RebuildReplica.
func (r *Replica) Rebuild(ctx context.Context) error {
	call := &request.Request{}
	if ctx.Err() == nil && !r.host.Engine.PostCommand(loop.RebuildReplica{Group: r.Handle, Request: call}) {
		return request.ErrClosed
	}
	select {
	case <-call.GetDoneChannel():
	case <-ctx.Done():
		call.Abort(ctx.Err())
	case <-r.machineDone:
		call.Abort(request.ErrClosed)
	case <-r.host.closed:
		call.Abort(request.ErrClosed)
	}
	return call.GetResult().Err
}
