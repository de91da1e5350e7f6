package loop

import "time"

// saturation tracks the share of time that the loop spends in steps.
type saturation struct {
	// isActive says that the loop is short of CPU time, so that work which no call waits for is done in batches.
	isActive        bool
	busyNanoseconds uint64
	tickedAt        time.Duration
	// starvedUntil is set by a late tick: a process that gets little CPU time can look idle.
	starvedUntil time.Duration
}

// tickSaturation sets isActive above a share of 45%, and clears it below 20%. The gap is wide, because
// the batching that the flag enables lowers the share.
func (l *Loop) tickSaturation() {
	s, e, busyNanoseconds := &l.saturation, &l.environment, l.stats.BusyNanoseconds.Load()
	share := float64(busyNanoseconds-s.busyNanoseconds) / float64(e.Now-s.tickedAt+1)
	s.isActive = share > 0.45 || s.isActive && share > 0.2
	if s.tickedAt != 0 && e.Now-s.tickedAt > 2*e.GetHeartbeatInterval() {
		s.starvedUntil = e.Now + 10*e.ElectionTimeout
	}
	s.busyNanoseconds, s.tickedAt = busyNanoseconds, e.Now
}
