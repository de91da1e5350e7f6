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
	// Load is the total weight of the LeaderCount groups that the host leads.
	Load, LeaderCount int

	isFreezing bool

	slow, failure penalty
	// reportedSlow is slow without IgnoresSlowness, because the operator must still find the host.
	reportedSlow penalty
	// roundTripTest finds long links, even among busy hosts. delayTest finds lossy links and slow disks.
	roundTripTest, delayTest slownessTest
	// frameWaitTest finds a lack of CPU time and a slow interface, and applyTest slow state machines.
	frameWaitTest, applyTest sustainedTest
	slowness                 Slowness
	ownWork                  ownWork
	probation                probation
	loadOffset               int
	// unstableUntil prolongs a penalty while the host's mean delay is an outlier, or it has a residual wait.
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

// WaitProbeInterval is the longest time between two steps of a loop that IsPossiblyLate.
const WaitProbeInterval = minGain

// IsPossiblyLate reports whether the loop has recently waited too long. It must then keep a timer, because only a step that
// is due during a pause shows that pause, and a host with few calls has few steps.
func (s *PriorityTracker) IsPossiblyLate() bool { return s.frameWaitTest.evidence > 0 }

// GetLoadOffset returns what the host adds to the load that it reports, so that its peers return its groups by degrees.
func (s *PriorityTracker) GetLoadOffset() int { return s.loadOffset }

// GetWithheldPermille returns the wire.ServiceReport.WithheldPermille of the host.
func (s *PriorityTracker) GetWithheldPermille() uint64 {
	return uint64(1000 * s.probation.withheldShare)
}

// updateRecovery decides when a host that has a penalty gets groups again, and how many.
func (s *PriorityTracker) updateRecovery(now time.Duration, sample *health.Sample) {
	// Hosts that had a penalty at different times must not leave all groups to a minority, which that would overload. A
	// host whose present delays are too long is no help, so unstableUntil stays.
	if leavesOnlyMinority(sample) {
		s.slow.shorten(now)
		s.reportedSlow.shorten(now)
		s.failure.shorten(now)
	}
	// A penalty begins on a delay that no stall explains, but ends only when the stalls have ended too. Otherwise a host
	// that loses packets or waits for a core would be given groups, and lose them again.
	isUnstable := (now < s.getPenaltyEnd() || s.probation.isActive()) &&
		computeExcess(sample.RoundTrip+sample.WriteTime, sample.Delay.Peer, max(sample.Delay.Peer, minGain)) > 0
	hasResidualWait := s.probation.addPeriod(sample)
	if isUnstable || hasResidualWait {
		s.unstableUntil = now + minPenalty
	}
	if hasResidualWait && now >= s.slow.until {
		s.probation.prolong(sample.Elapsed)
	}
	if now >= s.getPenaltyEnd() {
		s.probation.advance(sample.Elapsed)
	}
	if s.probation.isActive() {
		s.reportedSlow.relapseUntil = max(s.reportedSlow.relapseUntil, now+maxPenalty)
	}
	s.loadOffset = int(float64(sample.PeerLoad) * s.probation.withheldShare)
}

// Update compares the host with its peers. Where all hosts are equally slow, none is an outlier.
func (s *PriorityTracker) Update(now time.Duration, sample *health.Sample) {
	s.isFreezing = sample.FrozenShare >= minFrozenShare || s.isFreezing && sample.FrozenShare > minFrozenShare/4
	if sample.PeerCount == 0 {
		s.frameWaitTest = sustainedTest{}
		return
	}
	s.updateRecovery(now, sample)
	if s.ownWork.addPeriod(now, sample, s.Load, s.LeaderCount) {
		return // whatever delays the loop also delays the measurement of round trips, writes and Apply
	}
	roundTrip, delay, wait := sample.LeastRoundTrip, sample.Delay, getWait(sample)
	noise := max(delay.Peer, minGain)
	// These tests judge the previous period.
	judgedRoundTrip := health.Comparison{Own: s.roundTripTest.previous.Own, Peer: roundTrip.Peer}
	judgedDelay := health.Comparison{Own: s.delayTest.previous.Own, Peer: delay.Peer}
	// Among few round trips, even the shortest may include a pause of the kind that the peers have too.
	isDistant := s.roundTripTest.addPeriod(roundTrip, max(sample.PeerJitter/2, wait.Peer), sample.Elapsed)
	isDelayed := s.delayTest.addPeriod(delay, noise+waitsPerCommit*sample.Lateness, sample.Elapsed)
	// The tests above discount the host's own lateness. If its peers freeze too, they all see silences.
	isFreezingAlone := s.isFreezing && sample.UsualSilence < health.MinFreeze
	// Peers whose loops have a queue would wait longer with this host's groups, so their wait counts as noise too.
	isLate := s.frameWaitTest.addPeriod(wait.Count > 0 && computeExcess(wait.Own, wait.Peer, wait.Peer) > 0, sample.Elapsed)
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
		return
	}
	s.reportedSlow.extend(now, s.ElectionTimeout)
	if !s.IgnoresSlowness {
		s.slow = s.reportedSlow
		s.probation.begin(s.slow.duration)
	}
}

// getWait returns the wait for the loop, in which a pause counts even if no frame has met it.
func getWait(sample *health.Sample) health.Comparison {
	wait := sample.FrameWait
	wait.Own = max(wait.Own, sample.PauseWait)
	return wait
}

// leavesOnlyMinority reports whether most hosts have a penalty if this one has.
func leavesOnlyMinority(sample *health.Sample) bool {
	return 2*(sample.PenalizedPeerCount+1) > sample.PeerCount+1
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
	extendedAt, until, duration time.Duration
	// relapseUntil is the end of the time in which another penalty is longer.
	relapseUntil time.Duration
}

// shorten ends the period if it has lasted for minPenalty since its last cause.
func (p *penalty) shorten(now time.Duration) {
	if now-p.extendedAt >= minPenalty {
		p.until = min(p.until, now)
	}
}

func (p *penalty) extend(now, electionTimeout time.Duration) {
	if now > p.relapseUntil {
		p.duration = 0
	}
	if p.duration == 0 || now >= p.until {
		p.duration = max(min(2*p.duration, maxPenalty), minPenaltyTimeouts*electionTimeout, minPenalty)
	}
	p.extendedAt, p.until = now, now+p.duration
	p.relapseUntil = p.until + maxPenalty
}
