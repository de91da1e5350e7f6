package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// watchdog enforces the calls' deadline outside the loop. The loop ends calls only in housekeeping, and only those
// that it has taken from the inbox; on a host that gets a tenth of a core, one step can outlast an election timeout.
// See journal/fleet-starvation.md.
type watchdog struct {
	electionTimeout time.Duration
	getTime         func() time.Duration
	// loopRanAt is the time at which the loop last took its input.
	loopRanAt atomic.Int64
	// ledger, if set, is limited to minCongestedBytes while the loop is too late to do that itself.
	ledger            *request.Ledger
	minCongestedBytes int64

	mutex sync.Mutex
	// chunks holds the calls since the last check. usedCount is the number of used slots in the last chunk.
	chunks    []*watchChunk
	usedCount int
	// timer is nil unless a check is scheduled or running, so an idle host has no additional wake-up.
	timer *time.Timer

	// watched holds the chunks that had a call in progress at the last check. It belongs to the running check, and
	// so do wasLoopLate and delays.
	watched     []*watchChunk
	wasLoopLate bool
	delays      checkDelays
}

// checkDelays records how much longer than its interval the watchdog takes from the end of one check to the end of
// the next. These periods do not overlap, so a pause of the process counts once.
type checkDelays struct {
	previousCheckAt time.Duration
	// repeated is the second highest delay, because the highest may be a pause of the process. Both decay.
	highest, repeated time.Duration
}

func (d *checkDelays) addDelay(delay time.Duration) {
	d.repeated = max(d.repeated*63/64, min(delay, d.highest))
	d.highest = max(d.highest*63/64, delay)
}

// getCallTimeout leaves four times the watchdog's recent delay until the bound of two election timeouts, and at least
// three tenths of one, for a first delay.
func (w *watchdog) getCallTimeout(isLoopLate bool) time.Duration {
	safeTimeout := 2*w.electionTimeout - w.getCheckInterval() - max(4*w.delays.repeated, w.electionTimeout*3/10)
	return min(loop.GetCallTimeout(w.electionTimeout, isLoopLate), max(safeTimeout, w.electionTimeout*7/10))
}

// watchChunk holds calls in progress. A call clears its slot when it ends, so the watchdog neither keeps it in memory
// nor has to read it. A slot is used once.
type watchChunk [64]atomic.Pointer[request.Request]

func (w *watchdog) getCheckInterval() time.Duration { return w.electionTimeout / 10 }

// watchCall adds call, with the rest of its batch.
func (w *watchdog) watchCall(call *request.Request) {
	if !call.HasDeadline() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, member := range call.ListBatch() {
		if len(w.chunks) == 0 || w.usedCount == len(watchChunk{}) {
			w.chunks, w.usedCount = append(w.chunks, new(watchChunk)), 0
		}
		member.PublishUntilDone(&w.chunks[len(w.chunks)-1][w.usedCount])
		w.usedCount++
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(w.getCheckInterval(), w.checkCalls)
	}
}

// checkCalls ends the overdue calls, and schedules the next check if any call is in progress.
func (w *watchdog) checkCalls() {
	w.mutex.Lock()
	chunks := w.chunks
	w.chunks = nil
	w.mutex.Unlock()

	now := w.getTime()
	isLoopLate := now-time.Duration(w.loopRanAt.Load()) > 2*w.getCheckInterval()
	// A pause of the process makes the loop late at one check only.
	if isLoopLate && w.wasLoopLate && w.ledger != nil {
		w.ledger.CongestedLimitBytes.CompareAndSwap(0, w.minCongestedBytes)
	}
	w.wasLoopLate = isLoopLate
	expiredBefore := now - w.getCallTimeout(isLoopLate)
	w.watched = slices.DeleteFunc(append(w.watched, chunks...), func(chunk *watchChunk) bool {
		return !chunk.expireCalls(expiredBefore)
	})
	endedAt := w.getTime()
	if w.delays.previousCheckAt != 0 {
		w.delays.addDelay(endedAt - w.delays.previousCheckAt - w.getCheckInterval())
	}
	w.delays.previousCheckAt = endedAt

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.watched) == 0 && len(w.chunks) == 0 {
		w.timer, w.watched, w.wasLoopLate, w.delays = nil, nil, false, checkDelays{}
	} else {
		w.timer.Reset(w.getCheckInterval())
	}
}

// expireCalls ends the calls that started at or before expiredBefore, and reports whether any other is in progress.
func (c *watchChunk) expireCalls(expiredBefore time.Duration) (hasCalls bool) {
	for i := range c {
		switch call := c[i].Load(); {
		case call == nil:
		case call.StartedAt <= expiredBefore:
			call.Abort(request.ErrTimeout)
		default:
			hasCalls = true
		}
	}
	return hasCalls
}
