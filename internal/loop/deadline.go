package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// Below shortElectionTimeout, the usual margin of a call's deadline would be less than an ordinary scheduling delay.
const shortElectionTimeout = 150 * time.Millisecond

// maxAttemptAge is the age, in election timeouts, at which an unresolved attempt is taken to be lost.
const maxAttemptAge = 4

// GetCallTimeout returns the age from which the loop ends a call. Its first check after 1.7 election timeouts comes at
// most 0.125 later. A host that is short of CPU time needs a wider margin. The engine's watchdog may end it earlier.
func GetCallTimeout(electionTimeout time.Duration, isShortOfCPU bool) time.Duration {
	if isShortOfCPU || electionTimeout < shortElectionTimeout {
		return electionTimeout * 14 / 10
	}
	return electionTimeout * 17 / 10
}

// getExpiryCutoff returns the latest start time of a call that is past its deadline.
func (l *Loop) getExpiryCutoff() time.Duration {
	e := &l.environment
	return e.Now - GetCallTimeout(e.ElectionTimeout, l.isShortOfCPU())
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
	// An attempt outlasts its call, because it is still queued somewhere and must keep its part of the window.
	l.filterAttempts(r, func(call *request.Request) bool {
		return enforceDeadline(call) || e.Now-call.StartedAt < maxAttemptAge*e.ElectionTimeout
	})
	r.hasCalls = r.countRequests() > 0
}
