package watch

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Config configures a Hub.
type Config struct {
	Budget *Budget
	Source Source
	// ReadBarrier returns an applied index that covers every entry that had committed before the call.
	ReadBarrier func() (index uint64, err error)
	// GetStatus returns the replica's lineage, or zero if that is not known yet, and the reason why it serves no watch, or nil.
	GetStatus func() (lineage uint64, err error)
}

// Hub holds the events and the watchers of one run of a replica.
//
// The apply worker brackets each change of the state: BeginChange, and then PublishEntries, SkipTo or AbortChange.
type Hub struct {
	Emitter Emitter
	config  Config
	// getStatus is Config.GetStatus until Close. servedLineage is lineage while err is nil, and otherwise zero.
	getStatus     atomic.Pointer[func() (uint64, error)]
	servedLineage atomic.Uint64

	// stateLock keeps listings and changes apart. A channel is fair, so Apply waits for one listing at most.
	stateLock chan struct{}
	// isStateValid says that the state is that of history.position. stateLock guards it.
	isStateValid bool
	listers      sync.WaitGroup
	states       stateTable

	mutex          sync.Mutex
	lineage        uint64
	err            error // of GetStatus
	isClosed       bool
	history        history
	unchargedBytes int
	// Each open watcher is in one of unlisted, resuming and live, or in the lister's current batch.
	unlisted, resuming map[*Watcher]struct{}
	live               watcherIndex
	isListing          bool
	// resumeIndex is at most the least index of a cursor in resuming.
	resumeIndex  uint64
	openListings map[*listing]struct{}
	// notified holds the watchers for unlockAndNotify.
	notified []*Watcher
}

// NewHub returns the hub of a state machine that has no entry yet.
func NewHub(config Config) *Hub {
	h := &Hub{
		config: config, stateLock: make(chan struct{}, 1), unlisted: map[*Watcher]struct{}{},
		resuming: map[*Watcher]struct{}{}, openListings: map[*listing]struct{}{}, states: stateTable{budget: config.Budget},
	}
	h.getStatus.Store(new(config.GetStatus))
	return h
}

// BeginChange precedes each call of Apply, ApplyBatch or Restore.
func (h *Hub) BeginChange() {
	h.stateLock <- struct{}{}
	h.Emitter.isOpen = true
}

func (h *Hub) endChange(isStateValid bool) {
	h.Emitter.close()
	h.isStateValid = isStateValid
	<-h.stateLock
}

// AbortChange follows a change that has failed, and drops its events.
func (h *Hub) AbortChange() { h.endChange(false) }

// PublishEntries makes the events of count applied entries visible. getPosition returns that of each entry, in order.
func (h *Hub) PublishEntries(count int, getPosition func(int) wire.Position) {
	h.Emitter.numberEvents()
	h.mutex.Lock()
	previousTerm, last := h.history.position.Term, getPosition(count-1)
	for i := range h.Emitter.events {
		h.addEvent(&h.Emitter.events[i])
	}
	if last.Term != previousTerm {
		for i := range count {
			h.history.advanceTo(getPosition(i))
		}
	}
	h.history.position = last
	if len(h.resuming) > 0 && (last.Index >= h.resumeIndex || last.Term != previousTerm) {
		h.resumeWatchers()
	}
	var added segment
	if h.unchargedBytes >= segmentBytes {
		added, h.unchargedBytes = segment{hub: h, endSequence: h.history.endSequence, size: h.unchargedBytes}, 0
	}
	if eventCount := len(h.Emitter.events); eventCount > 0 {
		h.config.Budget.eventCount.Add(uint64(eventCount))
	}
	h.endChange(true)
	h.unlockAndNotify()
	if added.hub != nil {
		h.config.Budget.addSegment(added)
	}
}

func (h *Hub) addEvent(event *Event) {
	sequence := h.history.endSequence
	h.history.addEvent(event)
	h.unchargedBytes += event.getSize()
	h.live.visitWatchers(event.Key, func(w *Watcher) { w.addPending(sequence, sequence+1) })
}

// SkipTo follows a change that has reached position without the events before it: a restore, or an entry that a database
// already had. isStateAtPosition is false if that database has later entries too.
func (h *Hub) SkipTo(position wire.Position, isStateAtPosition bool) {
	h.mutex.Lock()
	h.dropHistory(position)
	h.endChange(isStateAtPosition)
	h.unlockAndNotify()
}

// dropHistory keeps only the watchers that have missed nothing up to position, or are ahead of it.
func (h *Hub) dropHistory(position wire.Position) {
	for _, w := range h.live.listWatchers() {
		h.live.removeWatcher(w)
		w.cursor, w.phase = w.getPosition(), phaseResuming
		w.firstPending, w.endPending = 0, 0
		h.resuming[w] = struct{}{}
	}
	h.history.skipTo(position)
	h.unchargedBytes = 0
	h.resumeWatchers()
}

func (h *Hub) evictEvents(endSequence uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.history.dropEvents(endSequence)
}

// findFirstUnreadSequence returns that of the oldest retained event that a watcher may have to read, or the end of the history.
func (h *Hub) findFirstUnreadSequence() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first := h.history.endSequence
	for _, w := range h.live.listWatchers() {
		if w.firstPending != w.endPending && w.firstPending >= h.history.firstSequence {
			first = min(first, w.firstPending)
		}
	}
	return first
}

func (h *Hub) resumeWatchers() {
	h.resumeIndex = math.MaxUint64
	for w := range h.resuming {
		h.resumeWatcher(w)
	}
}

// resumeWatcher makes w, which is in h.resuming, live or ends it, unless the replica is behind its cursor.
func (h *Hub) resumeWatcher(w *Watcher) {
	isReached, err := h.history.checkCursor(w.cursor)
	if h.lineage == 0 {
		isReached, err = false, nil
	} else if w.cursor.Lineage != h.lineage {
		err = fmt.Errorf("%w: the cursor is from before a restore or a recovery, or from another group", feed.ErrUnknownPosition)
	}
	switch {
	case err != nil:
		h.endWatcher(w, err)
	case isReached:
		delete(h.resuming, w)
		h.addLiveWatcher(w)
		if first, end := h.history.findSequenceAfter(w.cursor), h.history.endSequence; first < end {
			w.addPending(first, end)
		}
	default:
		h.resumeIndex = min(h.resumeIndex, w.cursor.Index)
	}
}

func (h *Hub) addLiveWatcher(w *Watcher) {
	w.phase = phaseLive
	h.live.addWatcher(w)
}

// endWatcher makes err the result of w's next read.
func (h *Hub) endWatcher(w *Watcher, err error) {
	switch w.phase {
	case phaseEnded:
		return
	case phaseLive:
		h.live.removeWatcher(w)
	case phaseResuming:
		delete(h.resuming, w)
	case phaseUnlisted:
		delete(h.unlisted, w)
	}
	w.phase, w.err = phaseEnded, err
	h.config.Budget.watcherCount.Add(-1)
	w.scheduleNotification()
}

// RefreshStatus follows each change of what Config.GetStatus returns. Its caller is the event loop, so it runs no notify itself, and
// takes no lock while the replica keeps serving.
func (h *Hub) RefreshStatus() {
	if lineage, err := (*h.getStatus.Load())(); err == nil && lineage != 0 && lineage == h.servedLineage.Load() {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.refreshStatus(); len(h.notified) > 0 {
		go h.notifyWatchers(h.notified)
		h.notified = nil
	}
}

func (h *Hub) refreshStatus() {
	lineage, err := (*h.getStatus.Load())()
	if h.isClosed {
		err = request.ErrClosed
	}
	previousLineage, previousErr := h.lineage, h.err
	h.lineage, h.err = lineage, err
	if err != nil {
		h.servedLineage.Store(0)
	} else {
		h.servedLineage.Store(lineage)
	}
	switch {
	case err != nil && previousErr == nil: // the events of a replica that has diverged must not outlast its rebuild
		watchers := slices.AppendSeq(slices.AppendSeq(h.live.listWatchers(), maps.Keys(h.resuming)), maps.Keys(h.unlisted))
		for _, w := range watchers {
			h.endWatcher(w, err)
		}
		h.dropHistory(h.history.position)
	case lineage == previousLineage:
	case previousLineage == 0:
		h.resumeWatchers()
	default:
		for _, w := range h.live.listWatchers() {
			h.endWatcher(w, fmt.Errorf("%w: the group was restored or recovered", feed.ErrUnknownPosition))
		}
		h.dropHistory(h.history.position)
	}
}

// Close follows the replica's stop and its last change. It returns once no call of the Source is left.
func (h *Hub) Close() {
	h.mutex.Lock()
	h.isClosed = true
	h.refreshStatus()
	h.unlockAndNotify()
	h.listers.Wait()
	h.mutex.Lock()
	listings := slices.Collect(maps.Keys(h.openListings))
	h.mutex.Unlock()
	for _, open := range listings {
		open.close(request.ErrClosed)
	}
	// The budget refers to h until its events are evicted, and these functions refer to the replica and its state machine.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lineage := h.lineage
	h.config.Source, h.config.ReadBarrier, h.config.GetStatus = Source{}, nil, nil
	h.getStatus.Store(new(func() (uint64, error) { return lineage, request.ErrClosed }))
}

// unlockAndNotify releases h.mutex, and then notifies the watchers that have become readable.
func (h *Hub) unlockAndNotify() {
	watchers := h.notified
	h.notified = nil
	h.mutex.Unlock()
	h.notifyWatchers(watchers)
}

// notifyWatchers ends a watcher whose notify panics.
func (h *Hub) notifyWatchers(watchers []*Watcher) {
	for _, w := range watchers {
		guard.Run(func() error {
			w.notify()
			return nil
		}, func(err error) {
			if err != nil {
				h.mutex.Lock()
				defer h.mutex.Unlock()
				w.isNotified = true
				h.endWatcher(w, fmt.Errorf("notify: %w", err))
			}
		})
	}
}
