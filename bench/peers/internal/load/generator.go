//go:build linux

package load

import (
	"context"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
)

const (
	// DrainTimeout is how long after the end of the load a request may still complete.
	DrainTimeout = 3 * time.Second
	// maxOutstandingCount bounds the memory of a system without admission control. Further requests are offered but not
	// submitted. It exceeds what termraft admits by default with 128-byte payloads.
	maxOutstandingCount = 4 << 20
	// latenessSampleInterval is the number of requests per sample of Report.Lateness.
	latenessSampleInterval = 16
)

// generator submits one host's requests.
type generator struct {
	tracker  *Tracker
	arrivals *arrivals
	// submitMutex serializes first attempts and retries.
	submitMutex sync.Mutex
	system      System
}

// Run generates this host's load, waits for the outstanding requests, and returns the record. The warm-up ends at the
// wall-clock time origin. Run may be called once.
func (t *Tracker) Run(system System, origin time.Time) (Report, error) {
	t.origin.Store(new(time.Now().Add(time.Until(origin))))
	g := &generator{tracker: t, arrivals: newArrivals(t.config, t.host), system: system}
	go g.runRetries()
	switch {
	case t.config.IsIdle() || len(g.arrivals.streams) == 0:
	case t.config.Window > 0:
		g.runClosedLoop()
	default:
		if err := g.runOpenLoop(); err != nil {
			return Report{}, err
		}
	}
	time.Sleep(t.config.Duration - t.GetTime())
	for t.outstandingCount.Load() > 0 && t.GetTime() < t.config.Duration+DrainTimeout {
		time.Sleep(5 * time.Millisecond)
	}
	g.submitMutex.Lock()
	defer g.submitMutex.Unlock()
	return t.finishReport(), nil
}

func (g *generator) runOpenLoop() error {
	t := g.tracker
	schedule := arrival.Schedule[time.Duration]{Origin: *t.origin.Load(), MinSleep: t.config.MinimumSleep}
	schedule.DrawRequest = func() (time.Duration, time.Duration, bool) {
		intended := g.arrivals.drawTime()
		return intended, intended, intended < t.config.Duration
	}
	count := 0
	return schedule.Run(context.Background(), func(intendedTimes []time.Duration, now time.Duration) {
		for _, intended := range intendedTimes {
			if count%latenessSampleInterval == 0 && intended >= 0 {
				now = t.GetTime()
				t.report.Lateness.RecordDuration(now - intended)
			}
			count++
			g.offerRequest(intended, now)
		}
	})
}

func (g *generator) runClosedLoop() {
	t := g.tracker
	time.Sleep(-t.config.WarmUp - t.GetTime())
	end := time.After(t.config.Duration - t.GetTime())
	for now := t.GetTime(); now < t.config.Duration; now = t.GetTime() {
		freeCount := int64(t.config.Window) - t.outstandingCount.Load()
		for range freeCount {
			g.offerRequest(now, now)
		}
		if freeCount <= 0 {
			select {
			case <-t.windowOpened:
			case <-end:
			}
		}
	}
}

// offerRequest counts one new request and, within the limits of the run, submits it.
func (g *generator) offerRequest(intended, now time.Duration) {
	t := g.tracker
	request := g.arrivals.drawRequest(intended)
	if intended >= 0 {
		t.getInterval(intended).getSeries(request).Offered++ // Only this goroutine accesses Offered.
	}
	if now < t.config.Duration+DrainTimeout && t.outstandingCount.Load() < maxOutstandingCount {
		t.admitRequest(&request)
		g.submitAttempt(request)
	}
}

func (g *generator) submitAttempt(request Request) {
	g.submitMutex.Lock()
	defer g.submitMutex.Unlock()
	if g.tracker.isStopped.Load() {
		return
	}
	if !request.IsRead {
		g.tracker.groups[request.Group].attemptCount.Add(1)
	}
	g.system.Submit(request)
}
