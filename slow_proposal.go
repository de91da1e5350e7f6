package termraft

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// SlowProposal describes a proposal that took at least [Config].SlowProposalThreshold.
type SlowProposal struct {
	Group GroupID
	// Outcome, Index and Term are those of the call's [Result]. Err is the cause of its failure, or nil.
	Outcome     Outcome
	Index, Term uint64
	Err         error
	// EntryBytes is the size of the entry's data.
	EntryBytes int
	// Duration runs from the call to its result, and is the sum of the three stages. A stage that the proposal has not
	// reached is zero.
	Duration time.Duration
	// QueueTime lasts until the proposal is appended or forwarded for the last time. It covers the wait for the event
	// loop, for a leader and for the commit of the group's earlier proposals, and any attempt that a leader change has lost.
	QueueTime time.Duration
	// CommitTime lasts until this host knows of the commit. It covers the network and the disks of a majority.
	CommitTime time.Duration
	// ApplyTime lasts until the result. It covers [StateMachine].Apply of this entry and of earlier ones. While the
	// state machine is the bottleneck, the proposal waits for those before it is appended, and that counts here too.
	ApplyTime time.Duration
	// DroppedCount is the number of reports that were dropped since the previous one, because the callback was busy.
	DroppedCount uint64
}

// reportIfSlow passes call, which has ended, to Config.OnSlowProposal if it is a slow proposal of the program.
func (g *Group) reportIfSlow(ctx context.Context, call *request.Request) {
	config := &g.host.config
	if config.OnSlowProposal == nil || call.Kind != request.KindPropose || g.handle.ID == wire.CatalogGroup ||
		call.EntryKind == wire.EntryMembership {
		return
	}
	duration := g.host.engine.GetTime() - call.StartedAt
	if duration < config.SlowProposalThreshold {
		return
	}
	result := call.GetResult()
	report := SlowProposal{
		Group: g.ID(), Outcome: Outcome(result.Outcome), Index: result.Index, Term: result.Term, Err: result.Err,
		EntryBytes: len(call.Data), Duration: duration,
	}
	report.QueueTime, report.CommitTime, report.ApplyTime = call.SplitDuration(duration)
	if utilization := g.replica.GetApplyUtilization(); utilization >= apply.SaturatedUtilization {
		waitTime := time.Duration(utilization * float64(report.QueueTime))
		report.QueueTime -= waitTime
		report.ApplyTime += waitTime
	}
	config.OnSlowProposal(ctx, report)
}

// submitWithReport submits an asynchronous proposal, and makes the goroutine that ends it call reportIfSlow.
func (g *Group) submitWithReport(call *request.Request) {
	if err := g.replica.Admit(call, false); err != nil {
		call.Abort(err)
		return
	}
	call.Quota = (*reportingQuota)(g.root)
	g.replica.Post(call)
}

// reportingQuota is the quota of an asynchronous call, whose end no goroutine waits for.
type reportingQuota Group

// Release implements request.Quota.
func (q *reportingQuota) Release(call *request.Request) { q.handle.Quota.Release(call) }

// RecordResult implements request.Quota.
func (q *reportingQuota) RecordResult(call *request.Request) {
	q.handle.Quota.RecordResult(call)
	(*Group)(q).reportIfSlow(context.Background(), call)
}

const maxQueuedSlowProposals = 256

// slowProposalQueue separates Config.OnSlowProposal from the goroutines that end calls. Its goroutine exists only while
// it has reports, so a closing host has nothing to wait for.
type slowProposalQueue struct {
	callback func(context.Context, SlowProposal)
	logger   *slog.Logger
	reports  chan queuedSlowProposal
	// pendingCount counts the queued reports and the one that the callback has.
	pendingCount atomic.Int64
	droppedCount atomic.Uint64
	logPanicOnce sync.Once
	// runWorker is deliverReports. A go statement on the method would allocate a closure.
	runWorker func()
}

type queuedSlowProposal struct {
	ctx    context.Context
	report SlowProposal
}

// wrapSlowProposalCallback returns a function that passes reports to callback, and neither blocks nor allocates.
func wrapSlowProposalCallback(
	callback func(context.Context, SlowProposal), logger *slog.Logger,
) func(context.Context, SlowProposal) {
	q := &slowProposalQueue{
		callback: callback, logger: logger, reports: make(chan queuedSlowProposal, maxQueuedSlowProposals),
	}
	q.runWorker = q.deliverReports
	return q.enqueueReport
}

func (q *slowProposalQueue) enqueueReport(ctx context.Context, report SlowProposal) {
	select {
	case q.reports <- queuedSlowProposal{ctx: ctx, report: report}:
		if q.pendingCount.Add(1) == 1 {
			go q.runWorker()
		}
	default:
		q.droppedCount.Add(1)
	}
}

func (q *slowProposalQueue) deliverReports() {
	for hasMore := true; hasMore; {
		item := <-q.reports
		item.report.DroppedCount = q.droppedCount.Swap(0)
		guard.Run(func() error {
			q.callback(item.ctx, item.report)
			return nil
		}, func(err error) {
			if err != nil {
				q.logPanic(err)
			}
			hasMore = q.pendingCount.Add(-1) > 0
			if hasMore && errors.Is(err, guard.ErrGoexit) {
				go q.runWorker()
			}
		})
	}
}

func (q *slowProposalQueue) logPanic(err error) {
	q.logPanicOnce.Do(func() {
		q.logger.Error("Config.OnSlowProposal panicked; later panics are not logged", "error", guard.AddStack(err))
	})
}
