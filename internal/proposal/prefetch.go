package proposal

import (
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/prefetch"
)

// A command on the fast path uses a tracker, then the arrays of its queues, and at its commit its request. The loop loads
// each level for many trackers before the next.

// PrefetchFields starts loading the fields of t that a command uses.
func (t *Tracker) PrefetchFields() { prefetch.LoadPrefix(t, unsafe.Offsetof(t.reads)) }

// PrefetchQueues starts loading the elements that a command adds or removes.
func (t *Tracker) PrefetchQueues() {
	p := &t.proposals
	prefetch.LoadValue(p.pending.GetNextSlot())
	prefetch.LoadValue(p.attempts.GetNextSlot())
	prefetch.LoadValue(unsafe.SliceData(p.attempts.GetItems()))
	prefetch.LoadValue(p.committed.GetNextSlot())
	prefetch.LoadValue(unsafe.SliceData(p.committed.GetItems()))
}

// PrefetchRequests starts loading the requests of the first count attempts.
func (t *Tracker) PrefetchRequests(count int) {
	attempts := t.proposals.attempts.GetItems()
	for i := range min(count, len(attempts)) {
		prefetch.LoadValue(attempts[i].request)
	}
}
