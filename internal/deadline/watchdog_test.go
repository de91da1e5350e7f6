package deadline

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestRepeatedDelaysOfTheWatchdogShortenTheCallTimeout(t *testing.T) {
	const millisecond = time.Millisecond
	longDelays := []time.Duration{time.Second, time.Second}
	for name, test := range map[string]struct {
		delays          []time.Duration
		expectedTimeout time.Duration
	}{
		"short delays":    {[]time.Duration{50 * millisecond, 50 * millisecond}, 1400 * millisecond},
		"one pause":       {[]time.Duration{0, time.Minute, 0}, 1600 * millisecond},
		"repeated delays": {[]time.Duration{300 * millisecond, 0, 200 * millisecond}, 800 * millisecond},
		"long delays":     {longDelays, 700 * millisecond},
		"old delays":      {append(longDelays, make([]time.Duration, 2000)...), 1600 * millisecond},
	} {
		w := Watchdog{electionTimeout: time.Second}
		for _, delay := range test.delays {
			w.delays.addDelay(delay)
		}
		if timeout := GetTimeout(w.electionTimeout, w.delays.repeated); timeout != test.expectedTimeout {
			t.Errorf("%s: the timeout is %v, expected %v", name, timeout, test.expectedTimeout)
		}
	}
}

func TestOnePauseDuringACheckKeepsTheCallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A check reads the clock at its start and at its end. The pause precedes each of these readings in turn.
		for pauseIndex := range 8 {
			var readingCount atomic.Int64
			startedAt := time.Now().Add(-time.Hour)
			w := Watchdog{electionTimeout: time.Second, getTime: func() time.Duration {
				if readingCount.Add(1) > int64(pauseIndex) {
					return time.Since(startedAt) + time.Minute
				}
				return time.Since(startedAt)
			}}
			call := &request.Request{StartedAt: 2 * time.Hour}
			w.WatchCall(call)
			time.Sleep(1050 * time.Millisecond)
			w.mutex.Lock()
			timeout := GetTimeout(w.electionTimeout, w.delays.repeated)
			w.mutex.Unlock()
			if timeout != 1600*time.Millisecond {
				t.Errorf("after a pause before clock reading %d the timeout is %v, expected 1.6s", pauseIndex, timeout)
			}
			call.Abort(request.ErrTimeout)
			time.Sleep(time.Second)
			w.mutex.Lock()
			if w.timer != nil {
				t.Error("a check is scheduled although no call is in progress")
			}
			w.mutex.Unlock()
		}
	})
}

func TestCheckThatEndsCallsDoesNotAllocate(t *testing.T) {
	const runCount, callsPerRun = 20, 3 * slotsPerChunk
	w := Watchdog{electionTimeout: time.Hour, getTime: func() time.Duration { return 10 * time.Hour }}
	unexpired := &request.Request{StartedAt: 10 * time.Hour}
	w.WatchCall(unexpired)
	defer w.timer.Stop()
	// Each run finds new chunks, as if its calls had been made since the previous check.
	calls, lists := make([]request.Request, (runCount+1)*callsPerRun), []chunkList{}
	w.checkCalls()
	for i := range calls {
		if w.WatchCall(&calls[i]); (i+1)%callsPerRun == 0 {
			lists, w.chunks = append(lists, w.chunks), chunkList{}
		}
	}
	allocations := testing.AllocsPerRun(runCount, func() {
		w.chunks, lists = lists[0], lists[1:]
		w.checkCalls()
	})
	if allocations != 0 {
		t.Errorf("a check allocates %v times, expected 0", allocations)
	}
	for i := range calls {
		if !calls[i].IsDone() || unexpired.IsDone() {
			t.Fatalf("call %d has ended: %t, and the recent call: %t; expected true and false",
				i, calls[i].IsDone(), unexpired.IsDone())
		}
	}
}
