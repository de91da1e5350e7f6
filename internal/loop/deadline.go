package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/deadline"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// maxAttemptAge is the age, in election timeouts, at which an unresolved attempt is taken to be lost.
const maxAttemptAge = 4

func (l *Loop) getRunningTime() time.Duration { return l.monitor.GetRunningTime(l.environment.Now) }

// getExpiryCutoff returns the latest start time of a call that is past its deadline.
func (l *Loop) getExpiryCutoff() time.Duration {
	e := &l.environment
	return e.Now - deadline.GetTimeout(e.ElectionTimeout, 0)
}

// expireRequests enforces the deadline, and drops the calls that have ended. The engine's watchdog enforces it too, for
// the calls that a late loop does not reach.
func (l *Loop) expireRequests(r *replica) {
	e, expiredBefore := &l.environment, l.getExpiryCutoff()
	enforceDeadline := func(call *request.Request) bool {
		if call.HasDeadline() && call.StartedAt <= expiredBefore {
			call.Abort(request.ErrTimeout)
		}
		return !call.IsDone()
	}
	r.filterRequests(enforceDeadline)
	for _, committed := range r.proposals.committed.GetItems() {
		enforceDeadline(committed.request)
	}
	// An attempt outlasts its call, because it is still queued somewhere and must keep its part of the window.
	l.filterAttempts(r, func(call *request.Request) bool {
		return enforceDeadline(call) || e.Now-call.StartedAt < maxAttemptAge*e.ElectionTimeout
	})
	r.hasCalls = r.countRequests() > 0
}
