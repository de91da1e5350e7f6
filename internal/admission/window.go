package admission

import "time"

const (
	// initialWindowBytes is about a dozen small proposals, because nothing is known about the cost of one.
	initialWindowBytes = 4 << 10
	// maxGain bounds the growth of a window in one round trip.
	maxGain = 64
	// The queueing delay that a window aims for, and the duration from which a backlog is no longer taken for a burst,
	// are these fractions of the election timeout.
	queueingDelayDivisor = 16
	burstDurationDivisor = 4
	// queuedWindows is the number of windows that may wait behind the one in flight, once a backlog has lasted.
	queuedWindows = 1
)

// Window limits the proposals of one replica that are dispatched and not yet applied. Such an entry must be replicated
// and applied even after its call has timed out, so it counts until then. Its zero value is ready for use.
type Window struct {
	usedBytes int
	// extraBytes is the limit minus initialWindowBytes.
	extraBytes int
	// latency is the one to expect after the last completion, at completedAt. limitSetAt is when one last set the
	// limit.
	latency, completedAt, limitSetAt time.Duration
	// backlogSince is the first of the consecutive completions that found proposals waiting, or zero.
	backlogSince time.Duration
	// hasFoundCapacity says that a completion of the current backlog has exceeded the target latency.
	hasFoundCapacity bool
}

// Completion describes the latest proposal that has been applied.
type Completion struct {
	// UsedBytes is the result of the proposal's Take: the work that had to finish with it or before it.
	UsedBytes int
	// CommitLatency runs from its dispatch to its commit, and ApplyLatency from there to its Apply.
	CommitLatency, ApplyLatency time.Duration
	// BaseLatency estimates the CommitLatency that the links and disks allow without a queue. FixedLatency is the part
	// of it that is known not to grow with the work.
	BaseLatency, FixedLatency time.Duration
	// IsUpperBound says that the state machine may have finished much earlier, without waking the loop.
	IsUpperBound bool
	// HasBacklog says that proposals are waiting for the window.
	HasBacklog bool
}

func (w *Window) getLimit() int { return initialWindowBytes + w.extraBytes }

// HasRoom reports whether another proposal, of any size, may be dispatched.
func (w *Window) HasRoom() bool { return w.usedBytes <= w.getLimit() }

// GetStallLimit returns a second limit on the bytes in flight, for a state machine that has kept a committed proposal
// waiting for waitTime. usedBytes is the result of that proposal's Take. Without it, a state machine that has become
// slow would be given everything that arrives before its first completion.
func GetStallLimit(electionTimeout, waitTime time.Duration, usedBytes int) int {
	return int(float64(usedBytes) * max(float64(electionTimeout/queueingDelayDivisor)/float64(waitTime+1), 1))
}

// GetUsedBytes returns the size of the proposals in flight.
func (w *Window) GetUsedBytes() int { return w.usedBytes }

// Take counts a dispatched proposal, and returns the bytes in flight with it.
func (w *Window) Take(size int) (usedBytes int) {
	w.usedBytes += size
	return w.usedBytes
}

// Release frees the room of a proposal that has been applied, or can no longer be.
func (w *Window) Release(size int) { w.usedBytes -= size }

// Complete sets the limit to the amount of work that would have finished at the target latency.
func (w *Window) Complete(now, electionTimeout time.Duration, c Completion) {
	// The target stays below the deadline of a call.
	base := min(max(c.BaseLatency, c.FixedLatency), electionTimeout*5/4)
	allowedDelay := max(electionTimeout/queueingDelayDivisor, min(base, electionTimeout*5/4-base)/2)
	latency := c.CommitLatency + c.ApplyLatency
	w.latency = min(latency, base+allowedDelay)
	// Latency grows at most in proportion to the work, so this gain cannot overshoot, even if base is wrong.
	gain := float64(base+allowedDelay) / float64(latency+1)
	wasDispatchedInBacklog := w.backlogSince != 0 && now-latency >= w.backlogSince
	w.hasFoundCapacity = c.HasBacklog && (w.hasFoundCapacity || gain < 1 && wasDispatchedInBacklog)
	if !w.hasFoundCapacity && gain > 1 {
		// On long links or slow disks that gain is small. A burst then needs the estimate that leaves out the fixed
		// part.
		delay := max(c.CommitLatency-c.FixedLatency, 0) + c.ApplyLatency
		gain = max(gain, float64(allowedDelay)/float64(delay+1))
	}
	limit := int(float64(c.UsedBytes) * min(gain, maxGain))
	if gain >= 1 || c.IsUpperBound {
		limit = max(limit, min(w.getLimit(), initialWindowBytes))
	}
	// A completion without measurable delay shows only that the capacity is at least this much.
	if gain < maxGain && !c.IsUpperBound || limit > w.getLimit() || now-w.limitSetAt > electionTimeout {
		w.extraBytes = limit - initialWindowBytes
		w.limitSetAt = now
	}
	w.completedAt = now
	if !c.HasBacklog {
		w.backlogSince = 0
	} else if w.backlogSince == 0 {
		w.backlogSince = now
	}
}

// Maintain forgets the capacity of a group that has been idle for an election timeout, and a backlog that is gone.
func (w *Window) Maintain(now, electionTimeout time.Duration, hasBacklog bool) {
	isOutdated := now-w.completedAt > electionTimeout
	if isOutdated && w.usedBytes == 0 {
		w.extraBytes = min(w.extraBytes, 0)
	}
	if isOutdated || !hasBacklog && w.usedBytes == 0 {
		w.backlogSince = 0
		w.hasFoundCapacity = false
	}
}

// GetQuotaLimit returns the value for GroupQuota.SetLimit. A burst, and the backlog of an election, drain by
// themselves, so there is a limit only once a backlog has lasted while proposals kept completing.
func (w *Window) GetQuotaLimit(electionTimeout time.Duration) int {
	if w.backlogSince == 0 || w.completedAt-w.backlogSince < electionTimeout/burstDurationDivisor {
		return 0
	}
	return max(w.usedBytes, w.getLimit()) + queuedWindows*w.getLimit() + 1
}

// GetExpectedLatency returns the time that a proposal of a backlog needs from its dispatch on. It is zero if there is
// no backlog, or if the group is completing nothing.
func (w *Window) GetExpectedLatency() time.Duration {
	if w.backlogSince == 0 {
		return 0
	}
	return w.latency
}
