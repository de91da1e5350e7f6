package termraft

import (
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Entry is a committed proposal.
type Entry struct {
	// Index ascends, with gaps where the log holds the library's own entries.
	Index, Term uint64
	// Data must not be modified. It stays valid, but may share a buffer with other entries: clone what is kept
	// for long.
	Data []byte

	emitter *watch.Emitter
}

// EmitEvent tells the watchers of key about a change that this entry makes. Call it only during the entry's Apply or
// ApplyBatch. Every replica must emit the same events in the same order. They become visible after that call has returned.
// key and data are copied. It does nothing unless the state machine is a [StateLister] or a [StateIteratorOpener].
func (e Entry) EmitEvent(key string, data []byte) {
	if e.emitter != nil {
		e.emitter.EmitEvent(wire.Position{Index: e.Index, Term: e.Term}, key, data)
	}
}

// DiscardEvents withdraws the events that this entry has emitted so far, for a command whose changes are rolled back. Call it
// only during the entry's Apply or ApplyBatch. It cannot withdraw the calls of a recorder of [Entry.WithEventRecorder].
func (e Entry) DiscardEvents() {
	if e.emitter != nil {
		e.emitter.DiscardEvents(e.Index)
	}
}

// WithEventRecorder returns a copy of e whose EmitEvent calls record instead. It is for tests that call Apply themselves.
func (e Entry) WithEventRecorder(record func(key string, data []byte)) Entry {
	e.emitter = &watch.Emitter{Record: record}
	return e
}
