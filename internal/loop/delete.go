package loop

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// DeleteGroup drops the data of a group that is not running and leaves a tombstone. Request ends once that is durable.
type DeleteGroup struct {
	ID      wire.GroupID
	Request *request.Request
}

func (event DeleteGroup) handle(l *Loop) {
	r := l.replicas[event.ID]
	if r == nil {
		event.Request.Abort(fmt.Errorf("group %d is not stored on this host", event.ID))
		return
	}
	l.deleteData(r, event.Request)
}

// deleteData turns r, whose protocol state is stopped, into a tombstone. call ends once that is durable.
func (l *Loop) deleteData(r *replica, call *request.Request) {
	l.receiver.Abandon(r.id)
	s := &r.stored
	files := []uint64{r.raft.GetSnapshot().File}
	for _, stored := range []*storedSnapshot{s.pending, s.writing} {
		if stored != nil {
			files = append(files, stored.snapshot.File)
		}
	}
	s.pending = nil
	s.writing = nil
	s.hasNewBase = false
	s.isLogPostponed = false
	s.deletions = append(s.deletions, deletion{request: call, files: files})
	r.raft.Delete()
	r.snapshots = snapshots{isQueued: r.snapshots.isQueued}
	r.calls.HandleLogDeleted()
	l.markDirty(r)
}
