package watch

import (
	"fmt"
	"sort"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxTermCount bounds the terms of a history whose events are never evicted.
const maxTermCount = 256

const pageLength = 16

// ErrEvicted is a feed.ErrCompacted that other replicas are likely to repeat.
var ErrEvicted = fmt.Errorf("the next event has expired, or has left Config.MaxEventBytes: %w", feed.ErrCompacted)

// history holds all events from floor to the end of the entry at position. Its cursors have no lineage.
type history struct {
	position       wire.Position
	floor          Cursor
	isFloorEvicted bool
	// The events have the sequence numbers from firstSequence to before endSequence. Pages spare Apply the copy of a large array.
	pages                      fifo.Queue[*[pageLength]Event]
	firstSequence, endSequence uint64
	// termStarts holds the first known position of each term, from that of floor on. It is empty before the first entry.
	termStarts []wire.Position
}

func (h *history) addEvent(event *Event) {
	if h.pages.GetLength() == 0 || h.endSequence%pageLength == 0 {
		h.pages.Push(new([pageLength]Event))
	}
	*h.getEvent(h.endSequence) = *event
	h.endSequence++
}

func (h *history) getEvent(sequence uint64) *Event {
	return &h.pages.GetItems()[sequence/pageLength-h.firstSequence/pageLength][sequence%pageLength]
}

// skipTo starts over after the entry at position.
func (h *history) skipTo(position wire.Position) {
	*h = history{
		position: position, floor: newEndCursor(0, position), firstSequence: h.endSequence, endSequence: h.endSequence,
		termStarts: append(h.termStarts[:0], position),
	}
}

// advanceTo must see the first entry of each term.
func (h *history) advanceTo(position wire.Position) {
	if position.Term != h.position.Term {
		h.termStarts = append(h.termStarts, position)
	}
	h.position = position
	if len(h.termStarts) > maxTermCount {
		floor := newEndCursor(0, h.termStarts[1])
		h.dropEvents(h.findSequenceAfter(floor))
		h.raiseFloor(floor)
	}
}

// dropEvents drops those before endSequence. A cursor between the last of them and the next event stays valid.
func (h *history) dropEvents(endSequence uint64) {
	if endSequence > h.firstSequence {
		h.raiseFloor(h.getEvent(endSequence - 1).Cursor)
		for sequence := max(h.firstSequence, endSequence-endSequence%pageLength); sequence < endSequence; sequence++ {
			*h.getEvent(sequence) = Event{}
		}
		if h.pages.Drop(int(endSequence/pageLength - h.firstSequence/pageLength)); h.pages.GetLength() <= 1 {
			h.pages.ShrinkNow()
		}
		h.firstSequence = endSequence
	}
}

func (h *history) raiseFloor(floor Cursor) {
	h.floor, h.isFloorEvicted = floor, true
	for len(h.termStarts) > 1 && h.termStarts[1].Index <= floor.Index {
		h.termStarts = h.termStarts[1:]
	}
}

func (h *history) findSequenceAfter(cursor Cursor) uint64 {
	return h.firstSequence + uint64(sort.Search(int(h.endSequence-h.firstSequence), func(i int) bool {
		return compareCursors(h.getEvent(h.firstSequence+uint64(i)).Cursor, cursor) > 0
	}))
}

// checkCursor reports whether the events after cursor can be delivered now, or returns why they never can.
func (h *history) checkCursor(cursor Cursor) (isReached bool, err error) {
	applied := h.position
	switch {
	case cursor.Index > applied.Index && applied.Term <= cursor.Term:
		return false, nil
	case compareCursors(cursor, h.floor) < 0:
		return false, h.newCompactedError()
	case cursor.Index <= applied.Index:
		count := sort.Search(len(h.termStarts), func(i int) bool { return h.termStarts[i].Index > cursor.Index })
		if count > 0 && h.termStarts[count-1].Term == cursor.Term {
			return true, nil
		}
	}
	return false, fmt.Errorf("%w: the cursor names entry %d of term %d", feed.ErrUnknownPosition, cursor.Index, cursor.Term)
}

func (h *history) newCompactedError() error {
	if h.isFloorEvicted {
		return ErrEvicted
	}
	return fmt.Errorf("this replica has only the events after entry %d: %w", h.floor.Index, feed.ErrCompacted)
}
