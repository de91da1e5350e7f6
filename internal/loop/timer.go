package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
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
	if l.housekeeping.waiting.getLength() > 0 {
		return l.environment.Now
	}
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
	l.runHousekeeping()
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

// watchElection adds r to the election timer if its deadline precedes the next tick.
func (l *Loop) watchElection(r *replica) {
	t := &l.timers
	if deadline := r.raft.GetDeadline(); deadline < t.tickAt {
		t.electionAt = min(t.electionAt, deadline)
		if !r.isElectionWatched {
			r.isElectionWatched, t.elections = true, append(t.elections, r)
		}
	}
}

// watchTimers adds r to the timers that it needs before the next tick.
func (l *Loop) watchTimers(r *replica) {
	t, e := &l.timers, &l.environment
	l.watchElection(r)
	if !r.isNoticeQueued && r.raft.HasCommitNotices() {
		r.isNoticeQueued, t.notices = true, append(t.notices, r)
		t.noticeAt = min(t.noticeAt, e.Now+e.ElectionTimeout/200)
	}
}

func (l *Loop) tick() {
	l.tickDisk()
	l.tickCongestion()
	l.tickSaturation()
	l.tickHistory()
	l.dropStaleReads()
	l.finishHousekeeping()
	for _, r := range l.running {
		if r.raft.Tick() {
			l.markDirty(r)
		} else {
			l.watchElection(r)
		}
		l.queueHousekeeping(r)
	}
	l.tickSlowness()
	l.tickPeers()
	if cap(l.applyItems) > max(maxReusedElements, 16*l.peakApplyItems) && len(l.applyItems) == 0 {
		l.applyItems = nil
	}
	l.peakApplyItems = 0
	l.rebalance()
}
