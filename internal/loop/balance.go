package loop

import "time"

// balance records the number of hosts that can lead, the highest leader count among them, and when either last changed.
type balance struct {
	hostCount, highestCount int
	changedAt               time.Duration
}

// rebalance moves a few leaderships to hosts that lead at least two groups fewer. A slow host moves all of its
// leaderships.
func (l *Loop) rebalance() {
	e := &l.environment
	if l.config.DisableBalancing || e.Draining || e.LeaderCount == 0 {
		return
	}
	limit, targetCount := e.LeaderCount, e.LeaderCount
	if !e.Slow {
		limit, targetCount = l.planTransfers()
	}
	if limit <= 0 {
		return
	}
	startedCount, start := 0, e.Random.IntN(len(l.running))
	for i := 0; i < len(l.running) && startedCount < limit; i++ {
		if r := l.running[(start+i)%len(l.running)]; r.raft.Rebalance(min(targetCount+1, e.LeaderCount-startedCount)) {
			startedCount++
			l.markDirty(r)
		}
	}
}

// planTransfers returns how many leaderships the host may move in this tick, and the leader count that a recipient may
// reach. The limit is a sixteenth of the gap to the least loaded peer, so that hosts which act at the same time do not
// overshoot. While the most loaded host may still hand over, no transfer takes either side past the mean, because a
// second one would have to undo it.
func (l *Loop) planTransfers() (limit, targetCount int) {
	e, b := &l.environment, &l.balance
	lowest, highest, total, hostCount := e.LeaderCount, e.LeaderCount, e.LeaderCount, 1
	for _, p := range l.peers {
		if l.isActive(p, e.ElectionTimeout/2) && !p.link.Unavailable && !p.link.Slow {
			count := p.link.LeaderCount
			lowest, highest, total, hostCount = min(lowest, count), max(highest, count), total+count, hostCount+1
		}
	}
	if hostCount != b.hostCount || highest != b.highestCount {
		*b = balance{hostCount: hostCount, highestCount: highest, changedAt: e.Now}
	}
	switch gap := e.LeaderCount - lowest; {
	case gap < 2:
		return 0, 0
	case e.Now-b.changedAt < e.ElectionTimeout:
		mean := (total + hostCount - 1) / hostCount // rounded up, because no host counts a transfer in progress
		return min(1+gap/16, e.LeaderCount-mean), mean
	default:
		return 1 + gap/16, e.LeaderCount
	}
}
