package admission

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

const (
	// minIntakeBytes is about a thousand small proposals, which the loop takes in one pass.
	minIntakeBytes = 384 << 10
	// minBlockedCount is the number of blocked callers from which their goroutines may be what slows the host.
	minBlockedCount = 4096
	// intakePeriodDivisor gives the part of the election timeout between two decisions of an Intake.
	intakePeriodDivisor = 32
	// flightRiseDivisor keeps the onset of an overload from raising Intake.flightSeconds much.
	flightRiseDivisor = 16
)

// Intake limits the proposals of all groups of a host that is short of CPU time, or whose commits queue. Windows cannot:
// each of many groups may stay within its own limit while the host falls seconds behind, and every waiting caller then slows
// it further. The zero value is ready for use.
type Intake struct {
	periodStart time.Duration
	// takenBytes and logBytes are those of HostLoad at periodStart, and bytesPerSecond the mean rate of the dispatches.
	takenBytes, logBytes int
	bytesPerSecond       float64
	// flightSeconds is the time from dispatch to Apply without the overload. The measured one includes the waits for CPU
	// time, so a limit that followed it would admit ever more callers, and keep those waits long.
	flightSeconds        float64
	backlog, manyCallers conditionTimer
	// overloadedUntil is the end of the limit for a backlog, unless that or its refusals extend it. wasBinding says that this
	// limit was in force, and not a lower one of the commitQueue.
	overloadedUntil time.Duration
	wasBinding      bool
}

// Update sets the intake limit of quota. queuedBytes is the size of the calls that the loop has not yet taken.
// isSaturated says that the host is short of CPU time.
//
// Calls that wait for a leader are no backlog, and nor are those in flight, however long the links are. Blocked
// callers count wherever their calls wait, and their burst may last less long.
func (i *Intake) Update(now, electionTimeout time.Duration, quota *HostQuota, load *HostLoad, queuedBytes int, isSaturated bool) {
	elapsed := now - i.periodStart
	if elapsed < electionTimeout/intakePeriodDivisor {
		return
	}
	burstDuration := electionTimeout / burstDurationDivisor
	rate := float64(load.takenBytes-i.takenBytes) / elapsed.Seconds()
	weight := min(float64(elapsed)/float64(burstDuration), 1)
	i.bytesPerSecond += (rate - i.bytesPerSecond) * weight
	load.commits.logBytesPerSecond += (float64(load.LogBytes-i.logBytes)/elapsed.Seconds() - load.commits.logBytesPerSecond) * weight
	i.periodStart, i.takenBytes, i.logBytes = now, load.takenBytes, load.LogBytes
	allowedBytes := max(int(i.bytesPerSecond*(electionTimeout/queueingDelayDivisor).Seconds()), minIntakeBytes)

	if now >= i.overloadedUntil || !isSaturated {
		i.flightSeconds = min(float64(load.usedBytes)/(i.bytesPerSecond+1), i.flightSeconds+elapsed.Seconds()/flightRiseDivisor)
	}
	flightBytes := int(i.bytesPerSecond * i.flightSeconds)

	hasBacklog := (isSaturated || queuedBytes > 0) && queuedBytes+load.BacklogBytes > 2*allowedBytes
	hasManyCallers := isSaturated && quota.BlockedCount.Load() > minBlockedCount &&
		int(quota.Bytes.Load()) > flightBytes+2*allowedBytes
	isBacklogLasting := i.backlog.update(now, hasBacklog, burstDuration)
	areCallersLasting := i.manyCallers.update(now, hasManyCallers, electionTimeout/queueingDelayDivisor)
	hasRefusal := takeFlag(&quota.hasIntakeRefusal)
	if hasRefusal && i.wasBinding || isBacklogLasting || areCallersLasting {
		i.overloadedUntil = now + burstDuration
	}
	// On a host that is short of CPU time, the waiting proposals are part of hasBacklog, whose limit allows for its longer latency.
	load.commits.hasBacklog = load.commits.backlog.update(now, load.HasWaitingGroups && !isSaturated, burstDuration/2)
	limitBytes := load.commits.finishPeriod(now, elapsed, electionTimeout, hasRefusal, load.usedBytes == 0)
	load.commits.limitBytes = limitBytes
	if limitBytes != 0 { // with room for only one large call, the disks would be idle until the next arrives
		limitBytes += int(quota.largestBytes.Load()) / 2
	}
	backlogLimitBytes := min(flightBytes, load.usedBytes) + allowedBytes
	if i.wasBinding = now < i.overloadedUntil && (limitBytes == 0 || backlogLimitBytes < limitBytes); i.wasBinding {
		limitBytes = backlogLimitBytes
	}
	storeFlag(&quota.isIntakeForCommits, now >= i.overloadedUntil && limitBytes != 0)
	quota.setIntakeLimit(limitBytes)
}

// conditionTimer holds the first of the consecutive times at which a condition was true, or zero.
type conditionTimer struct{ since time.Duration }

// update reports whether the condition, which isTrue at now, has lasted for minDuration.
func (t *conditionTimer) update(now time.Duration, isTrue bool, minDuration time.Duration) bool {
	if !isTrue {
		t.since = 0
	} else if t.since == 0 {
		t.since = now
	}
	return isTrue && now-t.since >= minDuration
}

// setIntakeLimit limits the bytes of all groups' proposals, or lifts the limit if limitBytes is zero.
func (h *HostQuota) setIntakeLimit(limitBytes int) {
	if limitBytes == 0 && h.intakeLimitBytes.Load() == 0 {
		return
	}
	h.intakeLimitBytes.Store(int64(limitBytes))
	h.largestBytes.Store(h.largestBytes.Load() * (intakePeriodDivisor - 1) / intakePeriodDivisor)
	for priority := range h.refusedBytes {
		peak := &h.refusedBytes[priority]
		peak.Store(min(peak.Load()*3/4, int64(limitBytes)))
	}
}

// checkIntake reports whether a group that holds ownBytes of the intake may add a proposal of size. isSmallCaller says
// that the proposal's caller holds little of that.
func (h *HostQuota) checkIntake(limitBytes int, priority request.Priority, ownBytes, size int, isSmallCaller bool) bool {
	totalBytes, peak := int(h.usage.intakeBytes[priority].Load()), &h.refusedBytes[priority]
	// After the limit has fallen, there is no free room until the large groups have drained.
	peakBytes, largestBytes := int(peak.Load()), int(h.largestBytes.Load())
	if size > largestBytes && size > initialWindowBytes {
		h.largestBytes.Store(int64(size))
	}
	isSmall := ownBytes+size <= peakBytes/4 && totalBytes < max(limitBytes, peakBytes)+limitBytes/4 ||
		isSmallCaller && totalBytes < limitBytes+limitBytes/4 ||
		ownBytes+size <= largestBytes/4 && totalBytes < limitBytes+limitBytes/4+largestBytes // one call can exceed the limit by its size
	if isSmall || isWithinShare(limitBytes, max(int(h.GroupCount.Load()), 1), totalBytes, ownBytes, size) {
		return true
	}
	if ownBytes > peakBytes {
		peak.Store(int64(ownBytes))
	}
	setFlag(&h.hasIntakeRefusal)
	return false
}
