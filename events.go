package termraft

import (
	"fmt"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// EmitEvent tells the watchers of key about a change that this entry makes. Call it only during the entry's Apply or
// ApplyBatch. Every replica must emit the same events in the same order. They become visible after that call has returned.
// key and data are copied. It does nothing unless the state machine is a [StateLister] or a [StateIteratorOpener].
func (e Entry) EmitEvent(key string, data []byte) {
	if e.emitter != nil {
		e.emitter.EmitEvent(wire.Position{Index: e.Index, Term: e.Term}, key, data)
	}
}

// WithEventRecorder returns a copy of e whose EmitEvent calls record instead. It is for tests that call Apply themselves.
func (e Entry) WithEventRecorder(record func(key string, data []byte)) Entry {
	e.emitter = &watch.Emitter{Record: record}
	return e
}

// KeySet is one key, or all keys with a prefix. The empty prefix selects every key.
type KeySet struct {
	Key      string
	IsPrefix bool
}

// Contains reports whether key is in s.
func (s KeySet) Contains(key string) bool { return watch.Keys(s).Contains(key) }

// StateLister is an optional interface of a [StateMachine], which makes it watchable; see [Group.WatchEvents]. A wrapper
// of such a state machine needs the method Unwrap() StateMachine.
type StateLister interface {
	// ListState passes the current state of keys to add, which copies its arguments and ignores other keys. No Apply,
	// Restore or other ListState of this replica runs meanwhile, so use a [StateIteratorOpener] if that can take long.
	ListState(keys KeySet, add func(key string, data []byte)) error
}

// StateIteratorOpener replaces [StateLister] for large states, which it neither copies at once nor locks for long.
type StateIteratorOpener interface {
	// OpenStateIterator returns a point-in-time view of keys, and should be cheap. No Apply or Restore runs meanwhile.
	OpenStateIterator(keys KeySet) (StateIterator, error)
}

// StateIterator is used concurrently with Apply and Restore. It is closed before [Group.Stop] returns.
type StateIterator interface {
	// ReadNext returns the next key, or io.EOF. data must stay valid until the next call.
	ReadNext() (key string, data []byte, err error)
	Close() error
}

// EventKind says what an [Event] tells its watcher.
type EventKind uint8

const (
	// EventReset begins the state. The watcher must discard what it has learned from earlier events, and their cursor.
	EventReset = EventKind(watch.KindReset)
	// EventState holds the state of one key.
	EventState = EventKind(watch.KindState)
	// EventSynced ends the state, which was current at some time after the watch began or had to be reset.
	EventSynced = EventKind(watch.KindSynced)
	// EventChange is one call of [Entry.EmitEvent].
	EventChange = EventKind(watch.KindChange)
)

// String returns "reset", "state", "synced" or "change".
func (k EventKind) String() string {
	if k < EventReset || k > EventChange {
		return fmt.Sprintf("EventKind(%d)", uint8(k))
	}
	return [...]string{EventReset: "reset", EventState: "state", EventSynced: "synced", EventChange: "change"}[k]
}

// Event is one step of a watch.
type Event struct {
	Kind EventKind
	// Key and Data are set in EventState and EventChange. Data is shared with other watchers, and must not be modified.
	Key  string
	Data []byte
	// Cursor resumes the watch after this event. It is zero in EventReset and EventState, so a watcher can store that of
	// every event.
	Cursor Cursor
}

// Cursor is a position among a group's events, and is valid on all its replicas. The zero Cursor starts a watch with the state.
type Cursor struct {
	// Lineage identifies the group's history, which a restore or a recovery replaces.
	Lineage uint64
	// Index and Term are those of an entry.
	Index, Term uint64
	// Ordinal is the number of that entry's events up to the cursor, or math.MaxUint32 for all.
	Ordinal uint32
}

const cursorFormat = "%x-%d-%d-%d"

// String returns the text of MarshalText.
func (c Cursor) String() string {
	return fmt.Sprintf(cursorFormat, c.Lineage, c.Index, c.Term, c.Ordinal)
}

// MarshalText implements [encoding.TextMarshaler].
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (c *Cursor) UnmarshalText(text []byte) error {
	var parsed Cursor
	trimmed := strings.TrimSpace(string(text))
	_, err := fmt.Sscanf(trimmed, cursorFormat, &parsed.Lineage, &parsed.Index, &parsed.Term, &parsed.Ordinal)
	if err != nil || parsed.String() != trimmed {
		return fmt.Errorf("termraft: the cursor is %.100q, expected LINEAGE-INDEX-TERM-ORDINAL from Cursor.MarshalText", text)
	}
	*c = parsed
	return nil
}

// findEventSource returns nil unless machine is watchable.
func findEventSource(machine StateMachine) *watch.Source {
	switch machine := machine.(type) {
	case StateIteratorOpener:
		return &watch.Source{OpenIterator: func(keys watch.Keys) (watch.Iterator, error) {
			return machine.OpenStateIterator(KeySet(keys))
		}}
	case StateLister:
		return &watch.Source{ListState: func(keys watch.Keys, add func(string, []byte)) error {
			return machine.ListState(KeySet(keys), add)
		}}
	case interface{ Unwrap() StateMachine }:
		return findEventSource(machine.Unwrap())
	}
	return nil
}
