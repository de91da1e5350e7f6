package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

const (
	// housekeepingPerStep is the least number of replicas that one step serves.
	housekeepingPerStep = 32
	// idleTickInterval is the number of ticks between two housekeepings of a replica that has nothing in progress.
	idleTickInterval = 8
)

// housekeeping spreads the replicas' periodic work over the steps in the first quarter of a tick. Done at once, it
// would stall a host with thousands of groups for milliseconds.
type housekeeping struct {
	waiting    queue[*replica]
	totalCount int
	startedAt  time.Duration
	tickCount  uint64
}

func (l *Loop) queueHousekeeping(r *replica) {
	h := &l.housekeeping
	if !r.isIdle || (h.tickCount+uint64(r.id))%idleTickInterval < uint64(l.environment.TicksPerRound) ||
		r.raft.IsRedundant() != r.publishedRedundant {
		h.waiting.push(r)
		h.totalCount++
	} else if r.raft.IsLeader() {
		r.publishProgress()
	}
}

// finishHousekeeping completes the previous tick's work and begins the next.
func (l *Loop) finishHousekeeping() {
	h := &l.housekeeping
	l.serveHousekeeping(h.waiting.getLength())
	h.totalCount, h.startedAt = 0, l.environment.Now
	h.tickCount++
}

func (l *Loop) runHousekeeping() {
	h, e := &l.housekeeping, &l.environment
	if waitingCount := h.waiting.getLength(); waitingCount > 0 {
		elapsedShare := min(1, 4*float64(e.Now-h.startedAt)/float64(e.GetHeartbeatInterval()))
		overdueCount := waitingCount - int(float64(h.totalCount)*(1-elapsedShare))
		l.serveHousekeeping(min(waitingCount, max(housekeepingPerStep, overdueCount)))
	}
}

func (l *Loop) serveHousekeeping(count int) {
	waiting := &l.housekeeping.waiting
	for _, r := range waiting.getItems()[:count] {
		if r.group != nil {
			l.tickReplica(r)
		}
	}
	waiting.drop(count)
}

func (l *Loop) tickReplica(r *replica) {
	l.observeApplied(r)
	l.tickApply(r)
	l.resolveAttempts(r)
	l.dispatchApply(r)
	l.tickRequests(r)
	r.raft.Evict(r.raft.Applied)
	l.tickSnapshots(r)
	l.tickReceive(r)
	l.publishView(r, true)
	wasIdle := r.isIdle
	if r.isIdle = l.hasNothingInProgress(r); !r.isIdle {
		l.markDirty(r)
	} else if wasIdle {
		r.shrink()
	}
}

// hasNothingInProgress reports whether only a message, a call or a completion can give r work. Each of those marks it
// dirty, which ends its idleness.
func (l *Loop) hasNothingInProgress(r *replica) bool {
	p, s, last := &r.raft, &r.snapshots, r.raft.GetLastIndex()
	return !r.isDirty && r.countRequests() == 0 && p.Applied == last && p.GetFirstInMemory() > last && !p.Unfit &&
		p.GetLeader() != 0 && !p.HasUnpromotedMember() && l.disk.err == nil && !r.stored.hasNewBase &&
		s.compactIndex == 0 && s.receive == nil && !s.isRequested && !s.isDamaged && l.environment.Now >= s.retryAt
}

// shrink frees the buffers of an idle replica.
func (r *replica) shrink() {
	r.raft.Shrink()
	r.proposals.pending.shrink()
	r.proposals.attempts.shrink()
	r.proposals.committed.shrink()
	r.reads.unconfirmed.shrink()
	r.reads.waiters.shrink()
}

// tickRequests enforces the deadline, drops cancelled calls, and lets rejected and lost requests be sent again.
// A call ends at the first housekeeping after 1.7 election timeouts, which leaves the scheduler 0.175 of slack.
// A host that is short of CPU time needs more slack, and ends it after 1.4.
func (l *Loop) tickRequests(r *replica) {
	e := &l.environment
	expiredBefore := e.Now - e.ElectionTimeout*17/10
	if l.congestion.isActive || e.IsSaturated {
		expiredBefore = e.Now - e.ElectionTimeout*14/10
	}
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
