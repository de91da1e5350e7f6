package host

import (
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// callWindowSize is the number of a callWindow's calls that may be in progress. The barriers of 100,000 groups at once would
// fill the loop and MaxPendingBytes for seconds.
const callWindowSize = 512

// callWindow paces a series of the host's own calls, one for each group. It belongs to one goroutine.
type callWindow struct {
	// slotTimeout frees the slot of a slow call, so that one group cannot hold up the others.
	slotTimeout time.Duration
	slots       []callSlot
	nextIndex   int
}

type callSlot struct {
	call      *request.Request
	expiresAt time.Time
}

// beginCall waits for a slot, or until ctx is done, and then calls begin.
func (w *callWindow) beginCall(ctx context.Context, begin func() pendingCall) pendingCall {
	if len(w.slots) < callWindowSize {
		w.slots = append(w.slots, callSlot{})
	} else if slot := w.slots[w.nextIndex]; !slot.call.IsDone() {
		select {
		case <-slot.call.GetDoneChannel():
		case <-time.After(time.Until(slot.expiresAt)):
		case <-ctx.Done():
		}
	}
	call := begin()
	w.slots[w.nextIndex] = callSlot{call: call.request, expiresAt: time.Now().Add(w.slotTimeout)}
	w.nextIndex = (w.nextIndex + 1) % callWindowSize
	return call
}
