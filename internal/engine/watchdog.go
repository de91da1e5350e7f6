package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// watchdog enforces the calls' deadline outside the loop. The loop ends calls only between steps, and only those that
// it has taken from the inbox; on a host that gets a tenth of a core, one step can outlast an election timeout. See
// journal/fleet-starvation.md.
type watchdog struct {
	electionTimeout time.Duration
	getTime         func() time.Duration
	// loopRanAt is the time at which the loop last took its input.
	loopRanAt atomic.Int64

	mutex sync.Mutex
	added []*request.Request // since the last check
	// timer is nil unless a check is scheduled or running, so an idle host has no additional wake-up.
	timer *time.Timer

	// watched holds the calls that were in progress at the last check. It and spare belong to the running check.
	watched, spare []*request.Request
}

func (w *watchdog) getCheckInterval() time.Duration { return w.electionTimeout / 10 }

// watchCall adds call, with the rest of its batch.
func (w *watchdog) watchCall(call *request.Request) {
	if !call.HasDeadline() {
		return
	}
	w.mutex.Lock()
	if call.Batch != nil {
		w.added = append(w.added, *call.Batch...)
	} else {
		w.added = append(w.added, call)
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(w.getCheckInterval(), w.checkCalls)
	}
	w.mutex.Unlock()
}

// checkCalls ends the overdue calls, and schedules the next check if any call is in progress.
func (w *watchdog) checkCalls() {
	w.mutex.Lock()
	added := w.added
	w.added = w.spare
	w.mutex.Unlock()

	now := w.getTime()
	isLoopLate := now-time.Duration(w.loopRanAt.Load()) > 2*w.getCheckInterval()
	expiredBefore := now - loop.GetCallTimeout(w.electionTimeout, isLoopLate)
	endIfOverdue := func(call *request.Request) bool {
		if call.StartedAt <= expiredBefore {
			call.Abort(request.ErrTimeout)
		}
		return call.IsDone()
	}
	w.watched = slices.DeleteFunc(w.watched, endIfOverdue)
	w.watched = append(w.watched, slices.DeleteFunc(added, endIfOverdue)...)
	w.spare = loop.Reuse(added)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.watched) == 0 && len(w.added) == 0 {
		w.timer, w.added, w.watched, w.spare = nil, nil, nil, nil
	} else {
		w.timer.Reset(w.getCheckInterval())
	}
}
