package host

import (
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// entryLookups keeps the readers of one replica from loading the loop. One lookup is in the loop at a time, and the readers
// that ask the same question meanwhile share the next one.
type entryLookups struct {
	mutex   sync.Mutex
	waiting map[lookupKey]*loop.LookUpEntries
	// last is the Done of the latest lookup. The next one starts after that.
	last chan struct{}
}

type lookupKey struct {
	afterIndex uint64
	maxBytes   int
}

// lookUpEntries returns a result that the loop has computed after this call began. The caller must not modify it.
func (r *Replica) lookUpEntries(afterIndex uint64, maxBytes int) (*loop.LookUpEntries, error) {
	l, key := &r.entryLookups, lookupKey{afterIndex, maxBytes}
	l.mutex.Lock()
	lookup, isShared := l.waiting[key]
	previous := l.last
	if !isShared {
		lookup = &loop.LookUpEntries{Group: r.Handle, AfterIndex: afterIndex, MaxBytes: maxBytes, Done: make(chan struct{})}
		if l.waiting == nil {
			l.waiting = map[lookupKey]*loop.LookUpEntries{}
		}
		l.waiting[key], l.last = lookup, lookup.Done
	}
	l.mutex.Unlock()
	if !isShared {
		if previous != nil {
			<-previous
		}
		l.mutex.Lock()
		delete(l.waiting, key)
		l.mutex.Unlock()
		if !r.host.Engine.PostCommand(lookup) {
			lookup.Err = request.ErrClosed
			close(lookup.Done)
		}
	}
	<-lookup.Done
	return lookup, lookup.Err
}
