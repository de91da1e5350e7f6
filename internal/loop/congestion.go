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
type congestion struct {
	// minLatency is the fastest commit since the last tick, and baseLatency that of the recent uncongested ticks.
	minLatency, baseLatency time.Duration
	releasedBytes, refusals uint64 // the ledger's totals at the previous tick
	tickedAt                time.Duration
	isActive                bool
}

func (l *Loop) recordCommitLatency(latency time.Duration) {
	l.congestion.minLatency = min(l.congestion.minLatency, latency)
}

// tickCongestion sets the ledger's limit from the commits and refusals since the previous tick.
func (l *Loop) tickCongestion() {
	c, e, ledger := &l.congestion, &l.environment, l.config.Ledger
	if ledger == nil {
		return
	}
	releasedBytes, refusals := ledger.ReleasedBytes.Load(), ledger.Refusals.Load()
	target := min(max(e.ElectionTimeout/20, 2*c.baseLatency), e.ElectionTimeout/4)
	hasCommits, hasRefusals := c.minLatency != raft.Never, refusals != c.refusals
	isSlow := hasCommits && c.minLatency > max(target, e.ElectionTimeout/8)
	c.isActive = isSlow || c.isActive && hasRefusals
	if hasCommits && !hasRefusals {
		// The base falls at once and rises slowly, so that it follows a slow network but not a growing queue.
		c.baseLatency = min(c.minLatency, c.baseLatency+e.ElectionTimeout/200)
	}
	limit := int64(0)
	if c.isActive {
		rate := float64(releasedBytes-c.releasedBytes) / (e.Now - c.tickedAt).Seconds()
		// The factor of two is there because budget.Fits gives a single group three eighths of the limit.
		limit = max(int64(2*rate*target.Seconds()), int64(e.Limits.GroupWindowBytes))
	}
	ledger.CongestedLimitBytes.Store(limit)
	c.minLatency, c.releasedBytes, c.refusals, c.tickedAt = raft.Never, releasedBytes, refusals, e.Now
}
