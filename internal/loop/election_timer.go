package loop

import (
	"container/heap"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// electionTimers is a heap of the election deadlines that no Tick would notice in time. An element counts only if its
// deadline is the watchedDeadline of its replica.
type electionTimers []electionTimer

type electionTimer struct {
	deadline time.Duration
	replica  *replica
}

func (t electionTimers) Len() int           { return len(t) }
func (t electionTimers) Less(i, j int) bool { return t[i].deadline < t[j].deadline }
func (t electionTimers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *electionTimers) Push(timer any)    { *t = append(*t, timer.(electionTimer)) }

// Pop returns nil, because its caller has read the first element.
func (t *electionTimers) Pop() any {
	last := len(*t) - 1
	(*t)[last] = electionTimer{}
	if *t = (*t)[:last]; last == 0 {
		*t = Reuse(*t)
	}
	return nil
}

func (t electionTimers) getDeadline() time.Duration {
	if len(t) == 0 {
		return raft.Never
	}
	return t[0].deadline
}

// watchElection adds r to the election timers if its deadline may precede its next Tick.
func (l *Loop) watchElection(r *replica) {
	t, e := &l.timers, &l.environment
	deadline, nextTickAt := r.raft.GetDeadline(), t.tickAt+e.GetRoundInterval()-e.GetHeartbeatInterval()
	if r.isAsleep {
		if !r.raft.NeedsElectionTimer() {
			return
		}
		nextTickAt = raft.Never
	}
	switch {
	case deadline >= nextTickAt, r.watchedDeadline != 0 && r.watchedDeadline <= deadline:
	case (r.windows.isWaiting[electionWindow] || r.windows.isWaiting[retryWindow]) && deadline <= e.Now && !l.isElectionUrgent(r):
	default:
		r.watchedDeadline = max(deadline, 1)
		heap.Push(&t.elections, electionTimer{deadline: r.watchedDeadline, replica: r})
	}
}

// runElectionTimers serves the expired timers, or passes them to their window.
func (l *Loop) runElectionTimers() {
	timers, now := &l.timers.elections, l.environment.Now
	l.expiredTimers = l.expiredTimers[:0]
	for timers.getDeadline() <= now {
		timer := (*timers)[0]
		heap.Pop(timers)
		if r := timer.replica; r.watchedDeadline == timer.deadline {
			r.watchedDeadline = 0
			l.expiredTimers = append(l.expiredTimers, r)
		}
	}
	for _, r := range l.expiredTimers {
		switch {
		case r.group == nil:
		case l.isElectionUrgent(r):
			l.runElectionTimer(r)
		case r.raft.GetLastIndex() == 0:
			l.queueInWindow(rejoinWindow, r) // it cannot campaign, and must not delay those that can
		case !r.raft.MayFindLeader():
			l.queueInWindow(retryWindow, r)
		default:
			l.queueInWindow(electionWindow, r)
		}
	}
	l.expiredTimers = Reuse(l.expiredTimers)
}

// isElectionUrgent reports whether the election timer of r bypasses the window. A replica that has refused a vote for its
// newer log may be blocking the calls of another host.
func (l *Loop) isElectionUrgent(r *replica) bool {
	return !l.hasManyGroups() || r.hasCalls && r.calls.CountRequests() > 0 || r.id == wire.CatalogGroup ||
		r.hasSlot(electionWindow) || r.raft.IsBlockingCandidate() || r.raft.IsCampaignAwaited()
}

// runElectionTimer reports whether the deadline of r had passed.
func (l *Loop) runElectionTimer(r *replica) bool {
	if r.raft.GetDeadline() > l.environment.Now || r.isAsleep && !r.raft.NeedsElectionTimer() {
		l.watchElection(r)
		return false
	}
	l.markDirty(r)
	r.raft.HandleDeadline()
	return true
}
