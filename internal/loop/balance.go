package loop

// rebalance moves a few leaderships to hosts that lead at least two groups fewer. It closes a sixteenth of the gap per
// tick, so that hosts which act at the same time do not overshoot. A slow host moves all of its leaderships.
func (l *Loop) rebalance() {
	e := &l.environment
	if l.config.DisableBalancing || e.Draining || e.LeaderCount == 0 {
		return
	}
	gap := 0
	for _, p := range l.peers {
		if l.isActive(p, e.ElectionTimeout/2) && !p.link.Unavailable && !p.link.Slow {
			gap = max(gap, e.LeaderCount-p.link.LeaderCount)
		}
	}
	limit := 1 + gap/16
	if e.Slow {
		limit = e.LeaderCount
	} else if gap < 2 {
		return
	}
	startedCount, start := 0, e.Random.IntN(len(l.running))
	for i := 0; i < len(l.running) && startedCount < limit; i++ {
		if r := l.running[(start+i)%len(l.running)]; r.raft.Rebalance(e.LeaderCount - startedCount) {
			startedCount++
			l.markDirty(r)
		}
	}
}
