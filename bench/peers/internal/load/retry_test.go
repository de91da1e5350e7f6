//go:build linux

package load

import (
	"errors"
	"testing"
	"time"
)

func TestBackoffDoublesWithJitterUpToItsLimit(t *testing.T) {
	var wheel retryWheel
	requests := make([]Request, 1000)
	for failureCount := 1; failureCount <= maxDoublingCount+3; failureCount++ {
		for _, request := range requests {
			wheel.scheduleRetry(request)
		}
		requests = requests[:0]
		var delays []time.Duration
		for delay := retryTick; wheel.requestCount > 0; delay += retryTick {
			if due := wheel.advanceTick(); len(due) > 0 {
				requests, delays = append(requests, due...), append(delays, delay)
			}
		}
		bound := min(firstBackoff<<(failureCount-1), maxBackoff)
		if len(requests) != 1000 || delays[0] <= bound/2 || delays[len(delays)-1] > bound {
			t.Fatalf("failure %d: %d retries after %v, expected 1000 within (%v, %v]",
				failureCount, len(requests), delays, bound/2, bound)
		}
		if expected := int(bound / retryTick / 4); len(delays) < expected {
			t.Fatalf("failure %d: %d distinct delays, expected at least %d", failureCount, len(delays), expected)
		}
	}
}

func TestRetryBudgetAllowsOneBurstAndThenItsRate(t *testing.T) {
	budget := retryBudget{interval: time.Millisecond}
	for _, step := range []struct {
		now           time.Duration
		expectedCount int
	}{{time.Minute, 1001}, {time.Minute + 50*time.Millisecond, 50}} {
		count := 0
		for ; budget.availableAt <= step.now; count++ {
			budget.chargeRetry(step.now)
		}
		if count != step.expectedCount {
			t.Errorf("%d retries at %v, expected %d", count, step.now, step.expectedCount)
		}
	}
}

// refusingSystem refuses the first attempt of each request, and commits the second.
type refusingSystem struct {
	System
	tracker *Tracker
	payload []byte
	refusal error
}

func (s *refusingSystem) Submit(request Request) {
	if request.retryCount == 0 {
		s.tracker.Fail(request, Refused, s.refusal)
		return
	}
	s.payload = s.tracker.AppendPayload(s.payload[:0], request)
	s.tracker.GetStateMachine(int(request.Group)).ApplyAndAcknowledge(s.payload)
}

func TestRequestAndRetryDoNotAllocate(t *testing.T) {
	config := Config{
		GroupCount: 10, PayloadBytes: 128, Rate: 1000, KilledHost: NoHost, Duration: time.Second,
	}
	counters, err := CreateSharedCounters(config.GroupCount)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = counters.Close() }()
	tracker, err := NewTracker(config, 0, counters)
	if err != nil {
		t.Fatal(err)
	}
	system := &refusingSystem{tracker: tracker, refusal: errors.New("overloaded")}
	g := &generator{tracker: tracker, arrivals: newArrivals(config, 0), system: system}
	var wheel retryWheel
	var failed []Request
	const requestCount = 5000
	// AllocsPerRun first runs the function once unmeasured, which gives each slot of the wheel its capacity.
	allocationCount := testing.AllocsPerRun(1, func() {
		for range requestCount {
			g.offerRequest(0, 0)
			failed = tracker.retries.TakeAll(failed)
			wheel.scheduleRetry(failed[0])
			for wheel.requestCount > 0 {
				for _, request := range wheel.advanceTick() {
					g.submitAttempt(request)
				}
			}
		}
	})
	if completed := tracker.finishReport().Seconds[0].Writes.Completed; completed != 2*requestCount {
		t.Errorf("%d requests completed, expected %d", completed, 2*requestCount)
	}
	if allocationCount > 0 {
		t.Errorf("%v allocations for %d requests, expected 0", allocationCount, requestCount)
	}
}
