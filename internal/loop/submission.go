package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/proposal"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// overloadLateness is the lateness of the loop from which its host counts as short of CPU time.
const overloadLateness = timing.ET / 16

// GetLoad returns the arguments of admission.Intake.Update that the loop knows.
func (l *Loop) GetLoad() (load *admission.HostLoad, isSaturated bool) {
	sample := l.monitor.GetSample()
	// A loop that waits behind thousands of runnable callers is late instead of busy.
	return &l.calls.Load, sample.IsSaturated || sample.Lateness > overloadLateness.ToDuration(l.environment.ElectionTimeout)
}

// handleSubmission admits a call. Admission and step-down are both steps of the loop, so they cannot interleave.
func (l *Loop) handleSubmission(submission Submission) {
	r := l.findWithoutAdoption(submission.Group)
	call := submission.Request
	needsFlush := r != nil && (!r.raft.IsOnFastPath() || call.Kind != request.KindPropose || call.EntryKind == wire.EntryMembership)
	if needsFlush {
		r.adoptBypassed()
	}
	switch {
	case r == nil:
		call.Abort(request.ErrClosed)
		return
	case call.Kind == request.KindStop:
		l.stopReplica(r, false)
		call.Complete(wire.Position{}, nil, nil)
		return
	case call.IsDone():
		call.Drop()
		return
	case !r.calls.EnforceFence(call):
		return
	}
	switch {
	case call.Kind == request.KindRead:
		l.markDirtyByTraffic(r)
	case needsFlush:
		l.markDirty(r)
	case !r.isProposing:
		r.isProposing = true
		l.proposing = append(l.proposing, r)
	}
	l.environment.CountNewCall()
	l.trackCalls(r)
	a := &r.applier
	r.calls.Submit(call, &proposal.Faults{
		HaltErr: r.getCallError(a.haltErr), AssertionErr: a.assertionErr, DiskErr: l.disk.err,
		IsStatePartial: a.isRestoreRequired,
	})
}

// dispatchCommands appends or forwards the new commands of the replicas on the fast path. One is flushed only if it has
// left that, or if a command has to wait.
func (l *Loop) dispatchCommands() {
	for _, r := range l.proposing {
		r.isProposing = false
		if r.isDirty { // that includes a stopped one
			continue
		}
		l.markActive(r)
		if !r.raft.IsOnFastPath() || !r.calls.DispatchCommands(r.applier.isAwaited) || !r.raft.IsOnFastPath() {
			l.markDirty(r)
		}
	}
	l.proposing = l.proposing[:0]
}

// trackCalls makes the flushes of r pass through its tracker.
func (l *Loop) trackCalls(r *replica) {
	if !r.hasCalls {
		r.hasCalls = true
		r.callsSince = l.environment.Now
		r.calls.Resume()
	}
}
