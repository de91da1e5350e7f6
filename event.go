package termraft

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/watch"
)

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
