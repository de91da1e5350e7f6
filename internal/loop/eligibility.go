package loop

import (
	"errors"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var (
	errApplyStuck    = errors.New("the state machine is more than one election timeout behind the commit index")
	errLogUnreadable = errors.New("entries that the group needs from this replica are damaged")
	errJobStuck      = errors.New("a leader job is stuck")
)

// updateFaults passes the faults of the state machine and of the jobs to the protocol.
func (l *Loop) updateFaults(r *replica) {
	a := &r.applier
	e := &l.environment
	if !r.raft.IsRetained() && (r.raft.GetApplied() >= a.lagIndex || e.Now < e.ResumeAt) {
		a.lagIndex = r.raft.GetCommit()
		a.lagSince = l.getRunningTime()
	}
	l.expireCatchUpFailures(r)
	r.raft.SetFaults(leadership.ReplicaFaults{
		HasCatchUpFault: l.getCatchUpError(r) != nil,
		HasApplyFault:   l.getApplyError(r) != nil,
		HasJobFault:     r.group.JobsFaulty.Load() || int64(e.Now) < r.group.JobsFailingUntil.Load(),
	})
	l.logHandoverReason(r)
}

// logHandoverReason says why a leader gives way, unless the cause is its host's, which is logged once for all groups.
func (l *Loop) logHandoverReason(r *replica) {
	var reason string
	if r.raft.IsLeader() && l.environment.Priority != wire.PriorityIneligible {
		reason = r.raft.GetEligibility().Reason
	}
	if reason != "" && reason != r.handoverReason {
		l.addLogRecord(LogRecord{Level: slog.LevelInfo, Message: "a leader looks for a successor: " + reason, Group: r.id})
	}
	r.handoverReason = reason
}

// getApplyError returns why the replica cannot apply entries, or nil.
func (l *Loop) getApplyError(r *replica) error {
	switch a := &r.applier; {
	case a.assertionErr != nil:
		return a.assertionErr
	case a.haltErr != nil:
		return a.haltErr
	case a.err != nil:
		return a.err
	case r.raft.GetApplied() < a.lagIndex && l.getRunningTime()-a.lagSince >= l.environment.ElectionTimeout:
		return errApplyStuck
	case r.raft.IsAbstaining():
		return errLogUnreadable
	}
	return nil
}

// getEligibilityError returns why the replica is ineligible to lead, or nil. A job that fails is no fault of the replica.
func (l *Loop) getEligibilityError(r *replica) error {
	switch err := l.getApplyError(r); {
	case err != nil:
		return err
	case r.group.JobsFaulty.Load():
		return errJobStuck
	}
	return l.getCatchUpError(r)
}

func (l *Loop) getRunningTime() time.Duration { return l.monitor.GetRunningTime(l.environment.Now) }
