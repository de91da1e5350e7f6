package engine

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/loop"
)

// round applies package hold to a host. A busy host starts its writes at least an interval apart. It takes its new calls,
// and sends each peer one frame with all its forwards, entries and reports, when a write ends or an interval after the
// previous frames. So a slow disk delays no forward and no append. The frames of the peers are processed as they arrive.
// See journal/two-clocks.md.
//
// Only the loop's goroutine uses it.
type round struct {
	// interval is the result of hold.ComputeHostInterval at the last send. While it is zero, nothing is held.
	interval time.Duration
	// disablesEarlyCommit says that the host serves a lone call among nearby peers. The copies of the acknowledgements
	// would then share no frame, and add a quarter to its packets.
	disablesEarlyCommit bool
	// plannedAt is the time of the current pass.
	plannedAt, sentAt, writeStartedAt time.Duration
	// isHolding says that frames and calls wait for getFrameDeadline.
	isHolding bool
	// isWriteHeld says that the latest step has left a write that was due.
	isWriteHeld bool
	// isWriting says that the last write has no result yet, and hasWriteResult that one has ended since the last send.
	isWriting, hasWriteResult bool
	// writeTime is the duration of the last write that has ended.
	writeTime time.Duration
}

// distantRoundCost is more than a round costs within a site.
const distantRoundCost = 2 * hold.MaxInterval

// getFrameDeadline returns the time at which held frames leave. They wait for the acknowledgements of a write that is
// shorter than the interval, which would otherwise need frames of their own.
func (r *round) getFrameDeadline() time.Duration {
	switch {
	case r.hasWriteResult:
		return r.sentAt
	case r.isWriteHeld && r.writeTime < r.interval:
		return r.writeStartedAt + 2*r.interval
	case r.isWriting && r.writeTime < r.interval:
		return max(r.sentAt, r.writeStartedAt) + r.interval
	}
	return r.sentAt + r.interval
}

func (r *round) observeEvents(events []loop.Event) {
	for _, event := range events {
		if result, isResult := event.(loop.WriteResult); isResult {
			r.isWriting, r.hasWriteResult, r.writeTime = false, true, result.Duration
		}
	}
}

// planStep returns what the step at now, which processes events, must hold.
func (r *round) planStep(now time.Duration, events []loop.Event) loop.Holds {
	r.observeEvents(events)
	r.plannedAt = now
	return loop.Holds{Frames: r.isHolding && now < r.getFrameDeadline(), Write: now < r.writeStartedAt+r.interval}
}

// recordOutput follows every step.
func (r *round) recordOutput(output *loop.Output) {
	r.isWriteHeld = output.IsWriteHeld
	if output.Write.Batch != nil {
		r.isWriting, r.writeStartedAt = true, r.plannedAt
	}
}

// finishSend follows the step that has released the frames. A step without any delays no other.
func (r *round) finishSend(demand loop.Demand, getSpareCores func(now time.Duration) float64) {
	r.isHolding, r.hasWriteResult = false, false
	if !demand.HasSentData {
		return
	}
	r.sentAt, r.interval = r.plannedAt, 0
	if demand.CallCount > 1 {
		r.interval = hold.ComputeHostInterval(demand.Load, getSpareCores(r.plannedAt))
	}
	r.isHolding = r.interval > 0
	r.disablesEarlyCommit = demand.CallCount <= 1 && demand.RoundCost < distantRoundCost
}

// limitDeadline returns the time of the next step, given the loop's own deadline.
func (r *round) limitDeadline(deadline time.Duration) time.Duration {
	if r.isWriteHeld {
		deadline = min(deadline, r.writeStartedAt+r.interval)
	}
	if r.isHolding {
		deadline = min(deadline, r.getFrameDeadline())
	}
	return deadline
}
