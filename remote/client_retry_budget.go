package remote

import "time"

// maxRetryBurst is the credit of a group with no request in flight.
const maxRetryBurst = 8

// retryBudget bounds what a failing group gets from one client: two attempts for each request, and a trial every ET. A
// retry without credit waits, so the budget fails no request before its RetryTimeout.
type retryBudget struct {
	credit      int
	nextTrialAt time.Time
}

// addRetryCredit is called for each new request and each success.
func (r *route) addRetryCredit() {
	r.retryBudget.credit = min(r.retryBudget.credit+1, maxRetryBurst+r.window.activeCount)
}

// reserveRetry reports whether a call of route may have another attempt now.
func (c *Client) reserveRetry(route *route, now time.Time) bool {
	budget := &route.retryBudget
	if budget.credit > 0 {
		budget.credit--
	} else if now.Before(budget.nextTrialAt) {
		return false
	} else {
		delay := scaleBackoff(c.config.ElectionTimeout, route.window.activeCount)
		budget.nextTrialAt = now.Add(max(delay, c.getMonitorInterval()))
	}
	return true
}
