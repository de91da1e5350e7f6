package proposal

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/deadline"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// maxAttemptAge is the age, in election timeouts, at which an unresolved attempt is taken to be lost.
const maxAttemptAge = 4

// getExpiryCutoff returns the latest start time of a call that is past its deadline.
func (t *Tracker) getExpiryCutoff() time.Duration {
	e := t.host.Environment
	return e.Now - deadline.GetTimeout(e.ElectionTimeout, 0)
}

// ExpireRequests enforces the deadline, and drops the calls that have ended. The engine's watchdog enforces it too, for
// the calls that a late loop does not reach.
func (t *Tracker) ExpireRequests() {
	e := t.host.Environment
	expiredBefore := t.getExpiryCutoff()
	abandonIfExpired := func(call *request.Request) {
		if call.HasDeadline() && call.StartedAt <= expiredBefore {
			call.Abandon(request.ErrTimeout)
		}
	}
	enforceDeadline := func(call *request.Request) bool {
		abandonIfExpired(call)
		isDone := call.IsDone()
		if isDone {
			call.Drop()
		}
		return !isDone
	}
	// A pass over a backlog costs a cache miss for each proposal. While the backlog drains, refuseLateProposals ends its
	// proposals before their deadline, so only a cancellation requires the pass.
	if t.proposals.window.GetExpectedLatency() == 0 || t.group.Quota.TakeFailure() {
		t.proposals.filterBacklog(enforceDeadline)
	}
	filterPending(&t.proposals.pending, enforceDeadline)
	filterPending(&t.proposals.urgent, enforceDeadline)
	t.filterReadsAndOperations(enforceDeadline)
	for _, committed := range t.proposals.committed.GetItems() {
		committed.useRequest(abandonIfExpired)
	}
	t.expireDelegatedEntries()
	// An attempt outlasts its call, because it is still queued somewhere and must keep its part of the window.
	t.filterAttempts(func(call *request.Request) bool {
		abandonIfExpired(call)
		return e.Now-call.StartedAt < maxAttemptAge*e.ElectionTimeout || enforceDeadline(call)
	})
}
