package loop

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// LookUpEntries fetches the term of the applied entry at AfterIndex and, if MaxBytes is positive, the committed entries
// that follow it in memory. An applied entry need not be on this host's disk yet, which may still hold another entry at
// its index.
type LookUpEntries struct {
	Group      *task.Group
	AfterIndex uint64
	MaxBytes   int

	// Done is closed once the result is set. Without Entries and Err, the next entry is in the write-ahead log.
	Done      chan struct{}
	AfterTerm uint64
	// The Data of Entries may be the log's, and must not be modified.
	Entries []wire.Entry
	// LastOnDisk is the last index up to which the write-ahead log may be read then.
	LastOnDisk uint64
	// IsReaderUnsynced says that a crash could forget the group's readers, of which no other member knows, and that a sync will end that.
	IsReaderUnsynced bool
	Err              error
}

func (event *LookUpEntries) handle(l *Loop) {
	defer close(event.Done)
	r := l.findRunning(event.Group)
	if r != nil && !r.raft.GetHardState().HasReaders {
		l.trackReaders(r) // a crash before the next housekeeping would forget a first reader
	}
	lastNeeded := event.AfterIndex + uint64(min(event.MaxBytes, 1))
	switch {
	case r == nil:
		event.Err = request.ErrClosed
		return
	case event.AfterIndex < r.raft.GetBase().Index || lastNeeded > r.raft.GetCommit():
		event.Err = feed.ErrCompacted // a leader's commit index can lag a snapshot that it has restored
		return
	case event.MaxBytes == 0:
	case lastNeeded >= r.raft.GetFirstInMemory():
		event.Entries = slices.Clone(r.raft.GetCommittedEntries(lastNeeded, event.MaxBytes))
		if len(event.Entries) != 1 || l.environment.CopiesData(&event.Entries[0]) { // the log reuses its buffers
			wire.CloneData(event.Entries)
		}
	default:
		event.LastOnDisk = r.raft.GetFirstInMemory() - 1
	}
	event.IsReaderUnsynced = !r.raft.IsStateDurable() && len(r.raft.GetLinks()) == 0 && !l.environment.DiskFaulty
	if event.IsReaderUnsynced {
		l.markDirty(r) // some changes of the state wait for other work
	}
	event.AfterTerm = r.raft.GetTermAt(event.AfterIndex)
}
