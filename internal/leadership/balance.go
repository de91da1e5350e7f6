package leadership

import "time"

// IdleWeight is the weight of a group without entries. Each entry a second adds one, so that idle groups are balanced
// by their number and busy ones by their traffic.
const IdleWeight = 100

// Meter measures the weight of one group.
type Meter struct {
	commit     uint64
	measuredAt time.Duration
	// entryCount and seconds decay together, so that their ratio is unbiased from the first measurement on.
	entryCount, seconds float64
}

// Update records the leader's commit index at now, and returns the group's weight.
func (m *Meter) Update(now, electionTimeout time.Duration, commit uint64) (weight int) {
	if m.measuredAt != 0 && commit >= m.commit {
		elapsed := (now - m.measuredAt).Seconds()
		period := averagingPeriod.ToDuration(electionTimeout).Seconds()
		decay := period / (period + elapsed)
		m.entryCount = m.entryCount*decay + float64(commit-m.commit)
		m.seconds = m.seconds*decay + elapsed
	}
	if commit != 0 { // otherwise no leader is known, and the next measurement covers this time too
		m.commit = commit
		m.measuredAt = now
	}
	return IdleWeight + int(m.entryCount/max(m.seconds, electionTimeout.Seconds()))
}

// Balancer plans the transfers of one host.
type Balancer struct {
	// IsOverloaded, which the owner sets, says that admission limits the host's proposals.
	IsOverloaded bool
	// nextOverloadPlanAt is the earliest time of a transfer while IsOverloaded is set.
	nextOverloadPlanAt time.Duration
	// changedAt is when hostCount last changed, or highestLoad by a whole group.
	hostCount, highestLoad int
	changedAt              time.Duration
	// balancedAt is when the gap to the least loaded peer was last within the tolerance, and gainedAt when groupCount last rose.
	balancedAt, gainedAt time.Duration
	groupCount           int
}

// Plan limits the transfers of one tick.
type Plan struct {
	load int // of this host, after the transfers so far
	// budget is the load that may still move, and maxRecipientLoad the load that a recipient may reach.
	budget, maxRecipientLoad int
	// tolerance is the difference in load that is taken for noise.
	tolerance int
}

// MakePlan returns the plan of a host that leads groupCount groups with load. peerLoads holds the loads of the peers
// that can take groups.
//
// The budget is a sixteenth of the gap to the least loaded peer, so that hosts which act at the same time do not
// overshoot. While the most loaded host may still hand over, no transfer takes either side past the mean, because a
// second one would have to undo it.
func (b *Balancer) MakePlan(now, electionTimeout time.Duration, groupCount, load int, peerLoads []int) Plan {
	lowest := load
	highest := load
	total := load
	for _, peerLoad := range peerLoads {
		lowest = min(lowest, peerLoad)
		highest = max(highest, peerLoad)
		total += peerLoad
	}
	hostCount := 1 + len(peerLoads)
	trafficLoad := max(load-groupCount*IdleWeight, 0)
	tolerance := trafficLoad / 4
	if hostCount != b.hostCount || max(highest-b.highestLoad, b.highestLoad-highest) >= IdleWeight+tolerance {
		b.hostCount, b.highestLoad, b.changedAt = hostCount, highest, now
	}
	if groupCount > b.groupCount {
		b.gainedAt = now
	}
	b.groupCount = groupCount
	gap := load - lowest
	// Transfers begin beyond the tolerance and aim for half of it, so that a drifting load causes few of them.
	plan := Plan{
		load: load, budget: (1 + gap/16/IdleWeight) * IdleWeight, maxRecipientLoad: load, tolerance: tolerance / 2,
	}
	switch {
	case gap < 2*IdleWeight+tolerance:
		plan.budget, b.balancedAt = 0, now
	case gap < 2*IdleWeight+trafficLoad && now-min(b.balancedAt, b.gainedAt) < minGapAge.ToDuration(electionTimeout):
		plan.budget = 0
	case now-b.changedAt < electionTimeout:
		// The mean is rounded up to a whole group, because no host counts a transfer in progress.
		plan.maxRecipientLoad = (total + hostCount*IdleWeight - 1) / (hostCount * IdleWeight) * IdleWeight
		plan.budget = min(plan.budget, load-plan.maxRecipientLoad)
	}
	if b.IsOverloaded && plan.HasBudget() {
		plan.budget = 0
		if now >= b.nextOverloadPlanAt {
			b.nextOverloadPlanAt = now + overloadTransferInterval.ToDuration(electionTimeout)
			plan.budget = 1 // any one group exhausts it
		}
	}
	return plan
}

// HasBudget reports whether another group may move.
func (p *Plan) HasBudget() bool { return p.budget > 0 }

// Take reports whether a group with weight is to move to a host with recipientLoad, and counts it if so. The recipient
// must not end up with more load than this host, so no group moves back. The caller offers the heaviest groups first,
// which close the gap with the fewest elections.
func (p *Plan) Take(weight, recipientLoad int) bool {
	if recipientLoad+weight > min(p.maxRecipientLoad, p.load-weight-p.tolerance) {
		return false
	}
	p.load -= weight
	p.budget -= weight
	return true
}
