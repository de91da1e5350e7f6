package engine

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestTaskThatRemovesAFileCompletesAfterAMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running := startEngine(t, vfs.NewMemory(), slog.DiscardHandler, func() {})
		defer closeEngine(t, running)
		// The test takes the place of this engine's loop and maintenance.
		e := &Engine{Storage: running.Storage, maintenance: maintenance{reportRequests: make(chan chan struct{})}}
		e.inbox.initialize()
		e.StartTask(&task.DiscardSnapshot{Group: 1, File: 1})
		synctest.Wait()
		if events := e.inbox.takeEvents(nil); len(events) > 0 {
			t.Fatalf("the events before the measurement are %v, expected none", events)
		}
		close(<-e.maintenance.reportRequests)
		synctest.Wait()
		if events := e.inbox.takeEvents(nil); len(events) != 1 {
			t.Errorf("the events after the measurement are %v, expected the completion", events)
		}
	})
}
