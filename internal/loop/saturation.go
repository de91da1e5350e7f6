package loop

import "time"

// saturation tracks the share of time that the loop spends in steps.
type saturation struct {
	busyNanoseconds uint64
	tickedAt        time.Duration
	// starvedUntil is set by a late tick: a process that gets little CPU time can look idle.
	starvedUntil time.Duration
}

// tickSaturation sets Environment.IsSaturated above a share of 45%, and clears it below 20%. The gap is wide, because
// the batching that the flag enables lowers the share.
func (l *Loop) tickSaturation() {
	s, e, busyNanoseconds := &l.saturation, &l.environment, l.stats.BusyNanoseconds.Load()
	share := float64(busyNanoseconds-s.busyNanoseconds) / float64(e.Now-s.tickedAt+1)
	e.IsSaturated = share > 0.45 || e.IsSaturated && share > 0.2
	if s.tickedAt != 0 && e.Now-s.tickedAt > 2*e.GetHeartbeatInterval() {
		s.starvedUntil = e.Now + 10*e.ElectionTimeout
	}
	s.busyNanoseconds, s.tickedAt = busyNanoseconds, e.Now
}
