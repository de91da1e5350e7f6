package admission

import "time"

const (
	// minIntakeBytes is about a thousand small proposals, which the loop takes in one pass.
	minIntakeBytes = 384 << 10
	// intakePeriodDivisor gives the part of the election timeout between two decisions of an Intake.
	intakePeriodDivisor = 32
)

// Intake limits the proposals of all groups of a host that is short of CPU time. Windows cannot: each of many groups may
// stay within its own limit while the host falls seconds behind, and every waiting caller then slows it further. The zero
// value is ready for use.
type Intake struct {
	periodStart time.Duration
	// takenBytes is HostLoad.takenBytes at periodStart, and bytesPerSecond the mean rate of the dispatches.
	takenBytes     int
	bytesPerSecond float64
	// backlogSince is the first of the consecutive decisions that found a long backlog, or zero.
	backlogSince time.Duration
	// overloadedUntil is the end of the limit, unless refusals or the backlog extend it.
	overloadedUntil time.Duration
}

// Update sets the intake limit of quota. queuedBytes is the size of the calls that the loop has not yet taken.
// isSaturated says that the loop is very busy.
//
// Calls that wait for a leader are no backlog, and nor are those in flight, however long the links are.
func (i *Intake) Update(now, electionTimeout time.Duration, quota *HostQuota, load *HostLoad, queuedBytes int, isSaturated bool) {
	elapsed := now - i.periodStart
	if elapsed < electionTimeout/intakePeriodDivisor {
		return
	}
	burstDuration := electionTimeout / burstDurationDivisor
	rate := float64(load.takenBytes-i.takenBytes) / elapsed.Seconds()
	i.bytesPerSecond += (rate - i.bytesPerSecond) * min(float64(elapsed)/float64(burstDuration), 1)
	i.periodStart, i.takenBytes = now, load.takenBytes
	allowedBytes := max(int(i.bytesPerSecond*(electionTimeout/queueingDelayDivisor).Seconds()), minIntakeBytes)

	hasBacklog := (isSaturated || queuedBytes > 0) && queuedBytes+load.BacklogBytes > 2*allowedBytes
	if !hasBacklog {
		i.backlogSince = 0
	} else if i.backlogSince == 0 {
		i.backlogSince = now
	}
	if quota.TakeIntakeRefusal() || hasBacklog && now-i.backlogSince >= burstDuration {
		i.overloadedUntil = now + burstDuration
	}
	if now < i.overloadedUntil {
		quota.SetIntakeLimit(load.usedBytes + allowedBytes)
	} else {
		quota.SetIntakeLimit(0)
	}
}
