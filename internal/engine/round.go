package engine

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/loop"
)

// round applies package hold to a host. A busy host starts one write in each round. When that has completed, it takes
// its new calls, and sends each peer one frame with all its forwards, entries and reports. The frames of the peers are
// processed as they arrive. See journal/rounds.md.
//
// Only the loop's goroutine uses it.
type round struct {
	// interval is the result of hold.ComputeInterval at the last send. While it is zero, nothing is held.
	interval  time.Duration
	roundCost time.Duration // that of the interval
	startedAt time.Duration
	phase     phase
	// hasWritten says that a write has started in this round, and isWriting that the last write has no result yet.
	hasWritten, isWriting bool
}

type phase uint8

const (
	phaseIdle    phase = iota // the next input starts a round
	phaseWriting              // frames and calls wait for the write in flight, until getWriteDeadline
	phaseSent                 // frames, calls and a second write wait for the end of the interval
)

// getWriteDeadline returns the time at which frames stop waiting for a slow write.
func (r *round) getWriteDeadline() time.Duration {
	return r.startedAt + max(r.interval, hold.TimerResolution)
}

// isTimed reports whether the next round waits for a timer. Otherwise it begins once this one has sent its frames.
func (r *round) isTimed() bool { return r.interval >= hold.TimerResolution }

// distantRoundCost is more than a round costs within a site.
const distantRoundCost = 2 * hold.MaxInterval

// disablesEarlyCommit reports whether the host serves a lone call among nearby peers. The copies of the acknowledgements would
// then share no frame, and add a quarter to its packets.
func (r *round) disablesEarlyCommit() bool { return r.interval == 0 && r.roundCost < distantRoundCost }

func (r *round) recordWrite() { r.hasWritten, r.isWriting = true, true }

func (r *round) observeEvents(events []loop.Event) {
	for _, event := range events {
		if _, isResult := event.(loop.WriteResult); isResult {
			r.isWriting = false
		}
	}
}

// planStep returns what the step at now, which processes events, must hold.
func (r *round) planStep(now time.Duration, events []loop.Event) loop.Holds {
	r.observeEvents(events)
	if r.phase == phaseIdle || r.phase == phaseSent && now >= r.startedAt+r.interval {
		r.startedAt, r.phase, r.hasWritten = now, phaseWriting, false
		return loop.Holds{Frames: r.interval > 0} // this step shows whether there is anything to write
	}
	isDue := r.phase == phaseWriting && (!r.isWriting || now >= r.getWriteDeadline())
	return loop.Holds{Frames: !isDue, Write: r.hasWritten && r.isTimed()}
}

// finishSend follows the step that has released the frames. A round without work delays no other.
func (r *round) finishSend(demand loop.Demand) {
	r.phase = phaseIdle
	if !demand.HasSentData && !r.hasWritten {
		return
	}
	r.roundCost = demand.RoundCost
	if r.interval = hold.ComputeInterval(demand.CallCount, demand.RoundCost, demand.QueueDelay); r.isTimed() {
		r.phase = phaseSent
	}
}

// limitDeadline returns the time of the next step, given the loop's own deadline.
func (r *round) limitDeadline(deadline time.Duration) time.Duration {
	switch {
	case r.phase == phaseIdle:
		return deadline
	case r.phase == phaseSent:
		return min(deadline, r.startedAt+r.interval)
	case r.isWriting:
		return min(deadline, r.getWriteDeadline())
	}
	return r.startedAt
}
