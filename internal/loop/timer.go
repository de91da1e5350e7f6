package loop

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/raft"
)

// timers holds the host's timers. A replica with a healthy leader is in no list, and costs only its Tick.
type timers struct {
	tickAt time.Duration
	// intervalCount is the number of heartbeat intervals from the last tick to the next, and hasWork says that a
	// replica has been flushed since the last. See idle.go.
	intervalCount int
	hasWork       bool
	elections     electionTimers
	// ticks holds the most recent ticks, latest first.
	ticks [maxTicksPerRound]tickRecord
	// heartbeatsAt is the time of the last tick that has not omitted its heartbeats.
	heartbeatsAt time.Duration
	// notices lists the leaders that owe a follower the commit index.
	notices     []*replica
	noticeAt    time.Duration
	linkCheckAt time.Duration
	// exchangeAt is at or before the earliest raft.Environment.GetExchangeDeadline.
	exchangeAt time.Duration
}

// GetDeadline returns the time at which Step must run, even without input.
func (l *Loop) GetDeadline() time.Duration {
	t := &l.timers
	deadline := min(t.tickAt, t.exchangeAt, l.getHousekeepingDeadline())
	if len(l.environment.FlushDue) > 0 || l.hasWindowWork() {
		return l.environment.Now
	}
	if l.priority.IsPossiblyLate() {
		deadline = min(deadline, l.environment.Now+leadership.WaitProbeInterval)
	}
	if l.peers.IsVerifying() {
		return deadline
	}
	if !l.holds.Frames {
		deadline = min(deadline, t.noticeAt, l.environment.GetReadQueryDeadline())
	}
	return min(deadline, t.elections.getDeadline(), t.linkCheckAt, l.environment.GetFastQuorumDeadline())
}

func (l *Loop) runTimers() {
	t := &l.timers
	now := l.environment.Now
	if now >= t.exchangeAt {
		l.expireExchanges()
	}
	if now >= t.tickAt {
		l.tick()
	}
	l.runHousekeeping()
	if now >= t.linkCheckAt {
		l.checkLinks()
	}
	if now >= t.elections.getDeadline() && !l.peers.IsVerifying() {
		l.runElectionTimers()
	}
	l.admitToWindows()
	if now >= t.noticeAt {
		l.sendCommitNotices()
	}
}

func (l *Loop) sendCommitNotices() {
	t := &l.timers
	for _, r := range t.notices {
		r.isNoticeQueued = false
		r.raft.SendCommitNotices()
	}
	l.environment.SendPostponedMessages()
	t.notices = t.notices[:0]
	t.noticeAt = raft.Never
}

// watchTimers adds r to the timers that it needs before the next tick.
func (l *Loop) watchTimers(r *replica) {
	t := &l.timers
	l.watchElection(r)
	if !r.isNoticeQueued && r.raft.HasCommitNotices() {
		r.isNoticeQueued = true
		t.notices = append(t.notices, r)
		l.scheduleCommitNotices()
	}
}

func (l *Loop) scheduleCommitNotices() {
	l.timers.noticeAt = min(l.timers.noticeAt, l.environment.Now+l.getNoticeDelay())
}

// A host with many groups serves a share of them at each tick, so that a round of heartbeats takes up to
// maxTicksPerRound ticks. At 30,000 groups, one round per tick would take a whole core.
const (
	defaultGroupsPerTick = 2500
	maxTicksPerRound     = 3
)

func (l *Loop) getGroupsPerTick() int { return cmp.Or(l.config.GroupsPerTick, defaultGroupsPerTick) }

type tickRecord struct {
	time time.Duration
	step uint64
}

// getRoundStart returns the earliest of the recent ticks that together have served every replica.
func (l *Loop) getRoundStart() tickRecord { return l.timers.ticks[l.environment.TicksPerRound-1] }

// isShared reports whether a running replica has the host of link in its membership.
func (l *Loop) isShared(link *raft.Link) bool {
	return link.SharedAt != 0 && link.SharedAt >= l.getRoundStart().time
}

// tick does the host's periodic work, runs Tick on this tick's share of the replicas, and queues their housekeeping.
func (l *Loop) tick() {
	t := &l.timers
	e := &l.environment
	copy(t.ticks[1:], t.ticks[:])
	t.ticks[0] = tickRecord{time: e.Now, step: l.stepCount}
	e.TicksPerRound = min(1+len(l.running)/l.getGroupsPerTick(), maxTicksPerRound)
	e.TickedAt.Store(int64(e.Now))
	l.tickDisk()
	l.detectPause()
	l.tickLeadership()
	l.peers.Tick()
	t.intervalCount = l.selectTickIntervals()
	t.hasWork = false
	t.tickAt = e.Now + time.Duration(t.intervalCount)*e.GetHeartbeatInterval()
	l.planHeartbeats()
	l.tickPacing()
	l.dropStaleReads()
	e.TickBatches()
	l.tickReadQueries()
	l.calls.UpdateBaseLatency()
	l.restartHousekeeping()
	e.TickSharedLinks()
	l.expireSlots()
	l.sweepSleepers()
	l.tickAwakeReplicas()
	l.tickPeers()
	l.shrinkApplyItems()
	l.rebalance()
}

func (l *Loop) tickAwakeReplicas() {
	awake := l.awake[:0]
	for replicas := range slices.Chunk(l.awake, maxTicksPerRound*prefetchChunkLength) {
		prefetchTicks(replicas)
		for _, r := range replicas {
			if r.isListedAsAwake = r.group != nil && l.tickReplica(r); r.isListedAsAwake {
				awake = append(awake, r)
			}
		}
	}
	clear(l.awake[len(awake):])
	l.awake = awake
}

// tickReplica is the part of a tick for r. It reports whether r stays awake.
func (l *Loop) tickReplica(r *replica) bool {
	e := &l.environment
	if l.omitTick(r) {
		l.queueHousekeeping(r)
		return true
	}
	isDue := l.getTickPhase(r, e.TicksPerRound) == 0
	if isDue = isDue || r.mayHaveSlot && r.raft.IsLeader(); isDue { // a rejoin takes several Ticks
		needsFlush := r.raft.Tick()
		l.releaseFinishedSlots(r)
		if l.sleepIfIdle(r) {
			return false
		}
		if r.raft.HasDeferredRejoin() {
			l.queueInWindow(rejoinWindow, r)
		}
		if needsFlush {
			l.markDirty(r)
		} else {
			l.watchElection(r)
			l.planOmittedTicks(r)
		}
	}
	// Only the deadlines of calls need every tick. After a restart, the others would leave the loop no time.
	if isDue || r.hasCalls && e.Now-r.callsSince >= minExpiringCallAge.ToDuration(e.ElectionTimeout) && !r.applier.isWaiting {
		// On an idle host, the next housekeeping may come more than an election timeout after the published contact.
		if !l.queueHousekeeping(r) && (r.raft.IsLeader() || l.timers.intervalCount > 1) {
			l.publishProgress(r)
		}
	}
	return true
}

// getTickPhase returns the position of the current tick in a cycle of tickCount ticks. It spreads the replicas evenly.
func (l *Loop) getTickPhase(r *replica, tickCount int) int {
	return int((uint64(r.group.RunningIndex) + l.housekeeping.tickCount) % uint64(tickCount))
}
