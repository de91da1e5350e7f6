package remote

import (
	"errors"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// maxRetryBurst is the credit of a group with no request in flight.
const maxRetryBurst = 8

// retryBudget bounds what a failing group gets from one client: two attempts for each request, and a trial every ET. A
// retry without credit waits, so the budget fails no request before its RetryTimeout.
type retryBudget struct {
	credit      int
	nextTrialAt time.Time
}

// creditReply adds credit for retries and dials if reply shows that the group applies entries. The errors of its session
// table show that as well as a success does.
func (c *Client) creditReply(route *route, reply *Reply, latency time.Duration) {
	if reply.isFromService() || errors.Is(reply.Err, termraft.ErrValueUnavailable) ||
		errors.Is(reply.Err, termraft.ErrClientEvicted) {
		route.addRetryCredit()
		c.addDialCredit(1)
		if latency < stalledCheckLimit*c.getMonitorInterval() {
			c.parallelDials = parallelDials{}
		}
	}
}

// addRetryCredit is also called for each new request.
func (r *route) addRetryCredit() {
	r.retryBudget.credit = min(r.retryBudget.credit+1, maxRetryBurst+r.window.countActive())
}

// reserveRetry reports whether a call of route may have another attempt now.
func (c *Client) reserveRetry(route *route, now time.Time) bool {
	budget := &route.retryBudget
	if budget.credit > 0 {
		budget.credit--
	} else if now.Before(budget.nextTrialAt) {
		return false
	} else {
		delay := scaleBackoff(c.config.ElectionTimeout, route.window.countActive())
		budget.nextTrialAt = now.Add(max(delay, c.getMonitorInterval()))
	}
	return true
}
