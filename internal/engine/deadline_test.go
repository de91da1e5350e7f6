package engine

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// blockingDriver blocks the loop's goroutine at each new view until release is closed.
type blockingDriver struct {
	release chan struct{}
}

func (d *blockingDriver) HandleView() { <-d.release }

// startBlockedEngine returns an engine whose loop is blocked in the driver of its only group.
func startBlockedEngine(t *testing.T) (*Engine, *task.Group, *blockingDriver) {
	t.Helper()
	e := startEngine(t, vfs.NewMemory(), slog.DiscardHandler, func() {})
	driver := &blockingDriver{release: make(chan struct{})}
	group := task.NewGroup(1, nil)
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
		batch[0].BeginAttempt(0)
		batch[0].Abort(request.ErrTimeout)

		time.Sleep(1599 * time.Millisecond)
		if queued.IsDone() || read.IsDone() || batch[1].IsDone() {
			t.Error("a call has ended before 1.6 election timeouts")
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
		close(driver.release)
		closeEngine(t, e)
	})
}
