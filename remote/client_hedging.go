package remote

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
)

// A request that takes much longer than usual is also sent to another replica. A host that loses to such a second copy
// is slow, and is avoided until it answers probes promptly. See journal/suspicion.md.
const (
	// A request is overdue after hedgeDelayFactor times the median latency, and at least minHedgeDelay.
	hedgeDelayFactor = 4
	minHedgeDelay    = 10 * time.Millisecond
	// The budget grows by one copy for every repliesPerCopy successful replies, up to maxCopyBurst copies.
	repliesPerCopy, maxCopyBurst = 20, 4096
	// maxCopyBytes excludes the commands that are slow because of their size.
	maxCopyBytes = 4 << 10
	// requiredProbeCount is the number of consecutive prompt probes after which a host is no longer slow.
	requiredProbeCount = 8
)

// hedgedRequests holds the state of a client's second copies.
type hedgedRequests struct {
	// candidates holds first attempts in the order in which they were sent. timer runs while there are any.
	candidates    fifo.Queue[pendingAttempt]
	timer         *time.Timer
	medianLatency time.Duration
	credit        int // in replies
}

func (s *hedgedRequests) getHedgeDelay() time.Duration {
	return max(minHedgeDelay, hedgeDelayFactor*s.medianLatency)
}

// recordSuccess adds to the budget, and moves the estimate of the median one step towards latency.
func (s *hedgedRequests) recordSuccess(latency time.Duration) {
	s.credit = min(s.credit+1, repliesPerCopy*maxCopyBurst)
	if s.medianLatency == 0 {
		s.medianLatency = latency
	}
	step := s.medianLatency/256 + time.Microsecond
	s.medianLatency = max(min(latency, s.medianLatency+step), s.medianLatency-step, 1)
}

// dropCandidates is for a client whose calls are all done.
func (s *hedgedRequests) dropCandidates() {
	s.candidates.Drop(s.candidates.GetLength())
	s.candidates.Shrink()
	s.timer.Stop()
}

// allowsHedging reports whether a duplicate of r is cheap, and harmless after r is done.
func (r *Request) allowsHedging() bool {
	return len(r.Data) <= maxCopyBytes && r.Operation != OperationWatch && r.isDuplicateHarmless()
}

func (r *Request) isDuplicateHarmless() bool {
	return r.Operation != OperationProposeIdempotent || r.AllowSecondCopy
}

// scheduleHedgedRequest follows the dispatch of a new call.
func (c *Client) scheduleHedgedRequest(call *call, now time.Time) {
	if call.attemptCount != 1 || !call.request.allowsHedging() {
		return
	}
	s := &c.hedgedRequests
	s.candidates.Push(pendingAttempt{call: call, number: 1, sentAt: now})
	if s.candidates.GetLength() == 1 {
		s.timer.Reset(s.getHedgeDelay())
	}
}

// sendHedgedRequests sends the copies that are due, as far as the budget allows.
func (c *Client) sendHedgedRequests() {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	s, now := &c.hedgedRequests, time.Now()
	for count := 0; s.candidates.GetLength() > 0; count++ {
		first := s.candidates.GetItems()[0]
		call := first.call
		remaining := s.getHedgeDelay() - now.Sub(first.sentAt)
		isWaiting := !call.isDone && call.attemptCount == 1 && call.outstandingCount == 1
		if count == maxCallsPerLock {
			s.timer.Reset(0)
			return
		}
		if isWaiting && remaining > 0 {
			s.timer.Reset(remaining)
			return
		}
		s.candidates.Drop(1)
		if c.chooseNextAction(&review{now: now}, first) != actionHedge {
			continue
		}
		if target := c.findHealthyEndpoint(call, call.firstTarget); target != nil {
			s.credit -= repliesPerCopy
			c.sendAttempt(call, target, now)
		}
	}
}

// recordLatency judges the hosts by an attempt that has just succeeded. It precedes the end of the call.
func (c *Client) recordLatency(attempt pendingAttempt, now time.Time) {
	call := attempt.call
	latency := now.Sub(attempt.sentAt)
	// A copy that is itself overdue shows that the group was slow, whichever host answers first.
	if latency < c.hedgedRequests.getHedgeDelay() && !call.isDone && attempt.number == 2 && call.outstandingCount == 1 {
		call.firstTarget.markSlow(now)
	}
	c.hedgedRequests.recordSuccess(latency)
}

func (e *endpoint) recordProbe(isWithinHedgeDelay bool, now time.Time) {
	if isWithinHedgeDelay {
		e.remainingProbeCount = max(e.remainingProbeCount-1, 0)
	} else if e.isSlow() {
		e.markSlow(now)
	}
}

func (e *endpoint) isSlow() bool { return e.remainingProbeCount > 0 }

func (e *endpoint) markSlow(now time.Time) {
	e.remainingProbeCount = requiredProbeCount
	e.slowAt = now
}
