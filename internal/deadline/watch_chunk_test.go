package deadline

import (
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// orderListener counts down remaining, and fails the test if its call ends before the first of the batch.
type orderListener struct {
	t         *testing.T
	first     *request.Request
	remaining *sync.WaitGroup
}

func (l *orderListener) HandleDone() {
	if !l.first.IsDone() {
		l.t.Error("a later call of a batch ended before the first")
	}
	l.remaining.Done()
}

// WatchCall releases its lock to allocate chunks, so other callers and checks change freeCount meanwhile. Each call is
// overdue at once. Its batch has been attempted, so the end of the first call does not end the others.
func TestConcurrentBatchesEndCompletelyAndInOrder(t *testing.T) {
	w := Watchdog{electionTimeout: 100 * time.Microsecond, getTime: func() time.Duration { return time.Hour }}
	var remaining sync.WaitGroup
	for range 8 {
		remaining.Go(func() {
			for size := 1; size <= 3*slotsPerChunk; size++ {
				batch := make([]*request.Request, size)
				remaining.Add(size)
				for i := range batch {
					batch[i] = &request.Request{}
					batch[i].SetListener(&orderListener{t: t, first: batch[0], remaining: &remaining})
				}
				batch[0].Batch = &batch
				batch[0].BeginAttempt(0)
				w.WatchCall(batch[0])
			}
		})
	}
	allEnded := make(chan struct{})
	go func() {
		remaining.Wait()
		close(allEnded)
	}()
	select {
	case <-allEnded:
	case <-time.After(time.Minute):
		t.Fatal("a call has not ended after a minute")
	}
}

// A caller can be descheduled between its reading of the clock and WatchCall.
func TestOverdueCallEndsBehindARecentOne(t *testing.T) {
	var chunk watchChunk
	recent, overdue := &request.Request{StartedAt: time.Hour}, &request.Request{StartedAt: time.Second}
	chunk.addCall(0, recent)
	chunk.addCall(1, overdue)
	if hasCalls := chunk.expireCalls(time.Minute); !hasCalls || recent.IsDone() || !overdue.IsDone() {
		t.Errorf("hasCalls is %t, the recent call has ended: %t, and the overdue one: %t; expected true, false and true",
			hasCalls, recent.IsDone(), overdue.IsDone())
	}
}
