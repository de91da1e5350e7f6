package termraft

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/watch"
)

// ErrNotWatchable says that the state machine is neither a [StateLister] nor a [StateIteratorOpener].
var ErrNotWatchable = errors.New("the state machine has neither ListState nor OpenStateIterator")

// ErrListingFailed is part of the error of a watch whose [StateLister] or [StateIterator] has failed.
var ErrListingFailed = watch.ErrSource

const (
	// eventBatchBytes is what WatchEvents reads at once.
	eventBatchBytes = 64 << 10
	// watchRetryDelay follows a failed read barrier, or a refusal for overload.
	watchRetryDelay = timing.ET / 10
)

// WatchEvents yields the current state of keys and then each later event of theirs, once and in order. With the cursor of
// an earlier event, from any replica, it continues after that event instead. Whenever this replica lacks the next event, it
// yields an [EventReset] and the state again. It never skips an event without one.
//
// It waits through outages, and ends only with one error: that of ctx, [ErrClosed], [ErrHalted], [ErrRemoved],
// [ErrNotWatchable] or [ErrListingFailed]. A slow watcher delays nothing, and is reset once its next event has left
// [Config].MaxEventBytes.
func (g *Group) WatchEvents(ctx context.Context, keys KeySet, after Cursor) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for cursor := after; ; {
			err := g.yieldEvents(ctx, keys, cursor, yield)
			switch cursor = (Cursor{}); {
			case err == nil:
				return
			case ctx.Err() != nil:
				yield(Event{}, wrapError(ctx.Err(), "watch group %d", g.ID()))
				return
			case errors.Is(err, ErrListingFailed), errors.Is(err, ErrNotWatchable),
				errors.Is(err, ErrClosed), errors.Is(err, ErrHalted), errors.Is(err, ErrRemoved):
				yield(Event{}, err)
				return
			case !errors.Is(err, ErrCompacted) && !errors.Is(err, ErrUnknownPosition):
				select {
				case <-time.After(watchRetryDelay.ToDuration(g.host.config.ElectionTimeout)):
				case <-ctx.Done():
				}
			}
		}
	}
}

// yieldEvents returns nil if yield has ended the watch.
func (g *Group) yieldEvents(ctx context.Context, keys KeySet, after Cursor, yield func(Event, error) bool) error {
	isReadable := make(chan struct{}, 1)
	watcher, err := g.OpenEventWatcher(keys, after, func() {
		select {
		case isReadable <- struct{}{}:
		default:
		}
	})
	if err != nil {
		return err
	}
	defer watcher.Close()
	var events []Event
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			continue
		case <-isReadable:
		}
		if events, err = watcher.ReadEvents(events[:0], eventBatchBytes); err != nil {
			return err
		}
		for i := 0; i < len(events) && ctx.Err() == nil; i++ {
			if !yield(events[i], nil) {
				return nil
			}
		}
		clear(events)
	}
	return wrapError(ctx.Err(), "watch group %d", g.ID())
}

// EventWatcher is a watch without a goroutine, for servers that hold many. Calls of ReadEvents and GetCursor must not overlap.
type EventWatcher struct {
	group   GroupID
	watcher *watch.Watcher
}

// OpenEventWatcher begins a watch like [Group.WatchEvents]. It calls notify when ReadEvents may have something to return, at
// most once between two calls of that, and possibly before it returns itself. notify must not block or use the watcher.
// Its panic ends the watcher.
func (g *Group) OpenEventWatcher(keys KeySet, after Cursor, notify func()) (*EventWatcher, error) {
	if g.replica.Events == nil {
		return nil, fmt.Errorf("termraft: watch group %d, with a state machine of type %T: %w", g.ID(), g.machine, ErrNotWatchable)
	}
	return &EventWatcher{group: g.ID(), watcher: g.replica.Events.OpenWatcher(watch.Keys(keys), watch.Cursor(after), notify)}, nil
}

// ReadEvents appends the events that are ready, until their size has reached maxBytes. An event counts as its key, its data
// and 80 bytes. It does not wait for the state machine. An error is final, and comes without events. The watcher never starts over
// by itself: after [ErrCompacted] or [ErrUnknownPosition], try another replica, or open one with the zero Cursor.
func (w *EventWatcher) ReadEvents(events []Event, maxBytes int) ([]Event, error) {
	count := len(events)
	if err := w.watcher.ReadEvents(maxBytes, func(event *watch.Event) {
		events = append(events, Event{Kind: EventKind(event.Kind), Key: event.Key, Data: event.Data, Cursor: Cursor(event.Cursor)})
	}); err != nil {
		return events[:count], wrapError(err, "watch group %d", w.group)
	}
	return events, nil
}

// GetCursor returns the latest cursor that fits the events that ReadEvents has returned, or zero before [EventSynced]. It
// advances with the events of other keys too, so it stays valid for longer than that of the last event.
func (w *EventWatcher) GetCursor() Cursor { return Cursor(w.watcher.GetCursor()) }

// HasUnreadState reports whether a part of the state is ready for ReadEvents, or ListState or OpenStateIterator is running for it. Such
// a watch has no cursor, so a server should let it finish even if the replica falls behind, as it does during a slow ListState.
func (w *EventWatcher) HasUnreadState() bool { return w.watcher.HasUnreadState() }

// Close ends the watch. It may be called at any time, and waits for a call of the state machine for this watcher.
func (w *EventWatcher) Close() { w.watcher.Close() }
