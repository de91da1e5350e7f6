package engine

import "time"

// timerResolution is the shortest sleep of an idle Go process.
const timerResolution = time.Millisecond

// pacer makes a host start new work only once in each interval, where packets are expensive. Calls wait in the inbox, and
// forwarded entries in their batches. Answers never wait: there is only one for each batch. See journal/pacing.md.
type pacer struct {
	interval time.Duration
	// holdUntil is the end of the current interval, or zero. So the first call after a pause is not delayed.
	holdUntil      time.Duration
	hasStartedWork bool
}

func (p *pacer) isEnabled() bool { return p.interval >= timerResolution }

// finishInput follows the steps for the input that was taken at takenAt.
func (p *pacer) finishInput(takenAt time.Duration) {
	if takenAt < p.holdUntil {
		return
	}
	p.holdUntil = 0
	if p.hasStartedWork && p.isEnabled() {
		p.holdUntil = takenAt + p.interval
	}
}

// limitDeadline returns the time of the next step, given the loop's own deadline.
func (p *pacer) limitDeadline(deadline time.Duration) time.Duration {
	if p.holdUntil == 0 {
		return deadline
	}
	return min(deadline, p.holdUntil)
}
