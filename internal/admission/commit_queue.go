package admission

import "time"

const (
	// commitQueueWeight is the multiple of the usual queueing delay that a host aims for while its commits limit its intake.
	commitQueueWeight = 2
	// commitQueueFloorBytes is added to that limit, so that the hosts which share a disk or a link converge to equal rates.
	commitQueueFloorBytes = 128 << 10
	// commitLifetime is the number of election timeouts for which the last commits describe a host that has no later ones.
	commitLifetime = 2
)

// commitPeriod sums the proposals that a host has applied since the last decision of its Intake.
type commitPeriod struct {
	appliedBytes int
	// sampledBytes leaves out those that have waited for an election. lateBytes is its part above commitQueue.lateLatency.
	sampledBytes, lateBytes int
	// latencySum and baseLatencySum are in nanoseconds, for each sampled byte.
	latencySum, baseLatencySum float64
	// peakBytes is the most that the host has had in flight ahead of a sampled proposal.
	peakBytes int
}

// commitQueue detects a queue between the dispatch and the commit of a host's proposals, in a disk, a link or a peer's loop.
// The windows cannot keep it short, because each admits one proposal of any size.
//
// Only commits are evidence, so a group without a leader or a majority causes no limit.
type commitQueue struct {
	period         commitPeriod
	bytesPerSecond float64
	// logBytesPerSecond is the mean growth of the host's log, which has the proposals of all origins.
	logBytesPerSecond float64
	// latency is the mean of the last period with commits, which ended at sampledAt, and meanLatency that of a burst's duration.
	latency, meanLatency, sampledAt time.Duration
	// isLate says that most bytes of that period exceeded lateLatency, which is ET/8 above the target.
	isLate      bool
	target      target
	lateLatency time.Duration
	// lateSince is zero, or the time from which the commits have been late without falling below onsetLatency.
	lateSince, onsetLatency time.Duration
	// queuedAt is the last time at which meanLatency was closer to the target than to its base. refusedAt is that of the
	// last refusal, or of the last late commits.
	queuedAt, refusedAt time.Duration
	// baseLatency is the estimate of the links and disks. unqueuedLatency is a higher one that has lasted with few bytes in
	// flight, such as that of distant majorities, or of syncs that no small write has measured.
	baseLatency, unqueuedLatency time.Duration
	unqueued                     conditionTimer
	// hasBacklog says that the hostWindow has kept proposals waiting for ET/8, which keeps the commits from being late.
	backlog               conditionTimer
	hasBacklog, isLimited bool
	// limitBytes is the last result of finishPeriod.
	limitBytes int
}

func (q *commitQueue) recordCompletion(c *Completion) {
	p := &q.period
	if p.appliedBytes += c.AppliedBytes; c.SpansElection {
		return
	}
	p.sampledBytes += c.AppliedBytes
	p.latencySum += float64(c.CommitLatency) * float64(c.AppliedBytes)
	// BaseLatency includes the peers' write times. If this host's writes are long too, those may have grown with the queue.
	baseLatency := c.FixedLatency
	if c.WriteTime < c.CommitLatency/8 {
		baseLatency = max(baseLatency, c.BaseLatency)
	}
	p.baseLatencySum += float64(baseLatency) * float64(c.AppliedBytes)
	p.peakBytes = max(p.peakBytes, int(c.Usage.HostBytes)-c.Size)
	if q.lateLatency != 0 && c.CommitLatency > q.lateLatency {
		p.lateBytes += c.AppliedBytes
	}
}

// finishPeriod returns the bytes that the host commits within its target latency, or zero if it needs no limit.
// hasRefusal says that the intake limit has refused a proposal in the period, which has lasted for elapsed.
// isIdle says that the host has no proposal in flight, so its last commits describe no present queue.
func (q *commitQueue) finishPeriod(now, elapsed, electionTimeout time.Duration, hasRefusal, isIdle bool) (limitBytes int) {
	burstDuration := electionTimeout / burstDurationDivisor
	q.bytesPerSecond += (float64(q.period.appliedBytes)/elapsed.Seconds() - q.bytesPerSecond) * min(float64(elapsed)/float64(burstDuration), 1)
	if q.period.sampledBytes > 0 {
		q.measureLatency(now, electionTimeout)
	} else if isIdle || now-q.sampledAt > commitLifetime*electionTimeout {
		q.isLate = false
	}
	q.period = commitPeriod{}

	if !q.isLate {
		q.lateSince = 0
	} else if q.queuedAt = now; q.lateSince == 0 || q.latency < q.onsetLatency { // the backlog of a stall drains by itself
		q.lateSince, q.onsetLatency = now, q.latency
	}
	if hasRefusal || q.isLate {
		q.refusedAt = now
	}
	// Refusals without a queue mean that calls which wait for something else, such as a leader, hold the intake.
	q.isLimited = q.isLate && now-q.lateSince >= burstDuration/2 ||
		q.isLimited && now-q.refusedAt < electionTimeout && now-q.queuedAt < electionTimeout/2
	if !q.isLimited {
		return 0
	}
	// Below the target, the rate is that of the load and not the capacity. A limit that followed it would keep refusing its bursts.
	gain := min(max(float64(q.target.latency)/float64(q.meanLatency+1), 1), maxGainAtCapacity)
	return int(q.bytesPerSecond*q.target.latency.Seconds()*gain) + commitQueueFloorBytes
}

// measureLatency evaluates a period with commits.
func (q *commitQueue) measureLatency(now, electionTimeout time.Duration) {
	p, burstDuration := &q.period, electionTimeout/burstDurationDivisor
	weight := min(float64(now-q.sampledAt)/float64(burstDuration), 1)
	q.latency, q.sampledAt = time.Duration(p.latencySum/float64(p.sampledBytes)), now
	q.meanLatency += time.Duration(float64(q.latency-q.meanLatency) * weight)

	// If a host took the queue of others for its links' latency, it would aim for a longer one, and they would follow in turn.
	hasFewBytes := p.peakBytes <= minIntakeBytes && q.logBytesPerSecond*q.meanLatency.Seconds() <= maxOriginCount*minIntakeBytes
	isUnqueued := q.unqueued.update(now, hasFewBytes && q.meanLatency > q.lateLatency, electionTimeout)
	// The estimate has two writes. A forwarded entry can just miss one on the leader, and the next on a follower.
	baseLatency := time.Duration(p.baseLatencySum/float64(p.sampledBytes)) * 4 / 3
	if !q.isLimited || isUnqueued || baseLatency < q.baseLatency { // under the limit, a rise may be that of the queue
		q.baseLatency = baseLatency
	}
	switch {
	case isUnqueued:
		q.unqueuedLatency, q.isLimited = min(q.meanLatency, electionTimeout-burstDuration), false
	case q.meanLatency < q.baseLatency+burstDuration: // it may have been the queue of another host, which has ended
		q.unqueuedLatency = 0
	default:
		q.unqueuedLatency = min(q.unqueuedLatency, q.meanLatency)
	}
	q.target = newTarget(electionTimeout, &Completion{BaseLatency: max(q.baseLatency, q.unqueuedLatency)}, commitQueueWeight)
	q.target.fixedLatency = q.baseLatency * 3 / 4
	q.lateLatency = q.target.latency + burstDuration/2
	isQueued := q.meanLatency > q.target.latency-q.target.delay/2
	q.isLate = 2*p.lateBytes > p.sampledBytes && q.latency > q.lateLatency || isQueued && q.hasBacklog
	if isQueued {
		q.queuedAt = now
	}
}
