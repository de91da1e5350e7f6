package loop

// SetDraining makes the host hand over its leaderships and avoid new ones, or ends that. Done is closed once the
// statistics reflect the change.
type SetDraining struct {
	Draining bool
	Done     chan<- struct{}
}

func (event SetDraining) handle(l *Loop) {
	l.priority.IsDraining = event.Draining
	l.stats.IsDraining.Store(event.Draining)
	l.updatePriority()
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
