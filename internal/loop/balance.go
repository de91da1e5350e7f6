package loop

// rebalance moves a few leaderships to hosts that lead at least two groups fewer. It closes a sixteenth of the gap per
// tick, so that hosts which act at the same time do not overshoot.
func (l *Loop) rebalance() {
	e := &l.environment
	if l.config.DisableBalancing || e.Draining || len(l.running) == 0 {
		return
	}
	gap := 0
	for _, link := range e.Links {
		if link.SharedAt == e.Now && !link.Down && !link.Unavailable {
			gap = max(gap, e.LeaderCount-link.LeaderCount)
		}
	}
	if gap < 2 {
		return
	}
	remaining, start := 1+gap/16, e.Random.IntN(len(l.running))
	for i := 0; i < len(l.running) && remaining > 0; i++ {
		if l.running[(start+i)%len(l.running)].raft.Rebalance() {
			remaining--
		}
	}
}

// SetDraining makes the host hand over its leaderships and avoid new ones, or ends that. Done is closed once the
// statistics reflect the change.
type SetDraining struct {
	Draining bool
	Done     chan<- struct{}
}

func (event SetDraining) handle(l *Loop) {
	l.draining = event.Draining
	l.stats.IsDraining.Store(l.draining)
	l.tickDisk()
	for _, r := range l.running {
		if l.draining && r.raft.IsLeader() {
			r.raft.StepDown()
			l.markDirty(r)
		}
	}
	// Peers must stop choosing this host at once, not at the next tick.
	for _, p := range l.peers {
		if p.link.SharedAt != 0 && !p.link.Down {
			p.isReplyDue = true
			l.environment.Enqueue(p.link)
		}
	}
	l.countHandovers()
	if event.Done != nil {
		close(event.Done)
	}
}

func (l *Loop) countHandovers() {
	count := int64(0)
	for _, r := range l.running {
		if r.raft.HasSuccessor() {
			count++
		}
	}
	l.stats.Handovers.Store(count)
}
