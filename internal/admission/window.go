package admission

import (
	"math"
	"time"
)

const (
	// initialWindowBytes is about a dozen small proposals, because nothing is known about the cost of one.
	initialWindowBytes = 4 << 10
	// unqueuedBytes in flight on a host take a few packets and one write, so they do not cause their commit latency.
	unqueuedBytes = 32 << 10
	// maxGain bounds the growth of a window in one round trip, and maxGainAtCapacity does so after a backlog has filled
	// the queues.
	maxGain, maxGainAtCapacity = 64, 2
	// The queueing delay that a window aims for, and the duration from which a backlog is no longer taken for a burst,
	// are these fractions of the election timeout.
	queueingDelayDivisor = 16
	burstDurationDivisor = 4
	// maxWeight bounds the multiple of that queueing delay which a window far below the host's mean may aim for.
	maxWeight = 4
)

// HostLoad sums the windows of one host. Its zero value is ready for use.
type HostLoad struct {
	usedBytes int
	// busyCount is the number of windows that have proposals in flight.
	busyCount int
	// completedAt is the time of the last completion in any window.
	completedAt time.Duration
	// takenBytes is the sum of all arguments of Window.Take.
	takenBytes int
	// BacklogBytes is the size of the proposals that wait for a window.
	BacklogBytes int
	// LogBytes counts the bytes that the host has passed to its log, for all groups and origins.
	LogBytes int
	// HasWaitingGroups says that proposals wait for room in the host's window.
	HasWaitingGroups bool
	// BaseLatency estimates the time that a forwarded proposal needs without a queue, also before any has committed.
	BaseLatency time.Duration
	window      hostWindow
	ceiling     ceiling
	commits     commitQueue
}

// Usage is the size of the proposals in flight, in one window and in all windows of its host.
type Usage struct {
	WindowBytes, HostBytes int32
}

// Window limits the proposals of one replica that are dispatched and not yet applied. Such an entry must be replicated
// and applied even after its call has timed out, so it counts until then. It is ready for use once Host is set.
type Window struct {
	Host *HostLoad

	// highBytes is the part of usedBytes that has a high priority.
	usedBytes, highBytes int
	// extraBytes is the limit minus initialWindowBytes.
	extraBytes int
	// All windows see the same spare capacity of the host. So that they do not each fill it, a window exceeds the
	// measuredBytes of its last completion only while the host is within hostLimitBytes.
	measuredBytes  int
	hostLimitBytes float64
	// latency is the one to expect after the last completion, at completedAt. limitSetAt is when one last set the
	// limit.
	latency, completedAt, limitSetAt time.Duration
	// backlogSince is the first of the consecutive completions that found proposals waiting, or zero.
	backlogSince time.Duration
	// overloadedUntil is the end of the limit on the quota, unless further demand beyond the window extends it.
	overloadedUntil time.Duration
	// saturatedSince is the first of the consecutive calls of Maintain with a backlog on a saturated host, or zero.
	saturatedSince time.Duration
	// hasFoundCapacity says that a completion of the current backlog has exceeded the target latency.
	hasFoundCapacity bool
	logShare         logShare
	// queueBytes, if it exceeds the limit, is the size of the proposals that may wait during an overload.
	queueBytes int
}

// Completion describes the latest proposal that has been applied.
type Completion struct {
	// Usage is the result of the proposal's Take: the work that had to finish with it or before it.
	Usage Usage
	// CommitLatency runs from its dispatch to its commit, and ApplyLatency from there to its Apply.
	CommitLatency, ApplyLatency time.Duration
	// BaseLatency estimates the CommitLatency that the links and disks allow without a queue. FixedLatency is the part
	// of it that is known not to grow with the work.
	BaseLatency, FixedLatency time.Duration
	// WriteTime is the recent duration of the host's own log writes.
	WriteTime time.Duration
	// IsUpperBound says that the state machine may have finished much earlier, without waking the loop.
	IsUpperBound bool
	// HasBacklog says that proposals are waiting for the window, and HasRefusal that the quota has refused one since the
	// previous completion.
	HasBacklog, HasRefusal bool
	// FollowsElection says that the term in which the previously completed proposal was dispatched has ended.
	FollowsElection bool
	// SpansElection says that the term in which this one was dispatched has ended.
	SpansElection bool
	// Size is the proposal's argument of Take, and AppliedBytes the sum of those that were applied with it.
	Size, AppliedBytes int
	// Index is the proposal's, and HasOtherGroups says that its group shares the host.
	Index          uint64
	HasOtherGroups bool
}

func (w *Window) getLimit() int { return initialWindowBytes + w.extraBytes }

// HasRoom reports whether another proposal, of any size, may be dispatched.
func (w *Window) HasRoom() bool {
	return w.usedBytes <= w.getLimit() &&
		(w.usedBytes <= max(w.measuredBytes, initialWindowBytes) || float64(w.Host.usedBytes) <= w.hostLimitBytes)
}

// GetStallLimit returns a second limit on the bytes in flight, for a state machine that has kept a committed proposal
// waiting for waitTime. usedBytes is that proposal's Usage.WindowBytes. Without it, a state machine that has become
// slow would be given everything that arrives before its first completion.
func GetStallLimit(electionTimeout, waitTime time.Duration, usedBytes int) int {
	return int(float64(usedBytes) * max(float64(electionTimeout/queueingDelayDivisor)/float64(waitTime+1), 1))
}

// GetUsedBytes returns the size of the proposals in flight.
func (w *Window) GetUsedBytes() int { return w.usedBytes }

// Take counts a dispatched proposal, and returns the bytes in flight with it.
func (w *Window) Take(size int) Usage {
	w.addBytes(size)
	w.Host.takenBytes += size
	w.logShare.countProposal(size)
	return Usage{WindowBytes: int32(w.usedBytes), HostBytes: int32(min(w.Host.usedBytes, math.MaxInt32))}
}

// Release frees the room of a proposal that has been applied, or can no longer be.
func (w *Window) Release(size int) {
	w.addBytes(-size)
	w.Host.ceiling.period.releasedBytes += size
}

func (w *Window) addBytes(size int) {
	w.Host.busyCount += min(w.usedBytes+size, 1) - min(w.usedBytes, 1)
	w.Host.usedBytes += size
	w.usedBytes += size
}

// Complete sets the limit to the amount of work that would have finished at the target latency.
func (w *Window) Complete(now, electionTimeout time.Duration, c Completion) {
	if c.Usage.HostBytes <= unqueuedBytes {
		// Otherwise jitter above the estimate would keep the window at a few proposals, and their backlog would last.
		c.BaseLatency = max(c.BaseLatency, min(c.CommitLatency, electionTimeout/burstDurationDivisor))
	}
	// A small window adds little to the queues that all groups share, so it tolerates a longer delay than a large one.
	// With one target for all, the windows would keep their ratios, and small groups would starve.
	usedBytes := float64(max(c.Usage.WindowBytes, 1))
	meanBytes := float64(w.Host.usedBytes-w.usedBytes) / float64(max(w.Host.busyCount, 1))
	target := newTarget(electionTimeout, &c, min(1+meanBytes/usedBytes, maxWeight))
	latency := c.CommitLatency + c.ApplyLatency
	w.latency = min(latency, target.latency)
	wasDispatchedInBacklog := w.backlogSince != 0 && now-latency >= w.backlogSince
	w.hasFoundCapacity = c.HasBacklog && (w.hasFoundCapacity || latency >= target.latency && wasDispatchedInBacklog)

	gain := w.computeGain(target, c.CommitLatency, c.ApplyLatency)
	if c.IsUpperBound { // the limit stays as it is, as far as any ApplyLatency up to the bound would allow
		gain = max(gain, min(float64(w.getLimit())/usedBytes, w.computeGain(target, c.CommitLatency, 0)))
	}
	if w.hasFoundCapacity {
		// Acknowledgements can arrive in bursts. A proposal that is dispatched within one seems to pass a full window at once.
		gain = min(gain, maxGainAtCapacity)
	}
	limit := int(usedBytes * min(gain, maxGain))
	if gain >= 1 || c.IsUpperBound {
		limit = max(limit, min(w.getLimit(), initialWindowBytes))
	}
	// A completion without measurable delay shows only that the capacity is at least this much.
	if gain < maxGain || limit > w.getLimit() || now-w.limitSetAt > electionTimeout {
		w.extraBytes = limit - initialWindowBytes
		w.limitSetAt = now
	}
	w.extraBytes = w.limitByShare(now, electionTimeout, &c, w.getLimit()) - initialWindowBytes
	w.measuredBytes = int(c.Usage.WindowBytes)
	hostGain := w.computeGain(newTarget(electionTimeout, &c, 1), c.CommitLatency, 0)
	w.hostLimitBytes = float64(c.Usage.HostBytes) * hostGain
	w.recordDemand(now, electionTimeout, &c)
	w.Host.recordCompletion(now, electionTimeout, &c, w.highBytes)
	w.Host.commits.recordCompletion(&c)
}

// target is the latency that a window aims for. It includes the queueing delay and Completion.FixedLatency.
type target struct {
	latency, delay, fixedLatency time.Duration
}

// newTarget returns a target with weight times the usual queueing delay. It stays below the deadline of a call.
func newTarget(electionTimeout time.Duration, c *Completion, weight float64) target {
	maxBase := maxTargetLatency.ToDuration(electionTimeout)
	base := min(max(c.BaseLatency, c.FixedLatency), maxBase)
	delay := max(time.Duration(weight*float64(electionTimeout/queueingDelayDivisor)), min(base, maxBase-base)/2)
	return target{latency: base + delay, delay: delay, fixedLatency: c.FixedLatency}
}

// computeGain returns the multiple of the measured work that would finish within t.
func (w *Window) computeGain(t target, commitLatency, applyLatency time.Duration) float64 {
	return t.computeGain(commitLatency, applyLatency, w.hasFoundCapacity)
}

func (t target) computeGain(commitLatency, applyLatency time.Duration, hasFoundCapacity bool) float64 {
	// Latency grows at most in proportion to the work, so this gain cannot overshoot, even if the base is wrong.
	gain := float64(t.latency) / float64(commitLatency+applyLatency+1)
	if hasFoundCapacity || gain <= 1 {
		return gain
	}
	// On long links or slow disks that gain is small. A burst then needs the estimate that leaves out the fixed part.
	return max(gain, float64(t.delay)/float64(max(commitLatency-t.fixedLatency, 0)+applyLatency+1))
}

// recordDemand starts an overload once a backlog has lasted. A burst, and the backlog of an election, drain by
// themselves. Refusals then keep the backlog short, so they extend the overload as it does.
func (w *Window) recordDemand(now, electionTimeout time.Duration, c *Completion) {
	if c.FollowsElection && w.backlogSince != 0 {
		// The wait for this commit says nothing about the capacity. The backlog keeps its earlier duration, or short
		// terms would hide an overload.
		w.backlogSince += max(now-c.ApplyLatency-w.completedAt, 0)
	}
	w.completedAt = now
	w.Host.completedAt = now
	if !c.HasBacklog {
		w.backlogSince = 0
	} else if w.backlogSince == 0 {
		w.backlogSince = now
	}
	burstDuration := electionTimeout / burstDurationDivisor
	isContinued := now < w.overloadedUntil && (c.HasBacklog || c.HasRefusal)
	if isContinued || c.HasBacklog && now-w.backlogSince >= burstDuration {
		w.overloadedUntil = now + w.latency + burstDuration
	}
}

// Maintain forgets the capacity of a group that has been idle for an election timeout, and a backlog that is gone.
// isSaturated says that the host is short of CPU time. If it then completes nothing, a backlog is an overload too. A
// host that is cut off has little to do, so its calls keep waiting.
func (w *Window) Maintain(now, electionTimeout time.Duration, hasBacklog, isSaturated bool) {
	isOutdated := now-w.completedAt > electionTimeout
	if isOutdated && w.usedBytes == 0 {
		w.extraBytes = min(w.extraBytes, 0)
	}
	if w.usedBytes == 0 && now >= w.overloadedUntil || isOutdated {
		w.overloadedUntil = 0
	}
	if isOutdated || !hasBacklog && w.usedBytes == 0 {
		w.backlogSince = 0
		w.hasFoundCapacity = false
	}
	switch burstDuration := electionTimeout / burstDurationDivisor; {
	case !hasBacklog || !isSaturated:
		w.saturatedSince = 0
	case w.saturatedSince == 0:
		w.saturatedSince = now
	case now-max(w.saturatedSince, w.Host.completedAt) >= 2*burstDuration:
		w.overloadedUntil = now + burstDuration
	}
}

// GetQuotaLimit returns the value for GroupQuota.SetLimit. During an overload, the proposals of one usual queueing delay
// may wait behind those in flight.
func (w *Window) GetQuotaLimit() int {
	if w.completedAt >= w.overloadedUntil {
		return 0
	}
	return max(w.usedBytes, w.getLimit()) + max(w.getLimit(), w.queueBytes) + 1
}

// GetExpectedLatency returns the time that a proposal of a backlog needs from its dispatch on. It is zero if there is
// no backlog, or if the group is completing nothing.
func (w *Window) GetExpectedLatency() time.Duration {
	if w.backlogSince == 0 {
		return 0
	}
	return w.latency
}
