package remote

import (
	"cmp"
	"container/heap"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// maxCallsPerLock bounds the time for which a backlog of retries or of expired calls blocks Send and the handling of
	// replies.
	maxCallsPerLock = 256
	// maxBacklogAttempts is the number of pending attempts from which a host gets no blocked call. Sent at once, the
	// backlog of an outage would time out on the restarted hosts and be sent again.
	maxBacklogAttempts = 4096
)

// queuedRetry is the next attempt of call, from when call.retryCount was retryCount.
type queuedRetry struct {
	call       *call
	retryCount int
	sortKey    time.Time
}

func (r queuedRetry) isObsolete() bool { return r.call.isDone || r.call.retryCount != r.retryCount }

// retryQueue is a heap by sortKey. An obsolete element stays in it until it is the first.
type retryQueue []queuedRetry

func (q retryQueue) Len() int           { return len(q) }
func (q retryQueue) Less(i, j int) bool { return q[i].sortKey.Before(q[j].sortKey) }
func (q retryQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

func (q *retryQueue) Push(element any) {
	added, _ := element.(queuedRetry)
	*q = append(*q, added)
}

func (q *retryQueue) Pop() any {
	last := len(*q) - 1
	removed := (*q)[last]
	*q = slices.Delete(*q, last, last+1)
	return removed
}

// dropObsoleteRetries leaves q nil, or with a first element that is not obsolete.
func (q *retryQueue) dropObsoleteRetries() {
	for len(*q) > 0 && (*q)[0].isObsolete() {
		heap.Pop(q)
	}
	if len(*q) == 0 {
		*q = nil
	}
}

// dispatchCall starts an attempt, or blocks call until a replica accepts connections. A blocked call costs nothing, so
// the cost of an outage does not depend on the number of calls that wait for its end.
func (c *Client) dispatchCall(call *call, excluded *endpoint, now time.Time) {
	if target := c.chooseEndpoint(call, excluded); target != nil {
		c.sendAttempt(call, target, now)
		return
	}
	route := call.route
	c.startMonitor(now)
	c.locateGroup(route, nil, now)
	if !route.isListedAsBlocked {
		route.isListedAsBlocked = true
		c.blockedRoutes = append(c.blockedRoutes, route)
	}
	route.blocked = append(route.blocked, call)
}

// retryCall tries each healthy replica without delay. After that, and after any overload, it backs off exponentially.
func (c *Client) retryCall(call *call, failed *endpoint, now time.Time) {
	if c.ctx.Err() != nil {
		c.failCall(call, ErrClientClosed)
		return
	}
	if c.needsReset(call, now) {
		c.failCall(call, termraft.ErrCompacted)
		return
	}
	remaining := c.config.RetryTimeout - now.Sub(call.startedAt)
	if remaining <= 0 || isPermanent(call.lastErr) || call.isValueLost() {
		c.endRetries(call, now)
		return
	}
	if c.failIfGroupMissing(call) || c.handleEviction(call, now) || c.handleMissingValue(call, now) {
		return
	}
	if errors.Is(call.lastErr, termraft.ErrOverloaded) && failed.dialErr == nil {
		// Another replica would forward the request to the same leader.
		failed = nil
	} else {
		failed.attemptFailedAt = now
		c.recordHostFailure(now)
		if call.attemptCount < len(call.route.replicas) && c.retryOnHealthyReplica(call, failed, now) {
			return
		}
		c.locateGroup(call.route, nil, now)
		c.dialTowardMajority(call.route)
	}
	call.excluded = failed
	c.scheduleRetry(call, now)
	if failed == nil && call.opcode.isProposal() && len(call.request.Data) <= chunkBytes {
		heap.Push(&call.getSlots().refused, queuedRetry{call, call.retryCount, call.startedAt})
	}
}

// resendRefusedCall follows the commit of a proposal of w, which has made room on its host. It ends the backoff of the oldest
// proposal that was refused for overload. Newer calls would otherwise take that room, until the oldest one had stalled the
// window of their session, and then arrive in a burst that is refused in turn.
func (c *Client) resendRefusedCall(w *slots, now time.Time) {
	for w.refused.dropObsoleteRetries(); w.refused != nil; w.refused.dropObsoleteRetries() {
		oldest := w.refused[0].call
		if now.Sub(oldest.startedAt) >= c.config.RetryTimeout {
			heap.Pop(&w.refused)
			continue
		}
		if c.reserveRetry(oldest.route, now) {
			c.sendRetry(oldest, now)
		}
		return
	}
}

func (c *Client) sendRetry(call *call, now time.Time) {
	call.retryCount++
	c.dispatchCall(call, call.excluded, now)
}

// endRetries fails call with the error of its last attempt. RetryTimeout bounds only the start of attempts, so after it a
// read waits for its outstanding ones, which the monitor ends if they are stuck or their host is silent.
func (c *Client) endRetries(call *call, now time.Time) {
	if call.opcode.isRead() && call.outstandingCount > 0 && now.Sub(call.startedAt) >= c.config.RetryTimeout {
		call.awaitsEarlierAttempts = true
	} else {
		c.failCall(call, nil)
	}
}

// retryOnHealthyReplica reports whether a healthy replica and the budget have allowed another attempt of call.
func (c *Client) retryOnHealthyReplica(call *call, excluded *endpoint, now time.Time) bool {
	target := c.findHealthyEndpoint(call, excluded)
	if target == nil || !c.reserveRetry(call.route, now) {
		return false
	}
	c.sendAttempt(call, target, now)
	return true
}

// failIfGroupMissing ends call if neither its last host nor the catalog has its group, and reports whether it has.
func (c *Client) failIfGroupMissing(call *call) bool {
	isMissing := isMisrouted(call.lastErr) && c.isGroupMissing(call)
	if isMissing {
		call.lastErr = call.route.lookupErr
		c.failCall(call, nil)
	}
	return isMissing
}

// scheduleRetry adds call to c.retries. A call that excludes no host was refused for overload.
func (c *Client) scheduleRetry(call *call, now time.Time) {
	delay := minRetryDelay.ToDuration(c.config.ElectionTimeout)
	if call.excluded == nil {
		delay = minOverloadRetryDelay.ToDuration(c.config.ElectionTimeout)
	}
	delay = min(delay<<min(call.attemptCount+call.deferralCount-1, 8), c.config.ElectionTimeout)
	delay = min(delay/2+rand.N(delay/2), c.config.RetryTimeout-now.Sub(call.startedAt))
	retry := queuedRetry{call, call.retryCount, now.Add(delay)}
	if heap.Push(&c.retries, retry); c.retries[0] == retry && len(c.expired) == 0 {
		c.retryTimer.Reset(delay)
	}
}

// expireCall queues the failure of a call that has waited for its whole RetryTimeout. Those of a long backlog expire
// together, and failing them at once would keep the replies to all other calls waiting.
func (c *Client) expireCall(call *call) {
	if c.expired = append(c.expired, call); len(c.expired) == 1 {
		c.retryTimer.Reset(0)
	}
}

// handleRetryTimer fails some expired calls, and sends some due retries.
func (c *Client) handleRetryTimer() {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	for range min(len(c.expired), maxCallsPerLock) {
		expired := c.expired[0]
		c.expired[0], c.expired = nil, c.expired[1:]
		if expired.lastErr != nil {
			c.endRetries(expired, time.Now())
		} else {
			c.failCall(expired, errWindowTimeout)
		}
	}
	c.sendDueRetries()
	if len(c.expired) == 0 {
		c.expired = nil
	} else {
		c.retryTimer.Reset(0)
	}
}

func (c *Client) sendDueRetries() {
	now := time.Now()
	for count := 0; count < maxCallsPerLock && len(c.retries) > 0 && !c.retries[0].sortKey.After(now); count++ {
		retry, _ := heap.Pop(&c.retries).(queuedRetry)
		switch due := retry.call; {
		case retry.isObsolete(), c.failIfGroupMissing(due):
		case now.Sub(due.startedAt) >= c.config.RetryTimeout:
			c.endRetries(due, now)
		case c.reserveRetry(due.route, now):
			c.sendRetry(due, now)
		default:
			if isMisrouted(due.lastErr) {
				c.locateGroup(due.route, nil, now)
			}
			if due.excluded != nil {
				c.dialTowardMajority(due.route)
			}
			due.deferralCount++
			c.scheduleRetry(due, now)
		}
		retry.call.getSlots().refused.dropObsoleteRetries()
	}
	if len(c.retries) == 0 {
		c.retries = nil
	} else {
		c.retryTimer.Reset(c.retries[0].sortKey.Sub(now))
	}
}

// checkBlockedRoutes probes the replicas of the routes with blocked calls, and releases calls as fast as the hosts
// answer.
func (c *Client) checkBlockedRoutes() {
	c.releaseBlockedCalls(slices.Clone(c.blockedRoutes)...)
	now := time.Now()
	c.blockedRoutes = slices.DeleteFunc(c.blockedRoutes, func(route *route) bool {
		if route.isListedAsBlocked = route.blocked != nil; route.isListedAsBlocked {
			c.locateGroup(route, nil, now)
		}
		return !route.isListedAsBlocked
	})
}

// releaseBlockedCalls takes routes in turn, so that each group has a commit before the backlog of another is sent. It
// overwrites the slice.
func (c *Client) releaseBlockedCalls(routes ...*route) {
	for now := time.Now(); len(routes) > 0; {
		routes = slices.DeleteFunc(routes, func(route *route) bool { return !c.releaseBlockedCall(route, now) })
	}
}

// releaseBlockedCall sends the first blocked call of route, or expires it if its RetryTimeout has elapsed. It reports
// whether it did either.
func (c *Client) releaseBlockedCall(route *route, now time.Time) bool {
	if len(route.blocked) == 0 {
		route.blocked = nil
		return false
	}
	first := route.blocked[0]
	if first.isDone || now.Sub(first.startedAt) >= c.config.RetryTimeout || c.isGroupMissing(first) {
		first.lastErr = cmp.Or(first.lastErr, route.getBlockingError())
		c.expireCall(first)
	} else {
		target := c.chooseEndpoint(first, nil)
		if target == nil || len(target.connection.attempts) >= maxBacklogAttempts {
			return false
		}
		c.sendAttempt(first, target, now)
	}
	route.blocked[0], route.blocked = nil, route.blocked[1:]
	return true
}

// failWaitingCalls ends the calls that wait for a retry, for a session, for a connection or for their expiry.
func (c *Client) failWaitingCalls() {
	var calls []*call
	for _, retry := range c.retries {
		calls = append(calls, retry.call)
	}
	for _, route := range c.routes {
		calls, route.blocked = append(calls, route.blocked...), nil
		for _, s := range route.getSequencers() {
			calls, s.waiting = append(calls, s.waiting...), nil
		}
	}
	for _, waiting := range append(calls, c.expired...) {
		c.failCall(waiting, ErrClientClosed)
	}
	c.retries, c.blockedRoutes, c.expired = nil, nil, nil
}
