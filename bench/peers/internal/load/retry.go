//go:build linux

package load

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// firstBackoff doubles with each further failed attempt of a request, at most maxDoublingCount times.
	firstBackoff     = 2 * time.Millisecond
	maxDoublingCount = 8
	maxBackoff       = firstBackoff << maxDoublingCount
	// retryTick is the resolution of retryWheel.
	retryTick = time.Millisecond
	// retryBurstDuration is the time for which an unused retryBudget accumulates.
	retryBurstDuration = time.Second
)

// drawBackoff returns the delay before the next attempt of a request that has been retried retryCount times. It is
// uniformly distributed in the upper half of the exponential bound.
func drawBackoff(retryCount uint8) time.Duration {
	bound := firstBackoff << min(retryCount, maxDoublingCount)
	return bound - rand.N(bound/2)
}

// retryWheel is a timing wheel of failed requests. Its slots keep their capacity, so it stops allocating.
type retryWheel struct {
	slots [maxBackoff/retryTick + 1][]Request
	// tick is the number of calls of advanceTick.
	tick         int
	requestCount int
}

func (w *retryWheel) scheduleRetry(request Request) {
	delay := drawBackoff(request.retryCount)
	request.retryCount = min(request.retryCount+1, maxDoublingCount)
	slot := &w.slots[(w.tick+int((delay+retryTick-1)/retryTick))%len(w.slots)]
	*slot = append(*slot, request)
	w.requestCount++
}

// advanceTick removes and returns the requests of the next tick. The result is valid until the next scheduleRetry.
func (w *retryWheel) advanceTick() []Request {
	w.tick++
	slot := &w.slots[w.tick%len(w.slots)]
	due := *slot
	*slot = due[:0]
	w.requestCount -= len(due)
	return due
}

// retryBudget is a token bucket that allows one retry per interval. Backoff alone is not enough, because the rate of
// retries would still grow with the backlog.
type retryBudget struct {
	interval time.Duration
	// availableAt is the time from which the next retry is allowed.
	availableAt time.Duration
}

func (b *retryBudget) chargeRetry(now time.Duration) {
	b.availableAt = max(b.availableAt, now-retryBurstDuration) + b.interval
}

// runRetries submits each failed request again after its backoff, and never returns. In an open loop, the budget
// equals the host's rate of new requests. While it is exhausted, the wheel does not advance.
func (g *generator) runRetries() {
	var wheel retryWheel
	budget := retryBudget{availableAt: math.MinInt64}
	if g.tracker.config.Window == 0 {
		budget.interval = time.Duration(g.arrivals.meanInterval)
	}
	var failed []Request
	var tickTime time.Duration
	for {
		if wheel.requestCount == 0 {
			failed = g.tracker.retries.TakeAll(failed)
			tickTime = g.tracker.GetTime()
		} else {
			failed = g.tracker.retries.TakeQueued(failed)
		}
		for _, request := range failed {
			wheel.scheduleRetry(request)
		}
		time.Sleep(retryTick)
		for now := g.tracker.GetTime(); tickTime+retryTick <= now; tickTime += retryTick {
			if budget.availableAt > now {
				continue
			}
			for _, request := range wheel.advanceTick() {
				if !g.tracker.IsFinished(request) {
					budget.chargeRetry(now)
					g.submitAttempt(request)
				}
			}
		}
	}
}
