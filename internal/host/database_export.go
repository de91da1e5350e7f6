package host

import (
	"context"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// ExportDatabase writes a snapshot of the replica's database for a backup. It needs neither a leader nor a state
// machine that still applies entries. The caller passes the result to Storage.DiscardExport.
func (r *Replica) ExportDatabase(ctx context.Context) (*storage.Export, error) {
	work := &task.OpenDatabaseView{Result: make(chan task.DatabaseView), Cancelled: make(chan struct{})}
	defer close(work.Cancelled)
	event := loop.OpenDatabaseView{Group: r.Handle, Work: work, Refused: make(chan struct{})}
	r.host.Engine.PostEvent(event)
	select {
	case view := <-work.Result:
		if view.Err != nil {
			return nil, view.Err
		}
		return r.host.Engine.Storage.ExportDatabase(ctx, r.Handle, view)
	case <-event.Refused:
		return nil, errors.New("its database does not hold the state of its log")
	case <-r.machineDone:
		return nil, request.ErrClosed
	case <-r.host.closed:
		return nil, request.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
