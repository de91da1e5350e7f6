package loop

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
