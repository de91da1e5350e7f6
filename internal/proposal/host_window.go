package proposal

import (
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// turns shares the room of the host's window among the trackers that wait for it, by priority and then equally.
type turns struct {
	waiting admission.FairQueue[struct{}, turn]
	// granted holds the trackers that the last GrantTurns has given credit.
	granted []*Tracker
}

// turn is the claim of a tracker whose next proposal of priority has size.
type turn struct {
	tracker  *Tracker
	priority request.Priority
	size     int
}

// turnState is one tracker's part of turns. It outlasts a Stop, as the tracker's turns do.
type turnState struct {
	isWaiting [request.PriorityCount]bool
	// creditBytes is the room that the tracker has been granted, and has not used.
	creditBytes int
	// isHeld says that the last dispatch has left a proposal waiting for a turn.
	isHeld bool
}

// passHostWindow reports whether the host's window admits call. Otherwise t waits for a turn.
func (t *Tracker) passHostWindow(call *request.Request, priority request.Priority) bool {
	h, e, size := t.host, t.host.Environment, call.GetBatchSize()
	if size == request.GetSize(call.Data) && t.isOutsideHostWindow(call) { // a batch may have small members
		return true
	}
	hasNoRivals := h.turns.waiting.GetLength()+len(h.turns.granted) == 0
	if t.turn.creditBytes > 0 || hasNoRivals && h.Load.GetRoom(e.Now, e.ElectionTimeout) > 0 {
		h.Load.RecordProgress(e.Now)
		return true
	}
	if t.proposals.window.IsWithinHostShare(e.Now, e.ElectionTimeout, size, priority.IsHigh()) {
		return true
	}
	if t.turn.isHeld = true; !t.turn.isWaiting[priority] {
		t.turn.isWaiting[priority] = true
		h.turns.waiting.QuantumBytes = math.MaxInt32 // a priority has one flow
		h.turns.waiting.Push(priority, struct{}{}, turn{tracker: t, priority: priority, size: size}, size)
	}
	return false
}

// isOutsideHostWindow reports whether the time that call needs depends on its round trips rather than on a queue.
func (t *Tracker) isOutsideHostWindow(call *request.Request) bool {
	return admission.IsPacedByRoundTrips(t.host.Environment.ElectionTimeout, t.estimateSlowStartTime(len(call.Data)))
}

// enterHostWindow counts the dispatch of call, which has size.
func (t *Tracker) enterHostWindow(call *request.Request, size int) admission.Position {
	if t.isOutsideHostWindow(call) {
		return admission.Position{IsExempt: true}
	}
	t.turn.creditBytes = max(t.turn.creditBytes-size, 0)
	return t.host.Load.RecordDispatch(size, t.host.Environment.Limits.IsLarge(len(call.Data)))
}

// GrantTurns divides the room of the host's window among the first waiting trackers, and adds their groups to
// Environment.FlushDue. If it reports true, it must be called again after those flushes.
func (h *Host) GrantTurns() bool {
	for _, t := range h.turns.granted {
		t.turn.creditBytes = 0
	}
	h.turns.granted = slices.Delete(h.turns.granted, 0, len(h.turns.granted))
	e, waiting := h.Environment, &h.turns.waiting
	if h.Load.HasWaitingGroups = waiting.GetLength() > 0; !h.Load.HasWaitingGroups {
		return false
	}
	room := h.Load.GetRoom(e.Now, e.ElectionTimeout)
	equalBytes := room / waiting.GetLength()
	waiting.FilterWhile(func() bool { return room > 0 }, func(next turn) bool {
		t := next.tracker
		if t.turn.isWaiting[next.priority] = false; t.group != nil {
			creditBytes := max(next.size, equalBytes)
			t.turn.creditBytes += creditBytes
			room -= creditBytes
			h.turns.granted = append(h.turns.granted, t)
			e.FlushDue = append(e.FlushDue, t.id)
		}
		return false
	})
	return len(h.turns.granted) > 0
}

// UpdateBaseLatency follows each sample of the Monitor. A forwarded proposal takes two round trips, and can just miss a write
// on its leader and on a follower.
func (h *Host) UpdateBaseLatency() {
	h.Load.BaseLatency = min(2*h.Monitor.GetSample().BaseRoundTrip+3*h.Monitor.GetSyncTime(), h.Environment.ElectionTimeout)
}
