// Package watch keeps the events that a replica's Apply emits, and delivers them to watchers. The event loop takes no part
// in it, apart from one read barrier for each batch of new watchers. See journal/watches.md and spec/watch.pml.
package watch

import (
	"cmp"
	"math"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// endOrdinal is the ordinal of a cursor after the last event of its entry.
const endOrdinal = math.MaxUint32

// Cursor has the fields of the root package's Cursor. Ordinal counts the events of the entry up to the cursor.
type Cursor struct {
	Lineage, Index, Term uint64
	Ordinal              uint32
}

func newEndCursor(lineage uint64, position wire.Position) Cursor {
	return Cursor{Lineage: lineage, Index: position.Index, Term: position.Term, Ordinal: endOrdinal}
}

// compareCursors orders two cursors of one history.
func compareCursors(a, b Cursor) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Ordinal, b.Ordinal))
}

// Keys has the fields of the root package's KeySet.
type Keys struct {
	Key      string
	IsPrefix bool
}

// Contains reports whether key is one of k.
func (k Keys) Contains(key string) bool {
	return key == k.Key || k.IsPrefix && strings.HasPrefix(key, k.Key)
}

// Kind has the values of the root package's EventKind.
type Kind uint8

// The kinds of an Event.
const (
	KindReset Kind = iota + 1
	KindState
	KindSynced
	KindChange
)

// Event is what a Watcher delivers. Cursor is zero for KindReset and KindState.
type Event struct {
	Kind   Kind
	Key    string
	Data   []byte
	Cursor Cursor
}

// eventOverheadBytes is the memory of an event besides its key and its data.
const eventOverheadBytes = 80

func (e *Event) getSize() int { return eventOverheadBytes + len(e.Key) + len(e.Data) }
