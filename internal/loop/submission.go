package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/proposal"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetLoad returns the arguments of admission.Intake.Update that the loop knows.
func (l *Loop) GetLoad() (load *admission.HostLoad, isSaturated bool) {
	return &l.calls.Load, l.monitor.GetSample().IsSaturated
}

// handleSubmission admits a call. Admission and step-down are both steps of the loop, so they cannot interleave.
func (l *Loop) handleSubmission(submission Submission) {
	r := l.findRunning(submission.Group)
	call := submission.Request
	switch {
	case r == nil:
		call.Abort(request.ErrClosed)
		return
	case call.Kind == request.KindStop:
		l.stopReplica(r, false)
		call.Complete(wire.Position{}, nil, nil)
		return
	case !r.calls.EnforceFence(call):
		return
	}
	l.markDirty(r)
	l.environment.CountNewCall()
	if !r.hasCalls {
		r.hasCalls = true
		r.callsSince = l.environment.Now
		r.calls.Resume()
	}
	a := &r.applier
	r.calls.Submit(call, &proposal.Faults{
		HaltErr: r.getCallError(a.haltErr), AssertionErr: a.assertionErr, DiskErr: l.disk.err,
		IsStatePartial: a.isRestoreRequired,
	})
}
