package watch

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Emitter collects the events of the entries that are being applied. Only the goroutine that calls Apply uses it.
type Emitter struct {
	// Record, if set, gets each event instead of a Hub.
	Record func(key string, data []byte)

	isOpen bool
	events []Event
}

// EmitEvent adds a copy of key and data to the events of the entry at position.
func (e *Emitter) EmitEvent(position wire.Position, key string, data []byte) {
	switch {
	case e.Record != nil:
		e.Record(strings.Clone(key), bytes.Clone(data))
	case e.isOpen:
		cursor := Cursor{Index: position.Index, Term: position.Term}
		e.events = append(e.events, Event{Kind: KindChange, Key: strings.Clone(key), Data: bytes.Clone(data), Cursor: cursor})
	default:
		panic(fmt.Sprintf("termraft: EmitEvent of entry %d was called after its Apply had returned", position.Index))
	}
}

// DiscardEvents drops the events that the entry with index has emitted so far, unless Record has got them.
func (e *Emitter) DiscardEvents(index uint64) {
	if len(e.events) > 0 {
		e.events = append(e.events, Event{Cursor: Cursor{Index: index}}) // numberEvents recognizes it by its Kind of zero
	}
}

// numberEvents orders the events by entry, because ApplyBatch may make several passes, sets their ordinals, and removes
// the discarded ones. Those use up their ordinals, because release 0.5.0 publishes them, and a cursor is valid on every host.
func (e *Emitter) numberEvents() {
	slices.SortStableFunc(e.events, func(a, b Event) int { return cmp.Compare(a.Cursor.Index, b.Cursor.Index) })
	var last Cursor
	var keptCount, entryStart int
	for _, event := range e.events {
		if event.Cursor.Index != last.Index {
			last, entryStart = Cursor{Index: event.Cursor.Index}, keptCount
		}
		if event.Kind != KindChange {
			keptCount = entryStart
			continue
		}
		last.Ordinal++
		event.Cursor.Ordinal = last.Ordinal
		e.events[keptCount] = event
		keptCount++
	}
	e.events = slices.Delete(e.events, keptCount, len(e.events))
}

// maxIdleEventCapacity bounds the array that an Emitter keeps after a large batch.
const maxIdleEventCapacity = 64

func (e *Emitter) close() {
	clear(e.events)
	if e.isOpen, e.events = false, e.events[:0]; cap(e.events) > maxIdleEventCapacity {
		e.events = nil
	}
}
