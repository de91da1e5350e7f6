package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// timers holds the host's three timers. A replica with a healthy leader is in no list, and costs only its tick.
type timers struct {
	tickAt time.Duration
	// elections lists the replicas whose election deadline precedes the next tick.
	elections  []*replica
	electionAt time.Duration
	// notices lists the leaders that owe a follower the commit index.
	notices  []*replica
	noticeAt time.Duration
}

// maxCommitNotices is the number of groups above which a round of commit notices is left out. No call waits for them,
// and on a host that busy the next append or heartbeat carries the commit index at a fraction of the cost.
const maxCommitNotices = 16

// GetDeadline returns the time at which Step must run, even without input.
func (l *Loop) GetDeadline() time.Duration {
	t := &l.timers
	if l.isVerifying() {
		return t.tickAt
	}
	return min(t.tickAt, t.electionAt, t.noticeAt)
}

func (l *Loop) runTimers() {
	t, now := &l.timers, l.environment.Now
	if now >= t.tickAt {
		t.tickAt = now + l.environment.GetHeartbeatInterval()
		l.tick()
	}
	if now >= t.electionAt && !l.isVerifying() {
		t.electionAt = raft.Never
		t.elections = slices.DeleteFunc(t.elections, func(r *replica) bool {
			if deadline := r.raft.GetDeadline(); deadline > now && deadline < t.tickAt {
				t.electionAt = min(t.electionAt, deadline)
				return false
			} else if deadline <= now {
				r.raft.HandleDeadline()
				l.markDirty(r)
			}
			r.isElectionWatched = false
			return true
		})
	}
	if now >= t.noticeAt {
		for _, r := range t.notices {
			r.isNoticeQueued = false
			if len(t.notices) <= maxCommitNotices {
				r.raft.SendCommitNotices()
			}
		}
		t.notices, t.noticeAt = t.notices[:0], raft.Never
	}
}

// watchTimers adds r to the timers that it needs before the next tick.
func (l *Loop) watchTimers(r *replica) {
	t, e := &l.timers, &l.environment
	if deadline := r.raft.GetDeadline(); deadline < t.tickAt {
		t.electionAt = min(t.electionAt, deadline)
		if !r.isElectionWatched {
			r.isElectionWatched, t.elections = true, append(t.elections, r)
		}
	}
	if !r.isNoticeQueued && r.raft.HasCommitNotices() {
		r.isNoticeQueued, t.notices = true, append(t.notices, r)
		t.noticeAt = min(t.noticeAt, e.Now+e.ElectionTimeout/200)
	}
}

func (l *Loop) tick() {
	l.tickDisk()
	l.tickCongestion()
	l.tickHistory()
	l.dropStaleReads()
	for _, r := range l.running {
		l.tickReplica(r)
	}
	l.tickPeers()
	l.rebalance()
}

// idleTicksBeforeShrink is how long a replica keeps its empty buffers.
const idleTicksBeforeShrink = 20

func (l *Loop) tickReplica(r *replica) {
	l.observeApplied(r)
	l.tickApply(r)
	r.raft.Tick()
	l.tickRequests(r)
	r.raft.Evict(r.raft.Applied)
	l.tickSnapshots(r)
	l.tickReceive(r)
	if last := r.raft.GetLastIndex(); last != r.lastIndexAtTick {
		r.lastIndexAtTick, r.idleTicks = last, 0
	} else if r.idleTicks++; r.idleTicks%idleTicksBeforeShrink == 0 {
		r.raft.Shrink()
		r.proposals.pending.shrink()
		r.proposals.attempts.shrink()
		r.proposals.committed.shrink()
		r.reads.unconfirmed.shrink()
		r.reads.waiters.shrink()
	}
	l.publishView(r, true)
	l.markDirty(r)
}

// tickRequests enforces the deadline, drops cancelled calls, and lets rejected and lost requests be sent again.
// A call ends at the first tick after 1.75 election timeouts, which leaves the scheduler 0.15 of slack.
func (l *Loop) tickRequests(r *replica) {
	e := &l.environment
	expiredBefore := e.Now - e.ElectionTimeout*7/4
	r.filterRequests(func(call *request.Request) bool {
		if call.StartedAt <= expiredBefore && call.Kind != request.KindWaitApplied && call.Kind != request.KindSnapshot {
			call.Abort(request.ErrTimeout)
		}
		return !call.IsDone()
	})
	pending, operations := r.proposals.pending.getItems(), r.operations.getItems()
	for i := range pending {
		pending[i].rejectedTerm = 0
	}
	for i := range operations {
		operations[i].requestedTerm = 0
	}
	l.tickReads(r)
}
