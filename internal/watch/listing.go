package watch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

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

	mutex sync.Mutex
	// events precede the rest of iterator, which is nil after its last key.
	events   []Event
	iterator Iterator
	// size is that of events, and chargedBytes what the budget counts for them.
	size, chargedBytes int
	err                error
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
				h.config.Budget.runInSlot(func() { err = h.listState(w, barrierIndex) })
			}
			h.finishListing(w, err)
		}
	}
}

// finishListing ends w if err is set. It sends the notification that openListing has held back, also for an end.
func (h *Hub) finishListing(w *Watcher, err error) {
	h.mutex.Lock()
	if w.listing != nil {
		w.isNotified = false
		w.scheduleNotification()
	}
	if err != nil {
		h.endWatcher(w, err)
	}
	h.unlockAndNotify()
	if err != nil {
		w.Close()
	}
}

var errStateReplaced = fmt.Errorf("%w: the state was replaced after the read barrier", request.ErrRebuilding)

func (h *Hub) listState(w *Watcher, barrierIndex uint64) error {
	state, err := h.openListing(w, barrierIndex)
	if err == nil {
		err = state.fillEvents()
	}
	if err == nil {
		h.config.Budget.listingCount.Add(1)
	}
	return err
}

// openListing makes w live at the position of the state that it takes.
func (h *Hub) openListing(w *Watcher, barrierIndex uint64) (_ *listing, err error) {
	h.stateLock <- struct{}{}
	defer func() { <-h.stateLock }()
	state := &listing{hub: h, keys: w.keys}
	state.mutex.Lock() // a read or a Close of w waits for the Source
	defer state.mutex.Unlock()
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
		w.cursor, w.listing, w.isNotified = state.cursor, state, true
		h.openListings[state] = struct{}{}
		h.addLiveWatcher(w)
	}
	h.unlockAndNotify()
	if err != nil {
		return nil, err
	}
	return state, state.openSource()
}

// callSource runs user code. A failure is final, so that no reader gets a part of the state with a KindSynced.
func (l *listing) callSource(call func() error) error {
	if err := guard.Call(call); err != nil && l.err == nil {
		l.err = fmt.Errorf("%w: %w", ErrSource, err)
	}
	return l.err
}

func (l *listing) openSource() error {
	l.events = append(l.events, Event{Kind: KindReset})
	source := &l.hub.config.Source
	return l.callSource(func() (err error) {
		if source.OpenIterator == nil {
			defer l.addSynced()
			return source.ListState(l.keys, l.addState)
		}
		iterator, err := source.OpenIterator(l.keys)
		if err == nil && iterator == nil {
			err = errors.New("OpenStateIterator has returned nil")
		} else if err == nil {
			l.iterator = iterator
		}
		return err
	})
}

// addState ignores other keys than the watcher's, for which it has not been authorized.
func (l *listing) addState(key string, data []byte) {
	if l.keys.Contains(key) {
		l.events = append(l.events, Event{Kind: KindState, Key: strings.Clone(key), Data: bytes.Clone(data)})
		l.size += l.events[len(l.events)-1].getSize()
	}
}

func (l *listing) addSynced() { l.events = append(l.events, Event{Kind: KindSynced, Cursor: l.cursor}) }

// fillEvents reads the next chunk if none is waiting. The first call closes the iterator of a small state.
func (l *listing) fillEvents() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil && l.iterator != nil && l.size == 0 {
		return l.readChunk()
	}
	return l.chargeEvents()
}

func (l *listing) readChunk() error {
	_ = l.callSource(func() error {
		for l.size < chunkBytes {
			key, data, err := l.iterator.ReadNext()
			if errors.Is(err, io.EOF) {
				iterator := l.iterator
				l.iterator = nil
				l.addSynced()
				return iterator.Close()
			} else if err != nil {
				return err
			}
			l.addState(key, data)
		}
		return nil
	})
	return l.chargeEvents()
}

// chargeEvents refuses only the result of a ListState. An iterator's chunks bound themselves.
func (l *listing) chargeEvents() error {
	budget := l.hub.config.Budget
	budget.stateBytes.Add(-int64(l.chargedBytes))
	l.chargedBytes = 0
	switch {
	case l.err != nil:
	case l.hub.config.Source.OpenIterator != nil:
		budget.stateBytes.Add(int64(l.size))
		l.chargedBytes = l.size
	case budget.reserveState(l.size):
		l.chargedBytes = l.size
	default:
		l.err = fmt.Errorf("%w: the states that watchers have not read would exceed Config.MaxEventBytes", request.ErrOverloaded)
	}
	return l.err
}

func (l *listing) readEvents(maxBytes int, add func(*Event)) (isComplete bool, err error) {
	l.mutex.Lock()
	needsChunk := l.err == nil && len(l.events) == 0
	l.mutex.Unlock()
	if needsChunk { // without the mutex, which the holder of a slot may be waiting for
		l.hub.config.Budget.runInSlot(func() { _ = l.fillEvents() })
	}
	l.mutex.Lock()
	for ; l.err == nil && len(l.events) > 0 && maxBytes > 0; l.events = l.events[1:] {
		event := &l.events[0]
		add(event)
		if maxBytes -= event.getSize(); event.Kind == KindState {
			l.size -= event.getSize()
		}
		isComplete = event.Kind == KindSynced
		*event = Event{}
	}
	err = l.err
	l.mutex.Unlock()
	if isComplete || err != nil {
		l.close(request.ErrClosed)
	}
	return isComplete, err
}

// close is idempotent. A later read fails with cause.
func (l *listing) close(cause error) {
	l.mutex.Lock()
	if l.err == nil {
		l.err = cause
	}
	if iterator := l.iterator; iterator != nil {
		_ = l.callSource(iterator.Close) // no reader is left to take the error
	}
	l.events, l.iterator = nil, nil
	_ = l.chargeEvents()
	l.mutex.Unlock()
	l.hub.mutex.Lock()
	defer l.hub.mutex.Unlock()
	delete(l.hub.openListings, l)
}
