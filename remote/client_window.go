package remote

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A host that falls behind must not get more work because of it. So each group has a window of active calls, and
// duplicates of a waiting attempt are rate-limited. See journal/fleet-starvation.md.

// trialDuplicatesPerCheck is the number of duplicates that a group may send in each check of the monitor, while none of
// its recent duplicates has succeeded before the original attempt.
const trialDuplicatesPerCheck = 4

var errWindowTimeout = fmt.Errorf("%w: the request waited for RetryTimeout behind others of its group",
	termraft.ErrOverloaded)

// slots holds up to ClientConfig.MaxInFlightPerGroup active calls, and the calls that wait for them.
type slots struct {
	// activeCount counts the calls that have left queued and are not done. A call keeps its slot between its attempts.
	activeCount int
	queued      []*call
	// refused holds, by startedAt, the small proposals that are in Client.retries after a refusal for overload.
	refused retryQueue
}

// window limits the load that the client puts on one group.
type window struct {
	ordinary, urgent slots

	// duplicateSucceededAt is the last time at which a call succeeded while an earlier attempt of it had no reply.
	duplicateSucceededAt time.Time
	// trialCount is the number of duplicates that were sent since trialsStartedAt without such a success.
	trialCount      int
	trialsStartedAt time.Time
}

func (w *window) countActive() int { return w.ordinary.activeCount + w.urgent.activeCount }

func (call *call) getSlots() *slots {
	if call.request.IsUrgent {
		return &call.route.window.urgent
	}
	return &call.route.window.ordinary
}

// enqueueCall starts call, or queues it if its group's window is full.
func (c *Client) enqueueCall(call *call, now time.Time) {
	if w := call.getSlots(); w.activeCount < c.config.MaxInFlightPerGroup {
		c.activateCall(call, now)
	} else {
		w.queued = append(w.queued, call)
	}
}

func (c *Client) activateCall(call *call, now time.Time) {
	call.isActive = true
	call.getSlots().activeCount++
	call.route.addRetryCredit()
	if call.opcode == opcodeProposeOnce {
		c.sequenceCall(call, now)
		return
	}
	c.dispatchCall(call, call.excluded, now)
	c.scheduleHedgedRequest(call, now)
}

// releaseSlot gives the slot of a call that is done to the oldest queued call that may still start.
func (c *Client) releaseSlot(w *slots) {
	w.activeCount--
	for len(w.queued) > 0 && w.activeCount < c.config.MaxInFlightPerGroup {
		next, now := w.queued[0], time.Now()
		w.queued[0], w.queued = nil, w.queued[1:]
		switch {
		case c.ctx.Err() != nil:
			c.failCall(next, ErrClientClosed)
		case now.Sub(next.startedAt) >= c.config.RetryTimeout:
			c.expireCall(next)
		case !next.isDone:
			if update := next.request.UpdateData; update != nil {
				next.request.Data = update(next.request)
				c.copyObservedData(next)
			}
			c.activateCall(next, now)
		}
	}
	if len(w.queued) == 0 {
		w.queued = nil
	}
}

// sendDuplicate sends call to target too, if its group's budget allows that. A duplicate helps only if the group
// commits through other hosts. If it has no leader or a slow one, every replica forwards its copy to the same queue.
// So a few trials go first, and the other calls follow, once each, when a trial has succeeded.
func (c *Client) sendDuplicate(call *call, target *endpoint, now time.Time) (isSent bool) {
	w, interval := &call.route.window, c.getMonitorInterval()
	if call.outstandingCount > 1 || now.Sub(w.duplicateSucceededAt) > stalledCheckLimit*interval {
		if now.Sub(w.trialsStartedAt) > interval/2 {
			w.trialsStartedAt, w.trialCount = now, 0
		}
		if w.trialCount == trialDuplicatesPerCheck {
			return false
		}
		w.trialCount++
	}
	if isSent = c.reserveRetry(call.route, now); isSent {
		c.sendAttempt(call, target, now)
	}
	return isSent
}
