package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
)

// estimateContact returns the time of the last message from the member of progress. contactAt is that of the current
// term, or zero. Until the member has had an election timeout to answer this replica as its leader, any frame of its
// host counts. That time adds up over terms, so that short ones do not hide a silent member.
func (l *Loop) estimateContact(r *replica, progress *task.Progress, contactAt time.Duration) time.Duration {
	s, e := &progress.Silence, &l.environment
	switch {
	case contactAt != 0:
		*s = task.Silence{}
		return contactAt
	case !r.raft.IsLeader():
		s.ObservedAt = 0
		return 0
	case s.ObservedAt != 0:
		s.Duration += e.Now - s.ObservedAt
	}
	s.ObservedAt = e.Now
	if s.Duration >= e.ElectionTimeout {
		return 0
	}
	return l.peers.GetPeer(e.GetLink(progress.Host)).GetContactTime()
}
