// Package leadership decides which hosts should lead: it derives a host's priority from its health, and plans the
// transfers that balance the load. It is pure. See journal/suspicion.md.
package leadership

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// A host is an outlier if its delay exceeds slowDelayFactor times its median peer's, by a margin.
	// The margin is a hundredth of the election timeout, and at least minSlowMargin. A round trip and a write each wait
	// for a core several times, so it grows by slowLatenessFactor times the host's lateness.
	slowDelayFactor    = 3
	slowLatenessFactor = 6
	minSlowMargin      = 5 * time.Millisecond
	// slowEvidence is the total duration of outlying measurements that makes a host slow.
	slowEvidence = 200 * time.Millisecond
)

// Standing derives the priority of one host.
type Standing struct {
	ElectionTimeout time.Duration
	// IgnoresSlowness keeps the groups on a host that is only slow.
	IgnoresSlowness bool
	// The owner sets these.
	IsDraining, HasDiskFault, IsDiskFull bool

	slow, failure penalty
	evidence      time.Duration
}

// GetPriority returns the host's priority at now, and its reason.
func (s *Standing) GetPriority(now time.Duration) (priority wire.Priority, reason string) {
	switch {
	case s.HasDiskFault:
		return wire.PriorityIneligible, "its disk fails or stalls"
	case s.IsDiskFull:
		return wire.PriorityIneligible, "its disk is full"
	case s.IsDraining:
		return wire.PriorityIneligible, "it is draining"
	case now < s.slow.until:
		return wire.PrioritySlow, "it is much slower than its peers"
	case now < s.failure.until:
		return wire.PriorityRecovering, "it was paused, cut off or without a disk recently"
	}
	return wire.PriorityNormal, "it is healthy"
}

// RecordFailure notes that the host could not serve at now. A requested step-down is no failure.
func (s *Standing) RecordFailure(now time.Duration) { s.failure.extend(now, s.ElectionTimeout) }

// Update compares the host with its peers. The comparison does not depend on leadership, so a host that has handed over
// its groups knows when it has recovered. Where all hosts are equally slow, none is an outlier.
func (s *Standing) Update(now time.Duration, sample *health.Sample) {
	margin := max(minSlowMargin, s.ElectionTimeout/100) + slowLatenessFactor*sample.Lateness
	isOutlier := sample.Delay > slowDelayFactor*sample.PeerDelay+margin
	if s.IgnoresSlowness || sample.PeerCount == 0 || !isOutlier {
		s.evidence = max(s.evidence-sample.Elapsed/2, 0)
		return
	}
	s.evidence = min(s.evidence+min(sample.Elapsed, sample.Delay*time.Duration(sample.MeasurementCount)), slowEvidence)
	if s.evidence == slowEvidence {
		s.slow.extend(now, s.ElectionTimeout)
	}
}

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
