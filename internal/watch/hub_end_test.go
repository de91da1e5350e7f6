package watch

import (
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestWatcherIsNotifiedOfAFailedListing(t *testing.T) {
	for name, source := range map[string]Source{
		"ListState":    {ListState: func(Keys, func(string, []byte)) error { return io.ErrUnexpectedEOF }},
		"OpenIterator": {OpenIterator: func(Keys) (Iterator, error) { return nil, io.ErrUnexpectedEOF }},
	} {
		runHubTest(t, 1<<20, source, func(h *testHub) {
			h.applyEntry(1, 1)
			var notificationCount atomic.Int64
			w := h.OpenWatcher(allKeys, Cursor{}, func() { notificationCount.Add(1) })
			if synctest.Wait(); notificationCount.Load() != 1 {
				t.Errorf("the watcher has had %d notifications after the failure of %s, expected 1", notificationCount.Load(), name)
			}
			h.expectEvents(w, "", ErrSource)
		})
	}
}

func TestBudgetKeepsNoStateMachineOfAClosedHub(t *testing.T) {
	budget := NewBudget(1 << 20)
	machine := func() weak.Pointer[[1024]byte] {
		state := new([1024]byte)
		h := &testHub{t: t, Hub: NewHub(Config{
			Budget: budget, Source: Source{ListState: func(Keys, func(string, []byte)) error { state[0]++; return nil }},
			ReadBarrier: func() (uint64, error) { return uint64(state[0]), nil },
			GetStatus:   func() (uint64, error) { return testLineage + uint64(state[0]), nil },
		})}
		for index := range uint64(1000) {
			h.applyEntry(index+1, 1, "key")
		}
		h.Close()
		return weak.Make(state)
	}()
	if runtime.GC(); machine.Value() != nil || budget.segments.GetLength() == 0 {
		t.Errorf("the state machine is reachable: %t, from %d segments; expected false, and some", machine.Value() != nil, budget.segments.GetLength())
	}
}

func TestPanicInNotifyEndsOnlyItsWatcher(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		faulty := h.OpenWatcher(allKeys, Cursor{testLineage, 1, 1, endOrdinal}, func() { panic("index out of range") })
		other := h.openAt(allKeys, 1, 1, endOrdinal)
		h.applyEntry(2, 1, "a")
		h.expectEvents(faulty, "", guard.ErrPanic)
		h.expectEvents(other, "a", nil)
	})
}

func TestRefreshStatusWaitsForNoReaderAndNoNotify(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		notifications := make(chan struct{})
		w := h.OpenWatcher(allKeys, Cursor{testLineage, 1, 1, endOrdinal}, func() { notifications <- struct{}{} })
		h.mutex.Lock()
		h.RefreshStatus()
		h.statusErr = request.ErrHalted
		h.mutex.Unlock()
		h.RefreshStatus()
		<-notifications
		h.expectEvents(w, "", request.ErrHalted)
	})
}
