package watch

import (
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// maxScannedEvents bounds the time for which one read holds the hub's mutex, which the apply worker needs.
const maxScannedEvents = 4096

type phase uint8

const (
	phaseUnlisted phase = iota // waits for the state
	phaseResuming              // waits until the replica reaches its cursor
	phaseLive
	phaseEnded
)

// loadStep names the call of the Source that a Watcher waits for. Its listing has nothing to read meanwhile.
type loadStep uint8

const (
	loadNone loadStep = iota
	loadOpening
	loadChunk
)

// Watcher is one watch on one replica. It has no goroutine and no queue: it reads the hub's history. It never starts over,
// but ends with feed.ErrCompacted or feed.ErrUnknownPosition. Calls of ReadEvents and GetCursor must not overlap.
type Watcher struct {
	hub    *Hub
	keys   Keys
	notify func()

	// The hub's mutex guards the other fields.
	phase      phase
	isNotified bool
	err        error
	slot       int // in watcherIndex
	// listing is the unread state, which precedes cursor.
	listing *listing
	load    loadStep
	// All matching events up to cursor have been read, and the later ones are from firstPending to before endPending.
	cursor                   Cursor
	firstPending, endPending uint64
}

// OpenWatcher returns a watcher of the events after cursor, or of the state and then the events if that is zero. notify is
// called once after each ReadEvents, or the open, when there is more to read. It must not block.
func (h *Hub) OpenWatcher(keys Keys, cursor Cursor, notify func()) *Watcher {
	w := &Watcher{hub: h, keys: keys, notify: notify, cursor: cursor}
	h.config.Budget.watcherCount.Add(1)
	h.mutex.Lock()
	defer h.unlockAndNotify()
	switch h.refreshStatus(); {
	case h.err != nil:
		h.endWatcher(w, h.err)
	case cursor == Cursor{}:
		h.queueListing(w)
	default:
		w.phase = phaseResuming
		h.resuming[w] = struct{}{}
		h.resumeWatcher(w)
	}
	return w
}

func (w *Watcher) addPending(first, end uint64) {
	if w.firstPending == w.endPending {
		w.firstPending = first
	}
	w.endPending = end
	w.scheduleNotification()
}

func (w *Watcher) scheduleNotification() {
	if !w.isNotified {
		w.isNotified = true
		w.hub.notified = append(w.hub.notified, w)
	}
}

// getPosition returns the latest cursor of a live watcher up to which it has no pending event.
func (w *Watcher) getPosition() Cursor {
	if w.firstPending == w.endPending {
		return newEndCursor(w.cursor.Lineage, w.hub.history.position)
	}
	return w.cursor
}

// GetCursor returns the latest cursor that fits the events that have been read, or zero before KindSynced.
func (w *Watcher) GetCursor() Cursor {
	w.hub.mutex.Lock()
	defer w.hub.mutex.Unlock()
	switch {
	case w.listing != nil:
		return Cursor{}
	case w.phase == phaseLive:
		return w.getPosition()
	}
	return w.cursor
}

// HasUnreadState reports whether the state is being opened, or has a part that is ready. It is false during the wait for an Iterator,
// which does not delay Apply, and may be blocked by what has stopped the replica.
func (w *Watcher) HasUnreadState() bool {
	w.hub.mutex.Lock()
	defer w.hub.mutex.Unlock()
	return w.listing != nil && w.phase != phaseEnded && w.load != loadChunk
}

// ReadEvents passes the next events to add, until their size has reached maxBytes. add must only store them. It does not wait for
// the Source.
func (w *Watcher) ReadEvents(maxBytes int, add func(*Event)) error {
	h := w.hub
	h.mutex.Lock()
	defer h.unlockAndNotify()
	switch {
	case w.phase != phaseLive || w.load != loadNone:
	case w.listing != nil:
		w.readState(maxBytes, add)
	default:
		w.readChanges(maxBytes, add)
	}
	if w.phase != phaseEnded {
		if w.isNotified = false; w.load == loadNone && (w.listing != nil || w.firstPending != w.endPending) {
			w.scheduleNotification()
		}
	}
	return w.err
}

// readState releases the hub's mutex meanwhile.
func (w *Watcher) readState(maxBytes int, add func(*Event)) {
	state := w.listing
	w.hub.mutex.Unlock()
	isComplete, needsChunk, err := state.readEvents(maxBytes, add)
	w.hub.mutex.Lock()
	switch {
	case err != nil:
		w.hub.endWatcher(w, err)
	case w.phase == phaseEnded: // the caller drops the events that come with an error
	case isComplete:
		w.listing = nil
	case needsChunk:
		w.hub.startLoad(w)
	}
}

func (w *Watcher) readChanges(maxBytes int, add func(*Event)) {
	history := &w.hub.history
	if w.firstPending != w.endPending && w.firstPending < history.firstSequence {
		w.hub.config.Budget.overrunCount.Add(1)
		w.hub.endWatcher(w, history.newCompactedError())
		return
	}
	var delivered Event
	for end := min(w.endPending, w.firstPending+maxScannedEvents); w.firstPending < end; w.firstPending++ {
		event, lineage := history.getEvent(w.firstPending), w.cursor.Lineage
		isMatch := w.keys.Contains(event.Key)
		if isMatch && maxBytes <= 0 { // only here, because the eviction of the event at firstPending ends the watcher
			return
		}
		w.cursor = event.Cursor
		w.cursor.Lineage = lineage
		if isMatch {
			delivered = Event{Kind: KindChange, Key: event.Key, Data: event.Data, Cursor: w.cursor}
			add(&delivered)
			maxBytes -= event.getSize()
		}
	}
}

// Close ends the watcher, and releases its state. It may be called at any time, and more than once.
func (w *Watcher) Close() {
	w.hub.mutex.Lock()
	w.isNotified = true
	w.hub.endWatcher(w, request.ErrClosed)
	state := w.listing
	w.hub.mutex.Unlock()
	if state != nil {
		state.close(request.ErrClosed)
	}
}
