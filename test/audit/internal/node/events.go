//go:build linux

package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

const (
	// stateKey is the only key. Its data is a RemoteValue.
	stateKey = "state"
	// maxEventBytes holds about 300 events, so that watches that pause or resume are sometimes reset.
	maxEventBytes = 32 << 10
)

func (s state) encodeEvent() []byte {
	value, _ := RemoteValue{s.Count, s.Digest, s.Term}.encodeValue() // never fails
	return value.Data
}

func (m *machine) ListState(_ termraft.KeySet, add func(string, []byte)) error {
	add(stateKey, m.getState().encodeEvent())
	return nil
}

// watchPosition is what a watcher knows after an event. kind is zero before the first.
type watchPosition struct {
	kind   termraft.EventKind
	value  RemoteValue
	cursor termraft.Cursor
}

// addEvent returns the position after event, and whether event may follow p.
func (p watchPosition) addEvent(event termraft.Event) (next watchPosition, isValid bool) {
	next = watchPosition{kind: event.Kind, value: p.value, cursor: event.Cursor}
	_, err := binary.Decode(event.Data, binary.LittleEndian, &next.value)
	hasCursor := event.Cursor != termraft.Cursor{}
	switch event.Kind {
	case termraft.EventReset:
		return next, !hasCursor
	case termraft.EventState:
		return next, err == nil && !hasCursor && p.kind == termraft.EventReset
	case termraft.EventSynced:
		return next, hasCursor && p.kind == termraft.EventState
	}
	return next, err == nil && hasCursor && p.cursor != termraft.Cursor{} && next.value.Count == p.value.Count+1
}

// EventChecker checks the order of a watcher's events across its watches, and records their states for the checker of the log.
type EventChecker struct {
	// Count is that of the latest state with a cursor.
	Count                   atomic.Uint64
	position, savedPosition watchPosition
}

// CheckWatch follows one watch until its error, or for a random number of events. It is sometimes slow, for up to maxPause. The next
// call continues after the last event, after an earlier one, or from the state.
func (c *EventChecker) CheckWatch(
	openWatch func(termraft.KeySet, termraft.Cursor) iter.Seq2[termraft.Event, error], maxPause time.Duration, writeEvent func(record.Event),
) {
	startedAt := record.GetTime()
	for event, err := range openWatch(termraft.KeySet{Key: stateKey}, c.position.cursor) {
		if err != nil {
			return
		}
		next, isValid := c.position.addEvent(event)
		if !isValid {
			writeEvent(record.Event{Kind: record.Defect, Rule: "events", Text: fmt.Sprintf("%+v follows %+v", next, c.position)})
		}
		if c.position = next; event.Cursor == (termraft.Cursor{}) {
			continue
		}
		notified := record.Event{Kind: record.Notified, Count: next.value.Count, Digest: next.value.Digest, Term: next.value.Term}
		if event.Kind == termraft.EventSynced {
			notified.Start = startedAt
		}
		if notified.Start != 0 || rand.IntN(8) == 0 {
			writeEvent(notified)
		}
		c.Count.Store(next.value.Count)
		switch rand.IntN(200) {
		case 0:
			c.savedPosition = c.position
			return
		case 1:
			c.position = c.savedPosition
			return
		case 2:
			c.position = watchPosition{}
			return
		case 3:
			time.Sleep(rand.N(maxPause))
		}
	}
	writeEvent(record.Event{Kind: record.Defect, Rule: "events", Text: "the sequence ended without an error"})
}

// watchEvents runs until the group stops.
func (r *replica) watchEvents() {
	openWatch := func(keys termraft.KeySet, after termraft.Cursor) iter.Seq2[termraft.Event, error] {
		return r.group.WatchEvents(context.Background(), keys, after)
	}
	for ; !r.isStopped(); time.Sleep(rand.N(r.node.ElectionTimeout / 4)) {
		r.observers.events.CheckWatch(openWatch, r.node.CallInterval, r.writeEvent)
	}
}
