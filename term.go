package termraft

import (
	"context"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Term is a handle on one term of leadership. Its proposals are appended by this replica while it leads that term, or
// never: they are not forwarded, and not proposed again. A call made after [Term.Context] is done is [NotLeader].
type Term struct {
	group Group
}

func (g *Group) newTerm(run *job.Run) *Term {
	return &Term{group: Group{groupState: g.groupState, run: run}}
}

// CurrentTerm returns the term that this replica leads, once it has applied every entry of earlier terms.
// It is for request handlers that need a fenced, leader-only proposal. A handle from [Term.Group] returns no later term.
func (g *Group) CurrentTerm() (*Term, bool) {
	run := g.supervisor.GetDetachedRun()
	if run == nil || g.run != nil && g.run.Leadership != run.Leadership {
		return nil, false
	}
	return g.newTerm(run), true
}

// Number returns the Raft term. It rises with every leadership, so outside systems can use it as a fencing token.
// A group counts from 1 again only if all its data and every copy of the catalog are lost.
func (t *Term) Number() uint64 { return t.group.run.Leadership.Term }

// Group returns a handle on the replica whose calls are fenced by the term; see [Group]. It is another pointer than
// the one that [Host.StartGroup] has returned.
func (t *Term) Group() *Group { return &t.group }

// Context is done when the term has ended, or when the job that holds this handle has failed.
func (t *Term) Context() context.Context { return t.group.run.Context }

// StartedAt returns the time at which the term's jobs were started.
func (t *Term) StartedAt() time.Time { return t.group.run.Leadership.StartedAt }

// Status returns the replica's current status, which may be of a later term.
func (t *Term) Status() Status { return t.group.Status() }

// MinAppVersion returns the lowest [Config].AppVersion among the group's members, as each last reported it. A member
// that has never been heard from counts as zero. Use it to hold back new commands during a rolling upgrade.
func (t *Term) MinAppVersion() uint64 { return t.group.handle.GetView().MinAppVersion }

// RequireAppVersion commits that the group needs a [Config].AppVersion of at least version from here on. An older host
// halts its replica with [ErrAppVersion] before any later entry or snapshot, and never becomes a voter. The requirement
// is never lowered, and is part of backups. Call it before the first command that older hosts would misread.
//
// It fails with [ErrAppVersion] while [Term.MinAppVersion] is below version, and otherwise like [Term.Propose].
func (t *Term) RequireAppVersion(ctx context.Context, version uint64) error {
	operation := session.Operation{Kind: session.KindRequireVersion, Argument: version}
	call := t.group.newProposal(wire.EntrySession, operation.Encode())
	if lowest := t.MinAppVersion(); lowest < version {
		call.Abort(fmt.Errorf("%w: version is %d, but a member has %d", ErrAppVersion, version, lowest))
	}
	_, err := t.group.call(ctx, call)
	return err
}

// Go starts a child of the job. The job's run lasts until its children have returned, and fails if one of them does.
// On a handle from [Group.CurrentTerm] the child is supervised like a job of its own, for this term only, and its
// context ends when it returns. Go does nothing once [Term.Context] is done.
func (t *Term) Go(name string, run func(ctx context.Context) error) { t.group.run.Go(name, run) }

// Propose is [Group.Propose], fenced by the term.
func (t *Term) Propose(ctx context.Context, data []byte) (Result, error) {
	return t.group.Propose(ctx, data)
}

// ProposeAsync is [Term.Propose] without the wait. Proposals are appended in the order of the calls.
func (t *Term) ProposeAsync(data []byte) *Future { return t.group.ProposeAsync(data) }

// Barrier returns once the term's earlier proposals are applied and a majority has confirmed the leadership.
// It has the time bound and the errors of [Term.Propose].
func (t *Term) Barrier(ctx context.Context) error {
	result, err := t.group.call(ctx, t.group.newProposal(wire.EntryNoop, nil))
	// A successor may have committed the entry.
	if view := t.group.handle.GetView(); err == nil && (!view.IsLeader || view.Term != result.Term) {
		return joinOutcomeAndCause(request.Unknown, ErrTermEnded)
	}
	return err
}

// ProposeBatch appends the entries of batch adjacently, all or none, and returns a result for each, with the first
// error. If the term ends before they have all been replicated, only a prefix may commit.
func (t *Term) ProposeBatch(ctx context.Context, batch [][]byte) ([]Result, error) {
	if len(batch) == 0 {
		return nil, nil
	}
	g := &t.group
	calls := make([]*request.Request, len(batch))
	var refusal error
	if ctx.Err() != nil {
		refusal = getContextError(ctx)
	}
	size := 0
	for _, data := range batch {
		size += request.GetSize(data)
	}
	if limit := g.host.config.MaxPendingBytes / 4; size > limit && len(batch) > 1 {
		refusal = fmt.Errorf("%w: the batch takes %d bytes, over a quarter of Config.MaxPendingBytes (%d)",
			ErrTooLarge, size, limit)
	}
	for i, data := range batch {
		calls[i] = g.newProposal(wire.EntryCommand, data)
		g.fenceByContext(ctx, calls[i])
		calls[i].Retain() // never released, because the members of a batch refer to each other
		calls[i].StartedAt = calls[0].StartedAt
		if refusal == nil {
			refusal = g.replica.Admit(calls[i], i > 0)
		}
	}
	if refusal == nil {
		calls[0].Batch = &calls
		g.replica.Post(calls[0])
	}
	results := make([]Result, len(batch))
	var firstErr error
	for i, call := range calls {
		if refusal != nil {
			call.Abort(refusal)
		}
		result := g.waitForResult(ctx, call)
		var err error
		results[i], err = g.convertResult(&result)
		if firstErr == nil {
			firstErr = err
		}
	}
	return results, firstErr
}
