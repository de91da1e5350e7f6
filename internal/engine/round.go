package engine

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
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
	// allowsOverlap is wal.Log.SupportsOverlap.
	allowsOverlap bool
	// plannedAt is the time of the current pass.
	plannedAt, sentAt, writeStartedAt time.Duration
	// isHolding says that frames and calls wait for getFrameDeadline.
	isHolding bool
	// isWriteHeld says that the latest step has left a write that was due.
	isWriteHeld bool
	// writeCount is the number of writes without a result. hasWriteResult says that one has ended since the last send.
	writeCount     int
	hasWriteResult bool
	// writeTime is the duration of the last write that has ended, and meanWriteTime a moving average.
	writeTime, meanWriteTime time.Duration
}

// minWriteSpacing is the least time between the starts of overlapping writes. It keeps a host at 2,000 writes a second, below
// the 3,000 operations of a small cloud volume. A faster disk gains less from an overlap than the handover to a worker costs.
const minWriteSpacing = 500 * time.Microsecond

// getMaxWriteCount returns how many writes may be in flight.
func (r *round) getMaxWriteCount() int {
	if !r.allowsOverlap || r.interval == 0 || r.meanWriteTime < max(r.interval*3/4, minWriteSpacing*3/2) {
		return 1
	}
	return raft.MaxWritesInFlight
}

// getWriteDeadline returns the time from which the next write may start. Overlapping writes are spread evenly.
func (r *round) getWriteDeadline() time.Duration {
	if r.writeCount == 0 {
		return r.writeStartedAt + r.interval
	}
	return r.writeStartedAt + max(r.interval, minWriteSpacing, min(r.meanWriteTime/raft.MaxWritesInFlight, hold.MaxInterval))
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
	case r.writeCount > 0 && r.writeTime < r.interval:
		return max(r.sentAt, r.writeStartedAt) + r.interval
	}
	return r.sentAt + r.interval
}

func (r *round) observeEvents(events []loop.Event) {
	for _, event := range events {
		if result, isResult := event.(loop.WriteResult); isResult {
			r.writeCount, r.hasWriteResult, r.writeTime = max(r.writeCount-1, 0), true, result.Duration
			r.meanWriteTime += (result.Duration - r.meanWriteTime) / 16
		}
	}
}

// planStep returns what the step at now, which processes events, must hold.
func (r *round) planStep(now time.Duration, events []loop.Event) loop.Holds {
	r.observeEvents(events)
	r.plannedAt = now
	return loop.Holds{Frames: r.isHolding && now < r.getFrameDeadline(), Write: r.isWriteEarly(now)}
}

func (r *round) isWriteEarly(now time.Duration) bool {
	return now < r.writeStartedAt+r.interval || r.getMaxWriteCount() > 1 && now < r.getWriteDeadline()
}

// recordOutput follows every step.
func (r *round) recordOutput(output *loop.Output) {
	r.isWriteHeld, r.writeCount = output.IsWriteHeld, output.WriteCount
	if output.Write.Batch != nil {
		r.writeStartedAt = r.plannedAt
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
		deadline = min(deadline, r.getWriteDeadline())
	}
	if r.isHolding {
		deadline = min(deadline, r.getFrameDeadline())
	}
	return deadline
}
