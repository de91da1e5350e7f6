package watch

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestDiscardedEventsAreDroppedAndKeepTheirOrdinals(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		getPosition := func(offset int) wire.Position { return wire.Position{Index: 5 + uint64(offset), Term: 2} }
		h.restoreSnapshot(4, 2)
		h.BeginChange()
		h.Emitter.DiscardEvents(5)
		h.Emitter.EmitEvent(getPosition(0), "a", nil)
		h.Emitter.EmitEvent(getPosition(1), "discarded", nil)
		h.Emitter.EmitEvent(getPosition(2), "d", nil)
		h.Emitter.DiscardEvents(6)
		h.Emitter.EmitEvent(getPosition(1), "b", nil)
		h.Emitter.EmitEvent(getPosition(1), "c", nil)
		h.Emitter.EmitEvent(getPosition(3), "discarded", nil)
		h.Emitter.DiscardEvents(8)
		h.PublishEntries(4, getPosition)
		h.expectEvents(h.openAt(allKeys, 4, 2, endOrdinal), "a b c d", nil)
		// These are the cursors of a host that has published the discarded events.
		h.expectEvents(h.openAt(allKeys, 6, 2, 1), "b c d", nil)
		h.expectEvents(h.openAt(allKeys, 6, 2, 2), "c d", nil)
		h.expectEvents(h.openAt(allKeys, 8, 2, 1), "", nil)
	})
}
