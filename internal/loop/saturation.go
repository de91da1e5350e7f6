package loop

import "time"

// saturation tracks how short of CPU time the loop is: by the share of time that it spends in steps, and by the
// lateness of its ticks, because a process that gets little CPU time can look idle.
type saturation struct {
	// isActive says that the loop is short of CPU time, so that work which no call waits for is done in batches.
	isActive        bool
	busyNanoseconds uint64
	// lateTickAt is the time of the last tick that was late by more than its interval, or zero.
	lateTickAt time.Duration
	// starvedUntil is set by the second late tick in a short time. A pause of the process causes only one.
	starvedUntil time.Duration
	// totalLateness is the sum of the ticks' lateness, and peakLateness its maximum, which decays by a sixteenth a tick.
	totalLateness, peakLateness time.Duration
}

// tickSaturation sets isActive above a share of 45%, and clears it below 20%. The gap is wide, because
// the batching that the flag enables lowers the share.
func (l *Loop) tickSaturation() {
	s, e, busyNanoseconds := &l.saturation, &l.environment, l.stats.BusyNanoseconds.Load()
	share := float64(busyNanoseconds-s.busyNanoseconds) / float64(e.Now-l.getPreviousTickTime()+1)
	s.isActive = share > 0.45 || s.isActive && share > 0.2
	if l.getPreviousTickTime() != 0 {
		lateness := max(0, e.Now-l.timers.tickAt)
		s.totalLateness, s.peakLateness = s.totalLateness+lateness, max(lateness, s.peakLateness*15/16)
		if lateness > e.GetHeartbeatInterval() {
			if l.hasLateTickWithin(3 * e.ElectionTimeout) {
				s.starvedUntil = e.Now + 3*e.ElectionTimeout
			}
			s.lateTickAt = e.Now
		}
	}
	s.busyNanoseconds = busyNanoseconds
}

func (l *Loop) isShortOfCPU() bool {
	return l.congestion.isActive || l.saturation.isActive || l.hasLateTickWithin(10*l.environment.ElectionTimeout)
}

func (l *Loop) hasLateTickWithin(duration time.Duration) bool {
	return l.saturation.lateTickAt != 0 && l.environment.Now-l.saturation.lateTickAt < duration
}

// getRunningTime returns a clock that stops while a tick is overdue. The disk and the state machines are timed by it:
// when the loop waits for a core, so do they.
func (l *Loop) getRunningTime() time.Duration { return l.environment.Now - l.saturation.totalLateness }
