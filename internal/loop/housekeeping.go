package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
)

const (
	// housekeepingPerStep is the number of replicas by which a step works ahead.
	housekeepingPerStep = 32
	// idleTickInterval is the number of heartbeat intervals between two housekeepings of an idle replica.
	idleTickInterval = 8
)

// housekeeping spreads the replicas' periodic work over the steps in the first three quarters of a tick. Done at once, it
// would stall a host with thousands of groups for milliseconds.
type housekeeping struct {
	waiting    fifo.Queue[housekeepingItem]
	totalCount int
	startedAt  time.Duration
	tickCount  uint64
}

// housekeepingItem is a queued replica. isDue says that it gets its housekeeping even if it is idle.
type housekeepingItem struct {
	replica *replica
	isDue   bool
}

func (h *housekeeping) push(r *replica, isDue bool) {
	h.waiting.Push(housekeepingItem{replica: r, isDue: isDue})
	h.totalCount++
}

// queueHousekeeping queues r, unless it is idle, has no traffic and is not due. It reports whether it did.
func (l *Loop) queueHousekeeping(r *replica) bool {
	h := &l.housekeeping
	// An idle replica gets here once per round, so exactly once in any TicksPerRound consecutive ticks.
	roundIntervals := l.environment.TicksPerRound * l.timers.intervalCount
	isDue := (h.tickCount+uint64(r.id))%idleTickInterval < uint64(roundIntervals)
	isNeeded := !r.isIdle || r.hasTraffic || isDue
	if isNeeded {
		h.push(r, isDue)
	}
	return isNeeded
}

// restartHousekeeping completes the previous tick's work and begins the next.
func (l *Loop) restartHousekeeping() {
	h := &l.housekeeping
	l.serveHousekeeping(h.waiting.GetLength())
	h.totalCount = 0
	h.startedAt = l.environment.Now
	h.tickCount += uint64(l.timers.intervalCount)
}

// getHousekeepingDeadline returns the time at which the queue needs a step. A write or a hold ends with one anyway.
func (l *Loop) getHousekeepingDeadline() time.Duration {
	e := &l.environment
	switch {
	case l.housekeeping.waiting.GetLength() == 0:
		return raft.Never
	case l.disk.isWriting() || l.holds.Holds != (Holds{}):
		return max(e.Now, l.housekeeping.startedAt+l.getHousekeepingDuration())
	}
	return e.Now
}

func (l *Loop) getHousekeepingDuration() time.Duration {
	return l.environment.GetHeartbeatInterval() * 3 / 4
}

// runHousekeeping serves the current step's share of the queue. A host that has nothing to write works ahead.
func (l *Loop) runHousekeeping() {
	h := &l.housekeeping
	if waitingCount := h.waiting.GetLength(); waitingCount > 0 {
		elapsedShare := min(1, float64(l.environment.Now-h.startedAt)/float64(l.getHousekeepingDuration()))
		count := waitingCount + housekeepingPerStep - int(float64(h.totalCount)*(1-elapsedShare))
		if !l.disk.isWriting() && !l.isWriteDue() {
			count = max(count, housekeepingPerStep)
		}
		l.serveHousekeeping(min(waitingCount, max(count, 0)/prefetchChunkLength*prefetchChunkLength))
	}
}

func (l *Loop) serveHousekeeping(count int) {
	waiting := &l.housekeeping.waiting
	for items := range slices.Chunk(waiting.GetItems()[:count], prefetchChunkLength) {
		prefetchMaintenance(items)
		for _, item := range items {
			if r := item.replica; r.group != nil && (item.isDue || !r.isIdle || !l.finishTraffic(r)) {
				l.maintainReplica(r)
			}
		}
	}
	waiting.Drop(count)
}

// maintainReplica is the housekeeping of one running replica.
func (l *Loop) maintainReplica(r *replica) {
	l.observeApplied(r)
	r.raft.MaintainHeadroom()
	l.updateFaults(r)
	l.updateWeight(r)
	l.yieldToPreferredLeader(r)
	r.calls.ResolveAttempts()
	l.dispatchApply(r)
	r.calls.MaintainWindow()
	r.calls.ExpireRequests()
	r.hasCalls = r.calls.CountRequests() > 0
	r.calls.EnableRetries()
	r.evictEntries()
	l.expireReplayChunk(r)
	l.maintainSnapshots(r)
	l.maintainStateMachine(r)
	l.maintainTransfer(r)
	l.publishView(r, true)
	r.raft.Shrink()
	r.calls.Shrink()
	r.isIdle, r.hasTraffic = l.hasNothingInProgress(r), r.hasDeferredCommands()
	if !r.isIdle && !r.raft.IsDormant() {
		l.markDirty(r)
	} else if r.isAsleep && !l.canSleep(r) {
		l.wakeReplica(r)
	}
	r.reviewOmittedTicks()
}

// hasNothingInProgress reports whether only a message, a call or a completion can give r work. Each of those ends its
// idleness, or counts as traffic.
func (l *Loop) hasNothingInProgress(r *replica) bool {
	last := r.raft.GetLastIndex()
	isLeaderless := r.raft.GetLeader() == 0 && l.hasManyGroups()
	if isLeaderless {
		last = r.raft.GetCommit() // only a leader can decide on the later entries
	}
	if isLeaderless && r.applier.isQueued {
		last = r.raft.GetApplied() // after a restart, the housekeeping of the whole queue would leave no time for the replay
	}
	if r.hasWorkUpTo(last) || r.raft.GetFirstInMemory() <= last && !isLeaderless {
		return false
	}
	isHealthy := !r.raft.HasApplyFault() && (r.raft.GetLeader() != 0 || isLeaderless) && !r.raft.HasUnpromotedMember() &&
		l.disk.err == nil
	return (isHealthy || r.raft.IsDormant()) && !r.stored.hasNewBase && !r.snapshots.hasWork(l.environment.Now) &&
		!l.receiver.IsReceiving(r.id)
}

// hasWorkUpTo reports whether r has a flush due, a call, or an unapplied entry up to index.
func (r *replica) hasWorkUpTo(index uint64) bool {
	return r.isDirty || r.calls.CountRequests() > 0 || r.raft.GetApplied() != index
}

// endIdleness makes the next tick run the housekeeping of every replica, which publishes a change of the host's state.
func (l *Loop) endIdleness() {
	for _, r := range l.running {
		l.requestHousekeeping(r)
	}
}
