package deadline

import (
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// Watchdog enforces the calls' deadline outside the loop. The loop ends calls only in housekeeping, and only those
// that it has taken from the inbox; on a host that gets a tenth of a core, one step can outlast an election timeout.
// See journal/fleet-starvation.md.
//
// A check's own work allocates nothing, and chunks are allocated outside the mutex: a goroutine that allocates during a
// garbage collection can be parked for tens of milliseconds. See journal/deadline-allocation.md.
type Watchdog struct {
	electionTimeout time.Duration
	getTime         func() time.Duration

	mutex sync.Mutex
	// chunks holds the calls since the last check. freeCount is the number of unused slots in the last chunk.
	chunks    chunkList
	freeCount int
	// emptied holds the chunks in which the last check found no call, for reuse.
	emptied chunkList
	// timer is nil unless a check is scheduled or running, so an idle host has no additional wake-up.
	timer *time.Timer

	// watched holds the chunks that had a call in progress at the last check. It belongs to the running check, and
	// so does delays.
	watched chunkList
	delays  checkDelays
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

// NewWatchdog returns a watchdog that reads the monotonic time from getTime.
func NewWatchdog(electionTimeout time.Duration, getTime func() time.Duration) *Watchdog {
	return &Watchdog{electionTimeout: electionTimeout, getTime: getTime}
}

// WatchCall adds call, with the rest of its batch.
func (w *Watchdog) WatchCall(call *request.Request) {
	if !call.HasDeadline() {
		return
	}
	batch := call.ListBatch()
	var spare chunkList
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for spareCount := 0; w.freeCount+spareCount < len(batch); spareCount += slotsPerChunk {
		if w.emptied.first != nil {
			spare.pushChunk(w.emptied.popChunk())
			continue
		}
		w.mutex.Unlock()
		spare.pushChunk(new(watchChunk))
		w.mutex.Lock()
	}
	for _, member := range batch {
		if w.freeCount == 0 {
			w.chunks.pushChunk(spare.popChunk())
			w.freeCount = slotsPerChunk
		}
		w.chunks.last.addCall(slotsPerChunk-w.freeCount, member)
		w.freeCount--
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(GetCheckInterval(w.electionTimeout), w.checkCalls)
	}
}

// checkCalls ends the overdue calls, and schedules the next check if any call is in progress.
func (w *Watchdog) checkCalls() {
	w.mutex.Lock()
	chunks := w.chunks
	w.chunks, w.freeCount = chunkList{}, 0
	w.mutex.Unlock()

	expiredBefore := w.getTime() - GetTimeout(w.electionTimeout, w.delays.repeated)
	var remaining, emptied chunkList
	remaining.expireAndTake(&w.watched, &emptied, expiredBefore)
	remaining.expireAndTake(&chunks, &emptied, expiredBefore)
	w.watched = remaining
	endedAt := w.getTime()
	if w.delays.previousCheckAt != 0 {
		w.delays.addDelay(endedAt - w.delays.previousCheckAt - GetCheckInterval(w.electionTimeout))
	}
	w.delays.previousCheckAt = endedAt

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watched.first == nil && w.chunks.first == nil {
		w.timer = nil
		w.delays, w.emptied = checkDelays{}, chunkList{}
	} else {
		w.emptied = emptied
		w.timer.Reset(GetCheckInterval(w.electionTimeout))
	}
}
