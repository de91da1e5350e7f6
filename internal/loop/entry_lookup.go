package loop

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// LookUpEntries fetches committed entries from memory, beginning with the applied one at First. An applied entry need
// not be on this host's disk yet, which may still hold another entry at its index.
type LookUpEntries struct {
	Group    *task.Group
	First    uint64
	MaxBytes int

	// Done is closed once the result is set. Without Entries and Err, the entry at First is in the write-ahead log.
	Done    chan struct{}
	Entries []wire.Entry
	// LastOnDisk is the last index up to which the write-ahead log may be read then.
	LastOnDisk uint64
	Err        error
}

func (event *LookUpEntries) handle(l *Loop) {
	switch r := l.findRunning(event.Group); {
	case r == nil:
		event.Err = request.ErrClosed
	case event.First <= r.raft.GetBase().Index || event.First > r.raft.GetCommit():
		event.Err = feed.ErrCompacted // a leader's commit index can lag a snapshot that it has restored
	case event.First >= r.raft.GetFirstInMemory():
		event.Entries = slices.Clone(r.raft.GetCommittedEntries(event.First, event.MaxBytes))
	default:
		event.LastOnDisk = r.raft.GetFirstInMemory() - 1
	}
	close(event.Done)
}

// canCompact reports whether neither a follower nor a reader of the change stream needs the entries up to index.
func (l *Loop) canCompact(r *replica, index uint64) bool {
	return r.raft.CanCompact(index) && (l.disk.isScarce || !r.group.Feed.HasCursorIn(r.raft.GetBase().Index, index))
}
