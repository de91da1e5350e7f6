package watch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// chunkBytes is the size of the state that is taken from an Iterator at once.
const chunkBytes = 64 << 10

// ErrSource is part of every error of a Source or its Iterator.
var ErrSource = errors.New("the state machine cannot list its state")

// Source is the state machine's part of a watch. One of the functions is set. No change of the state overlaps a call.
type Source struct {
	ListState    func(keys Keys, add func(key string, data []byte)) error
	OpenIterator func(keys Keys) (Iterator, error)
}

// Iterator has the methods of the root package's StateIterator.
type Iterator interface {
	ReadNext() (key string, data []byte, err error)
	Close() error
}

// listing is the state with which one watch begins: a KindReset, the KindStates, and a KindSynced.
type listing struct {
	hub    *Hub
	keys   Keys
	cursor Cursor

	// lock guards the other fields. It is a channel because it is held during calls of the Source, which may sleep in virtual time.
	lock        chan struct{}
	isResetRead bool
	// entries precede the rest of iterator, which is nil after its last key.
	entries  []*stateEntry
	iterator Iterator
	// readEntries are those of the last read. They stay shared and charged until the next, because their reader is still sending them.
	readEntries []*stateEntry
	// arrayBytes is what the budget counts for the array of entries.
	arrayBytes int
	err        error
}

func (h *Hub) queueListing(w *Watcher) {
	h.unlisted[w] = struct{}{}
	if !h.isListing {
		h.isListing = true
		h.listers.Go(h.runLister)
	}
}

// runLister serves all waiting watchers with one read barrier, until none is left.
func (h *Hub) runLister() {
	for {
		h.mutex.Lock()
		watchers := h.unlisted
		h.unlisted, h.isListing = map[*Watcher]struct{}{}, len(watchers) > 0
		h.mutex.Unlock()
		if len(watchers) == 0 {
			return
		}
		barrierIndex, barrierErr := h.config.ReadBarrier()
		for w := range watchers {
			err := barrierErr
			if err == nil {
				err = h.listState(w, barrierIndex)
			}
			if err != nil {
				h.finishLoad(w, err)
			}
		}
	}
}

// startLoad reads the next chunk of w's iterator on another goroutine, so that a slow one delays no other watcher. The caller holds
// h.mutex, and w has not ended.
func (h *Hub) startLoad(w *Watcher) {
	state := w.listing
	w.load = loadChunk
	h.listers.Go(func() {
		var err error
		h.config.Budget.runInSlot(func() { err = state.readChunk() })
		h.finishLoad(w, err)
	})
}

// finishLoad follows a call of the Source for w, and ends w if err is set.
func (h *Hub) finishLoad(w *Watcher, err error) {
	h.mutex.Lock()
	w.load = loadNone
	if err != nil {
		h.endWatcher(w, err)
	} else if w.phase != phaseEnded {
		w.scheduleNotification()
	}
	h.unlockAndNotify()
	if err != nil {
		w.Close()
	}
}

var errStateReplaced = fmt.Errorf("%w: the state was replaced after the read barrier", request.ErrRebuilding)

// listState leaves the call of finishLoad to its caller if it fails.
func (h *Hub) listState(w *Watcher, barrierIndex uint64) (err error) {
	state := &listing{hub: h, keys: w.keys, lock: make(chan struct{}, 1)}
	state.lock <- struct{}{} // a Close of w waits for the Source
	h.config.Budget.runInSlot(func() {
		var listed []*stateEntry
		if listed, err = h.openListing(w, state, barrierIndex); err == nil && state.iterator == nil {
			err = state.admitEntries(listed)
		}
	})
	hasIterator := state.iterator != nil
	<-state.lock
	if err != nil {
		return err
	}
	h.config.Budget.listingCount.Add(1)
	if !hasIterator {
		h.finishLoad(w, nil)
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if w.err == nil {
		h.startLoad(w)
	}
	return w.err
}

// openListing makes w live at the position of the state that it takes. It returns the result of ListState.
func (h *Hub) openListing(w *Watcher, state *listing, barrierIndex uint64) (listed []*stateEntry, err error) {
	h.stateLock <- struct{}{}
	defer func() { <-h.stateLock }()
	h.mutex.Lock()
	switch h.refreshStatus(); {
	case w.err != nil:
		err = w.err
	case h.err != nil:
		err = h.err
	case !h.isStateValid || h.history.position.Index < barrierIndex || h.lineage == 0:
		err = errStateReplaced
	default:
		state.cursor = newEndCursor(h.lineage, h.history.position)
		w.cursor, w.listing, w.load = state.cursor, state, loadOpening
		h.openListings[state] = struct{}{}
		h.addLiveWatcher(w)
	}
	h.unlockAndNotify()
	if err != nil {
		return nil, err
	}
	return state.openSource()
}

// callSource runs user code. A failure is final, so that no reader gets a part of the state with a KindSynced.
func (l *listing) callSource(call func() error) error {
	if err := guard.Call(call); err != nil && l.err == nil {
		l.err = fmt.Errorf("%w: %w", ErrSource, err)
	}
	return l.err
}

func (l *listing) openSource() (listed []*stateEntry, _ error) {
	source := &l.hub.config.Source
	err := l.callSource(func() error {
		if source.OpenIterator == nil {
			return source.ListState(l.keys, func(key string, data []byte) { l.appendEntry(&listed, key, data) })
		}
		iterator, err := source.OpenIterator(l.keys)
		if err == nil && iterator == nil {
			err = errors.New("OpenStateIterator has returned nil")
		} else if err == nil {
			l.iterator = iterator
		}
		return err
	})
	return listed, err
}

// appendEntry returns the size that it has added. It ignores other keys than the watcher's, for which that has not been authorized.
func (l *listing) appendEntry(entries *[]*stateEntry, key string, data []byte) (size int) {
	if !l.keys.Contains(key) {
		return 0
	}
	entry := &stateEntry{key: strings.Clone(key), data: bytes.Clone(data)}
	*entries = append(*entries, entry)
	return entry.getSize()
}

// readChunk follows the read of all entries. The first call closes the iterator of a small state.
func (l *listing) readChunk() error {
	l.lock <- struct{}{}
	defer func() { <-l.lock }()
	if l.err != nil {
		return l.err
	}
	var chunk []*stateEntry
	err := l.callSource(func() error {
		for size := 0; size < chunkBytes; {
			key, data, err := l.iterator.ReadNext()
			if errors.Is(err, io.EOF) {
				iterator := l.iterator
				l.iterator = nil
				return iterator.Close()
			} else if err != nil {
				return err
			}
			size += l.appendEntry(&chunk, key, data)
		}
		return nil
	})
	if err == nil {
		l.setEntries(chunk)
	}
	return err
}

// setEntries shares and charges entries, which replace an empty l.entries. It returns their size, and the part of it that is new.
func (l *listing) setEntries(entries []*stateEntry) (size, addedBytes int) {
	for index, entry := range entries {
		shared, entryBytes := l.hub.states.acquireEntry(entry)
		entries[index], size, addedBytes = shared, size+shared.getSize(), addedBytes+entryBytes
	}
	arrayBytes := len(entries) * pointerBytes
	l.hub.config.Budget.stateBytes.Add(int64(arrayBytes - l.arrayBytes))
	l.entries, l.arrayBytes = entries, arrayBytes
	return size, addedBytes
}

// admitEntries takes the result of a ListState, unless the budget refuses it. An iterator's chunks bound themselves.
func (l *listing) admitEntries(entries []*stateEntry) error {
	size, addedBytes := l.setEntries(entries)
	if min(size, addedBytes+l.arrayBytes) > chunkBytes && !l.hub.config.Budget.hasSpaceForState(size+l.arrayBytes) {
		l.err = fmt.Errorf("%w: the states that watchers have not read would exceed Config.MaxEventBytes", request.ErrOverloaded)
	}
	return l.err
}

// readEvents must not overlap a call of the Source. needsChunk says that the iterator has the next entry.
func (l *listing) readEvents(maxBytes int, add func(*Event)) (isComplete, needsChunk bool, err error) {
	l.lock <- struct{}{}
	l.hub.states.releaseEntries(l.readEntries)
	var event Event
	count := 0
	for ; l.err == nil && maxBytes > 0 && !isComplete && (count < len(l.entries) || l.iterator == nil); maxBytes -= event.getSize() {
		switch {
		case !l.isResetRead:
			event, l.isResetRead = Event{Kind: KindReset}, true
		case count < len(l.entries):
			event = Event{Kind: KindState, Key: l.entries[count].key, Data: l.entries[count].data}
			count++
		default:
			event, isComplete = Event{Kind: KindSynced, Cursor: l.cursor}, true
		}
		add(&event)
	}
	l.readEntries, l.entries = l.entries[:count], l.entries[count:]
	needsChunk, err = len(l.entries) == 0 && l.iterator != nil, l.err
	<-l.lock
	if isComplete || err != nil {
		l.close(request.ErrClosed)
	}
	return isComplete, needsChunk, err
}

// close is idempotent. A later read fails with cause.
func (l *listing) close(cause error) {
	l.lock <- struct{}{}
	if l.err == nil {
		l.err = cause
	}
	if iterator := l.iterator; iterator != nil {
		_ = l.callSource(iterator.Close) // no reader is left to take the error
	}
	l.hub.states.releaseEntries(l.readEntries)
	l.hub.states.releaseEntries(l.entries)
	l.readEntries, l.iterator = nil, nil
	l.setEntries(nil)
	<-l.lock
	l.hub.mutex.Lock()
	defer l.hub.mutex.Unlock()
	delete(l.hub.openListings, l)
}
