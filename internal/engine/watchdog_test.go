package engine

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// blockingDriver blocks the loop's goroutine at each new view until release is closed.
type blockingDriver struct {
	release chan struct{}
}

func (d *blockingDriver) HandleView() { <-d.release }

// startBlockedEngine returns an engine whose loop is blocked in the driver of its only group.
func startBlockedEngine(t *testing.T) (*Engine, *loop.Group, *blockingDriver) {
	t.Helper()
	e := startEngine(t, vfs.NewMemory(), slog.DiscardHandler, func() {})
	driver := &blockingDriver{release: make(chan struct{})}
	group := loop.NewGroup(1, nil)
	group.Driver = driver
	e.PostCommand(loop.StartGroup{Group: group})
	synctest.Wait()
	return e, group, driver
}

func TestCallsEndWhileTheLoopIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, group, driver := startBlockedEngine(t)
		newCall := func(kind request.Kind) *request.Request {
			return &request.Request{Kind: kind, StartedAt: e.GetTime()}
		}
		queued, read, unbounded := newCall(request.KindPropose), newCall(request.KindRead), newCall(request.KindSnapshot)
		batch := []*request.Request{newCall(request.KindPropose), newCall(request.KindPropose)}
		batch[0].Batch = &batch
		for _, call := range []*request.Request{queued, read, unbounded, batch[0]} {
			e.Submit(loop.Submission{Group: group, Request: call})
		}
		batch[0].BeginAttempt()
		batch[0].Abort(request.ErrTimeout)

		time.Sleep(1399 * time.Millisecond)
		if queued.IsDone() || read.IsDone() || batch[1].IsDone() {
			t.Error("a call has ended before 1.4 election timeouts")
		}
		time.Sleep(2 * time.Millisecond)
		synctest.Wait()
		for call, expected := range map[*request.Request]request.Outcome{
			queued: request.NotLeader, read: request.NotLeader, batch[1]: request.Unknown,
		} {
			result := call.GetResult()
			if !call.IsDone() || result.Outcome != expected || !errors.Is(result.Err, request.ErrTimeout) {
				t.Errorf("a call of kind %d has the result %+v, expected outcome %d with ErrTimeout",
					call.Kind, *result, expected)
			}
		}
		if unbounded.IsDone() {
			t.Error("a snapshot call has ended, expected it to have no deadline")
		}
		if e.watchdog.timer != nil {
			t.Error("a check is scheduled although no call with a deadline is in progress")
		}
		close(driver.release)
		closeEngine(t, e)
	})
}

func TestWatchdogLimitsAdmissionAtTheSecondCheckThatFindsTheLoopLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, group, driver := startBlockedEngine(t)
		e.Submit(loop.Submission{Group: group, Request: &request.Request{StartedAt: e.GetTime()}})
		expectLimitAfter := func(delay time.Duration, expectedBytes int64) {
			t.Helper()
			time.Sleep(delay)
			if limit := e.config.Loop.Ledger.CongestedLimitBytes.Load(); limit != expectedBytes {
				t.Errorf("CongestedLimitBytes is %d, expected %d", limit, expectedBytes)
			}
		}
		expectLimitAfter(399*time.Millisecond, 0)
		expectLimitAfter(2*time.Millisecond, 4<<20)
		close(driver.release)
		expectLimitAfter(1200*time.Millisecond, 0)
		closeEngine(t, e)
	})
}

func TestRepeatedDelaysOfTheWatchdogShortenTheCallTimeout(t *testing.T) {
	const millisecond = time.Millisecond
	longDelays := []time.Duration{time.Second, time.Second}
	for name, test := range map[string]struct {
		delays          []time.Duration
		expectedTimeout time.Duration
	}{
		"short delays":    {[]time.Duration{50 * millisecond, 50 * millisecond}, 1600 * millisecond},
		"one pause":       {[]time.Duration{0, time.Minute, 0}, 1600 * millisecond},
		"repeated delays": {[]time.Duration{300 * millisecond, 0, 200 * millisecond}, 1100 * millisecond},
		"long delays":     {longDelays, 700 * millisecond},
		"old delays":      {append(longDelays, make([]time.Duration, 200)...), 1600 * millisecond},
	} {
		w := watchdog{electionTimeout: time.Second}
		for _, delay := range test.delays {
			w.delays.addDelay(delay)
		}
		if timeout := w.getCallTimeout(false); timeout != test.expectedTimeout {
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
			w := watchdog{electionTimeout: time.Second, getTime: func() time.Duration {
				if readingCount.Add(1) > int64(pauseIndex) {
					return time.Since(startedAt) + time.Minute
				}
				return time.Since(startedAt)
			}}
			call := &request.Request{StartedAt: 2 * time.Hour}
			w.watchCall(call)
			time.Sleep(1050 * time.Millisecond)
			w.mutex.Lock()
			timeout := w.getCallTimeout(false)
			w.mutex.Unlock()
			if timeout != 1600*time.Millisecond {
				t.Errorf("after a pause before clock reading %d the timeout is %v, expected 1.6s", pauseIndex, timeout)
			}
			call.Abort(request.ErrTimeout)
			time.Sleep(time.Second)
		}
	})
}

func TestCheckThatEndsCallsDoesNotAllocate(t *testing.T) {
	const runCount, callsPerRun = 20, 3 * slotsPerChunk
	w := watchdog{electionTimeout: time.Hour, getTime: func() time.Duration { return 10 * time.Hour }}
	unexpired := &request.Request{StartedAt: 10 * time.Hour}
	w.watchCall(unexpired)
	defer w.timer.Stop()
	// Each run finds new chunks, as if its calls had been made since the previous check.
	calls, lists := make([]request.Request, (runCount+1)*callsPerRun), []chunkList{}
	w.checkCalls()
	for i := range calls {
		if w.watchCall(&calls[i]); (i+1)%callsPerRun == 0 {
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
