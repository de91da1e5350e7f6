package termraft

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// fenceByHandle ties call to the term of g, if g is from [Term.Group].
func (g *Group) fenceByHandle(call *request.Request) *request.Request {
	if g.run != nil {
		call.RequireTerm(g.run.Leadership.Term)
		if g.run.Context.Err() != nil {
			call.Abort(ErrTermEnded)
		}
	}
	return call
}

// fenceByContext ties call to the term from whose context ctx derives, if that is a term of this group.
func (g *Group) fenceByContext(ctx context.Context, call *request.Request) {
	if leadership := job.GetLeadership(ctx); leadership != nil && leadership.Group == g.supervisor.GetGroup() {
		call.RequireTerm(leadership.Term)
		if ctx.Err() == nil && job.HasRunEnded(ctx) { // a job that fails ends its context within the term
			call.Abort(ErrTermEnded)
		}
	}
}
