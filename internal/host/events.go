package host

import (
	"context"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/watch"
)

func (r *Replica) newEventHub(source watch.Source) *watch.Hub {
	return watch.NewHub(watch.Config{
		Budget: r.host.EventBudget, Source: source,
		ReadBarrier: func() (uint64, error) {
			result := r.beginCall(request.KindRead, 0).waitForResult(context.Background())
			return result.Index, result.Err
		},
		GetStatus: func() (uint64, error) {
			view := r.Handle.GetView()
			return view.Membership.Lineage, findApplyError(view)
		},
	})
}

// findApplyError returns why the replica applies no further entry, or nil.
func findApplyError(view *task.View) error {
	switch {
	case view.Stopped:
		return request.ErrClosed
	case view.IsRebuilding, errors.Is(view.Err, request.ErrRebuilding):
		return request.ErrRebuilding
	case errors.Is(view.Err, request.ErrHalted):
		return view.Err
	case view.Removed:
		return request.ErrRemoved
	}
	return nil
}
