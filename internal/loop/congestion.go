package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
)

// congestion keeps an overloaded host's queue short enough for calls to finish before their deadline. The byte limit
// alone would admit seconds of work, all of which would then time out.
//
// A burst drains by itself, and a group without a leader does not slow the others. So a host counts as congested only
// when even its fastest commit of a whole tick was slow. It then admits only what it can finish in the target time,
// until a tick passes without a refusal. The target is short, because a long queue also makes every entry costlier.
//
// Ticks without any commit count as slow only if the host is short of CPU time. A host that is cut off, or whose groups
// have no leader, has little to do, so its calls keep waiting. A host whose ticks are repeatedly late is congested
// whatever its commits show. See journal/fleet-starvation.md.
type congestion struct {
	// minLatency is the fastest commit since the last tick, and baseLatency that of the recent uncongested ticks.
	minLatency, baseLatency  time.Duration
	succeededBytes, refusals uint64 // the ledger's totals at the previous tick
	// targetFactor stretches the target, from 1 to maxTargetFactor, while the host's commits are not slow.
	// Otherwise one slow tick would leave a load that needs a slightly longer queue refused for ever.
	targetFactor float64
	// meanRate is the moving average of the bytes per second of successful calls.
	meanRate float64
	// stalledTickCount counts the consecutive ticks with calls in progress, no success, and too little CPU time.
	stalledTickCount int
	// reducedUntil is the end of the lower limit that an overdue proposal starts, and that refusals extend. It cannot
	// depend on isActive alone, which stays set on long links.
	reducedUntil time.Duration
	// hasOverdueProposals says that markOverloaded has run since the last tick.
	hasOverdueProposals bool
	isActive            bool
}

// maxStalledTicks allows for the late tick after a pause, and for the first commit of a burst on a small machine.
const maxStalledTicks = 3

const maxTargetFactor = 3

// GetMinCongestedBytes returns the least limit of a congested host's ledger.
func (l *Limits) GetMinCongestedBytes() int64 { return int64(l.GroupWindowBytes) }

func (l *Loop) recordCommitLatency(latency time.Duration) {
	l.congestion.minLatency = min(l.congestion.minLatency, latency)
}

// tickCongestion sets the ledger's limit from the commits and refusals since the previous tick.
func (l *Loop) tickCongestion() {
	c, e, ledger := &l.congestion, &l.environment, l.config.Ledger
	if ledger == nil {
		return
	}
	succeededBytes, refusals := ledger.SucceededBytes.Load(), ledger.Refusals.Load()
	target := min(max(e.ElectionTimeout/20, 2*c.baseLatency), e.ElectionTimeout/4)
	hasCommits, hasRefusals := c.minLatency != raft.Never, refusals != c.refusals
	isSlow := hasCommits && c.minLatency > max(target, e.ElectionTimeout/8) || c.hasOverdueProposals
	isStarved := e.Now < l.saturation.starvedUntil
	c.stalledTickCount++
	hasProgress := hasCommits || succeededBytes != c.succeededBytes // reads succeed without a commit
	if hasProgress || ledger.Bytes.Load() == 0 || !l.saturation.isActive && l.saturation.lateTickAt != e.Now {
		c.stalledTickCount = 0
	}
	// The engine's watchdog sets the limit too.
	wasActive := ledger.CongestedLimitBytes.Load() != 0
	c.isActive = isSlow || isStarved || c.stalledTickCount > maxStalledTicks || wasActive && hasRefusals
	if hasCommits && !hasRefusals {
		// The base falls at once and rises slowly, so that it follows a slow network but not a growing queue.
		c.baseLatency = min(c.minLatency, c.baseLatency+e.ElectionTimeout/200)
	}
	elapsed := e.Now - l.getPreviousTickTime()
	rate := float64(succeededBytes-c.succeededBytes) / elapsed.Seconds()
	c.meanRate += (rate - c.meanRate) * min(0.5, elapsed.Seconds()/e.ElectionTimeout.Seconds())
	if wasActive && !isSlow && !isStarved && hasCommits {
		c.targetFactor = min(c.targetFactor*1.25, maxTargetFactor)
	} else {
		c.targetFactor = max(c.targetFactor/2, 1)
	}
	if !c.isActive {
		c.reducedUntil = 0
	} else if c.hasOverdueProposals || hasRefusals && e.Now < c.reducedUntil {
		c.reducedUntil = e.Now + overloadDuration*e.ElectionTimeout
	}
	limit := int64(0)
	if c.isActive {
		// The factor of two is there because budget.Fits gives a single group three eighths of the limit.
		limit = max(int64(2*rate*target.Seconds()*c.targetFactor), l.getMinCongestedLimit(isStarved))
	}
	ledger.CongestedLimitBytes.Store(limit)
	c.succeededBytes, c.refusals = succeededBytes, refusals
	c.minLatency, c.hasOverdueProposals = raft.Never, false
}

// getMinCongestedLimit returns the least limit. The usual one can be more than a starved host, or one whose proposals
// have been overdue, finishes before the deadline. Theirs follows the mean rate.
func (l *Loop) getMinCongestedLimit(isStarved bool) int64 {
	usualLimit, duration := l.config.Limits.GetMinCongestedBytes(), l.environment.ElectionTimeout
	switch {
	case isStarved:
	case l.environment.Now < l.congestion.reducedUntil:
		duration = 2 * (duration + 2*l.slowness.minRoundTrip) // a forwarded proposal takes two round trips
	default:
		return usualLimit
	}
	return min(usualLimit, max(usualLimit/16, int64(l.congestion.meanRate*duration.Seconds())))
}
