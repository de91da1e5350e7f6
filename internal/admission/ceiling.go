package admission

import "time"

const (
	// ceilingPeriodDivisor gives the least part of the election timeout between two decisions of a ceiling.
	ceilingPeriodDivisor = 128
	// minCeilingBytes admits one proposal at a time in each group.
	minCeilingBytes = 64
	// A new ceiling adds an eighth of the election timeout to its target, which falls to zero in half of one. A burst or a step in the
	// load can open its windows meanwhile.
	onsetDelayDivisor, onsetDurationDivisor = 8, 2
	// minBriefGain bounds its fall until the latency has exceeded the target for the usual queueing delay. A stall of the host
	// delays the proposals of one round trip, whatever the ceiling is.
	minBriefGain = 0.8
	// minRateMultiple is the multiple of ceiling.calmRate below which a ceiling only grows, so that a backlog of the usual
	// load always drains, and a latency that the load has not caused refuses nothing.
	minRateMultiple = 1.25
	// These are the time constants of the averages, in election timeouts. The calm latency rises slowly, so that it does not
	// follow a flood.
	rateDuration, calmDuration, calmRiseDuration = 0.125, 1, 8
	// highCallLifetime is the number of election timeouts for which a proposal of a high priority allows a ceiling.
	highCallLifetime = 4
)

// ceiling limits the ordinary proposals in flight of every window of a host to the same size, while many groups flood it.
//
// No priority applies in the queues that all calls share: the runtime's run queues, the links, the log and the apply
// workers. The windows cannot keep those short, because each measures its base latency under the load of the others. A ceiling
// aims for twice the latency from before the flood, plus half the usual queueing delay. Smaller batches cost throughput, so it
// is only for a host with calls of a high
// priority. See journal/priorities.md.
type ceiling struct {
	// limitBytes is zero if there is no limit. reachedAt is when it last kept a proposal waiting.
	limitBytes    int
	reachedAt     time.Duration
	limitedSince  time.Duration
	highCallAt    time.Duration
	excessLatency conditionTimer

	period ceilingPeriod
	// rate is the mean of the released bytes a second. calmRate and calmLatency are means from outside any overload.
	rate, calmRate float64
	calmLatency    time.Duration
}

// ceilingPeriod sums the measurements since the last decision.
type ceilingPeriod struct {
	startedAt               time.Duration
	commitTime, applyTime   time.Duration
	commitCount, applyCount int
	// peakBytes is the most ordinary bytes that a window has had ahead of a completed proposal.
	peakBytes, releasedBytes int
	hasHighCall, isReached   bool
}

func (p *ceilingPeriod) getCommitLatency() time.Duration {
	return p.commitTime / time.Duration(p.commitCount)
}

func (p *ceilingPeriod) getLatency() time.Duration {
	return p.getCommitLatency() + p.applyTime/time.Duration(max(p.applyCount, 1))
}

// recordCompletion takes c, whose window has highBytes of a high priority in flight.
func (h *HostLoad) recordCompletion(now, electionTimeout time.Duration, c *Completion, highBytes int) {
	p := &h.ceiling.period
	if !c.FollowsElection {
		p.commitTime, p.commitCount = p.commitTime+c.CommitLatency, p.commitCount+1
	}
	if !c.IsUpperBound {
		p.applyTime, p.applyCount = p.applyTime+c.ApplyLatency, p.applyCount+1
	}
	p.peakBytes = max(p.peakBytes, int(c.Usage.WindowBytes)-c.Size-highBytes)
	// A period lasts for a round trip, so that it has a completion of the largest window.
	if p.commitCount > 0 && now-p.startedAt >= max(p.getLatency(), electionTimeout/ceilingPeriodDivisor) {
		h.ceiling.finishPeriod(now, electionTimeout, h.usedBytes+h.BacklogBytes)
	}
}

// finishPeriod sets limitBytes. demandBytes is the size of the host's proposals in flight, and of those that wait.
func (c *ceiling) finishPeriod(now, electionTimeout time.Duration, demandBytes int) {
	p := c.period
	c.period = ceilingPeriod{startedAt: now}
	elapsed := now - p.startedAt
	getWeight := func(duration float64) float64 { return min(float64(elapsed)/float64(electionTimeout)/duration, 1) }
	c.rate += (float64(p.releasedBytes)/elapsed.Seconds() - c.rate) * getWeight(rateDuration)
	if p.hasHighCall {
		c.highCallAt = now
	}
	commitLatency, latency := p.getCommitLatency(), p.getLatency()
	usualDelay := electionTimeout / queueingDelayDivisor
	// On long links and slow disks, the usual delay adds little, and a burst needs the usual growth of its windows.
	isAllowed := c.highCallAt != 0 && now-c.highCallAt < highCallLifetime*electionTimeout && c.calmLatency < usualDelay
	isFlooded := demandBytes > max(int(c.calmRate*(c.calmLatency+usualDelay).Seconds()), minIntakeBytes)
	if p.isReached || isFlooded && c.limitBytes == 0 {
		c.reachedAt = now
	}
	target := 2*c.calmLatency + usualDelay/2
	if c.limitBytes == 0 {
		c.limitedSince = now
	}
	onsetDelay := max(electionTimeout-onsetDurationDivisor*(now-c.limitedSince), 0) / onsetDelayDivisor
	gain := float64(target+onsetDelay) / float64(latency+1)
	if !c.excessLatency.update(now, gain < 1, usualDelay) {
		gain = max(gain, minBriefGain)
	}
	if isAllowed && c.reachedAt != 0 && now-c.reachedAt < electionTimeout/burstDurationDivisor {
		c.setLimit(p.peakBytes, gain)
	} else {
		c.limitBytes = 0
	}
	if c.limitBytes > minCeilingBytes { // at the minimum, the latency is no longer that of a queue
		return
	}
	if c.calmLatency == 0 || commitLatency < c.calmLatency {
		c.calmLatency += time.Duration(float64(commitLatency-c.calmLatency) * getWeight(calmDuration))
	} else {
		// The bound keeps one stall from counting as a long link.
		c.calmLatency += time.Duration(float64(min(commitLatency-c.calmLatency, usualDelay)) * getWeight(calmRiseDuration))
	}
	if c.limitBytes == 0 && commitLatency <= target {
		c.calmRate += (c.rate - c.calmRate) * getWeight(calmDuration)
	}
}

// setLimit takes the size of the largest window, and the ratio of the target latency to the one that it has had.
func (c *ceiling) setLimit(peakBytes int, gain float64) {
	if c.rate < minRateMultiple*c.calmRate {
		gain = max(gain, minRateMultiple)
	}
	limitBytes := int(float64(max(peakBytes, minCeilingBytes)) * min(gain, maxGain))
	if gain >= 1 {
		// A window whose one proposal exceeds the limit has had nothing ahead of it.
		limitBytes = max(limitBytes, c.limitBytes, min(int(float64(c.limitBytes)*gain), initialWindowBytes))
	}
	c.limitBytes = max(limitBytes, minCeilingBytes)
}

// IsBelowCeiling reports whether the window may dispatch a proposal that has no high priority. Those keep their share
// beside a flood of high ones.
func (w *Window) IsBelowCeiling() bool {
	c := &w.Host.ceiling
	if c.limitBytes == 0 || w.usedBytes-w.highBytes < max(c.limitBytes, w.highBytes/2) {
		return true
	}
	c.period.isReached = true
	return false
}

// AddHighBytes follows the Take of a proposal of a high priority, and its Release with a negative size.
func (w *Window) AddHighBytes(size int) {
	w.highBytes += size
	w.Host.ceiling.period.hasHighCall = true
}

// GetCeiling returns the limit on each window's ordinary proposals in flight, in bytes, or zero if there is none.
func (h *HostLoad) GetCeiling() int {
	if h.usedBytes == 0 { // only a completion ends the limit
		return 0
	}
	return h.ceiling.limitBytes
}
