// Package leadership decides which hosts should lead: it derives a host's priority from its health, and plans the
// transfers that balance the load. It is pure. See journal/suspicion.md.
package leadership

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// waitsPerCommit is how often a round trip and a log write wait for a core.
const waitsPerCommit = 6

// Impairment is why a host that runs and answers is a worse choice than its peers. Leadership, placement and the operator
// all get it from the PriorityTracker.
type Impairment string

// The impairments. The zero value is none.
const (
	ImpairmentSlow       Impairment = "slow"
	ImpairmentFreezing   Impairment = "freezing"
	ImpairmentRestarting Impairment = "restarting"
)

// A host is freezing from minFrozenShare of health.Sample.FrozenShare, and until that has fallen to a quarter.
const minFrozenShare = 0.2

// PriorityTracker derives the impairment and the priority of one host.
type PriorityTracker struct {
	ElectionTimeout time.Duration
	// IgnoresSlowness keeps the groups on a host that is only slow.
	IgnoresSlowness bool
	// The owner sets these.
	IsDraining, HasDiskFault, IsDiskFull, IsRestarting bool
	// Load is the total weight of the groups that the host leads.
	Load int

	isFreezing bool

	slow, failure penalty
	// reportedSlow is slow without IgnoresSlowness, because the operator must still find the host.
	reportedSlow penalty
	// roundTripTest finds long links, even among busy hosts. delayTest finds lossy links and slow disks.
	roundTripTest, delayTest slownessTest
	// frameWaitTest finds a lack of CPU time and a slow interface, and applyTest slow state machines.
	frameWaitTest, applyTest sustainedTest
	slowness                 Slowness
	// residualWaitTest finds the smaller wait that remains once a late host has handed over its groups.
	residualWaitTest sustainedTest
	wasLate          bool
	// slowAt is the time of the last verdict.
	slowAt time.Duration
	// unstableUntil prolongs a penalty while the host's mean delay is an outlier.
	unstableUntil time.Duration
}

func (s *PriorityTracker) getPenaltyEnd() time.Duration {
	return max(s.slow.until, s.failure.until, s.unstableUntil)
}

// GetImpairment returns the host's impairment at now.
func (s *PriorityTracker) GetImpairment(now time.Duration) Impairment {
	switch {
	case s.isFreezing:
		return ImpairmentFreezing
	case s.IsRestarting:
		return ImpairmentRestarting
	case now < s.reportedSlow.until:
		return ImpairmentSlow
	}
	return ""
}

// GetPriority returns the host's priority at now, and its reason.
func (s *PriorityTracker) GetPriority(now time.Duration) (priority wire.Priority, reason string) {
	switch {
	case s.HasDiskFault:
		return wire.PriorityIneligible, "its disk fails or stalls"
	case s.IsDiskFull:
		return wire.PriorityIneligible, "its disk is full"
	case s.IsDraining:
		return wire.PriorityIneligible, "it is draining"
	case now < s.slow.until && s.isFreezing:
		return wire.PrioritySlow, "it freezes often, and its peers do not"
	case now < s.slow.until:
		return wire.PrioritySlow, "it is much slower than its peers"
	case s.IsRestarting:
		return wire.PriorityRecovering, "it has restarted several times in a row"
	case now < s.getPenaltyEnd():
		return wire.PriorityRecovering, "it was slow, paused, cut off or without a disk recently"
	}
	return wire.PriorityNormal, "it is healthy"
}

// RecordFailure notes that the host could not serve at now. A requested step-down is no failure.
func (s *PriorityTracker) RecordFailure(now time.Duration) { s.failure.extend(now, s.ElectionTimeout) }

// Update compares the host with its peers. The comparison does not depend on leadership, so a host that has handed over
// its groups knows when it has recovered. Where all hosts are equally slow, none is an outlier.
func (s *PriorityTracker) Update(now time.Duration, sample *health.Sample) {
	s.isFreezing = sample.FrozenShare >= minFrozenShare || s.isFreezing && sample.FrozenShare > minFrozenShare/4
	if sample.PeerCount == 0 {
		return
	}
	roundTrip := sample.LeastRoundTrip
	delay := sample.Delay
	noise := max(delay.Peer, minGain)
	// A penalty begins on a delay that no stall explains, but ends only when the stalls have ended too. Otherwise a host
	// that loses packets or waits for a core would be given groups, and lose them again.
	if now < s.getPenaltyEnd() && computeExcess(sample.RoundTrip+sample.WriteTime, delay.Peer, noise) > 0 {
		s.unstableUntil = now + minPenalty
	}
	// These tests judge the previous period.
	judgedRoundTrip := health.Comparison{Own: s.roundTripTest.previous.Own, Peer: roundTrip.Peer}
	judgedDelay := health.Comparison{Own: s.delayTest.previous.Own, Peer: delay.Peer}
	isDistant := s.roundTripTest.addPeriod(roundTrip, sample.PeerJitter/2, sample.Elapsed)
	isDelayed := s.delayTest.addPeriod(delay, noise+waitsPerCommit*sample.Lateness, sample.Elapsed)
	// The tests above discount the host's own lateness. If its peers freeze too, they all see silences.
	isFreezingAlone := s.isFreezing && sample.UsualSilence < health.MinFreeze
	// A wait that comes with the host's groups would follow them. The balancer moves the others away instead.
	wait, hasUsualLoad := sample.FrameWait, s.Load <= 2*sample.PeerLoad+IdleWeight
	wait.Own = max(wait.Own, sample.PauseWait)
	isWaitExcessive := wait.Count > 0 && hasUsualLoad && computeExcess(wait.Own, wait.Peer, 0) > 0
	isLate := s.frameWaitTest.addPeriod(isWaitExcessive, sample.Elapsed)
	s.residualWaitTest.addPeriod(wait.Count > 0 && wait.Own > wait.Peer+max(wait.Peer, minResidualWait), sample.Elapsed)
	s.wasLate = isLate || s.wasLate && now < s.getPenaltyEnd()
	if s.wasLate && !s.IgnoresSlowness && s.residualWaitTest.evidence > sustainedExcessTime/2 {
		s.unstableUntil = max(s.unstableUntil, now+minPenalty)
	}
	apply := sample.ApplyTime
	appliesSlowly := s.applyTest.addPeriod(apply.Count > 0 && apply.Own > slowApplyFactor*apply.Peer+minApplyGain, sample.Elapsed)
	switch {
	case appliesSlowly:
		s.slowness = Slowness{"applying an entry takes", apply}
	case isLate:
		s.slowness = Slowness{"a frame waits for the event loop for", wait}
	case isDistant:
		s.slowness = Slowness{"the shortest round trip takes", judgedRoundTrip}
	case isDelayed:
		s.slowness = Slowness{"a round trip and a log write take", judgedDelay}
	case isFreezingAlone:
		s.slowness = Slowness{"a frame waits for the event loop for", wait}
	default:
		// Hosts that were slow at different times must not leave all groups to a minority, which that would overload.
		if 2*(sample.PenalizedPeerCount+1) > sample.PeerCount+1 && now-s.slowAt >= minPenalty {
			s.slow.until, s.unstableUntil = min(s.slow.until, now), min(s.unstableUntil, now)
			s.reportedSlow.until = min(s.reportedSlow.until, now)
		}
		return
	}
	s.slowAt = now
	s.reportedSlow.extend(now, s.ElectionTimeout)
	if !s.IgnoresSlowness {
		s.slow = s.reportedSlow
	}
}

// Slowness is the measurement by which a host is slow.
type Slowness struct {
	predicate string
	delay     health.Comparison
}

func (s Slowness) String() string {
	return fmt.Sprintf("%s %v here, and %v on the median peer", s.predicate, s.delay.Own, s.delay.Peer)
}

// GetSlowness returns the measurement that has last shown the host to be slow.
func (s *PriorityTracker) GetSlowness() Slowness { return s.slowness }

// A penalty lasts minPenaltyTimeouts election timeouts, and at least minPenalty. That doubles with each relapse within
// maxPenalty, up to maxPenalty.
const (
	minPenaltyTimeouts = 3
	minPenalty         = 3 * time.Second
	maxPenalty         = time.Minute
)

// penalty is a period that grows for a host that flaps.
type penalty struct {
	until, duration time.Duration
}

func (p *penalty) extend(now, electionTimeout time.Duration) {
	if now-p.until > maxPenalty {
		p.duration = 0
	}
	if p.duration == 0 || now >= p.until {
		p.duration = max(min(2*p.duration, maxPenalty), minPenaltyTimeouts*electionTimeout, minPenalty)
	}
	p.until = now + p.duration
}
