package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
)

// congestion keeps an overloaded host's queue short enough for calls to finish before their deadline. The byte limit
// alone would admit seconds of work, all of which would then time out.
//
// A burst drains by itself, and a group without a leader does not slow the others. So a host counts as congested only
// when even its fastest commit of a whole tick was slow. It then admits what it can finish in a quarter of an election
// timeout, until a tick passes without a refusal.
type congestion struct {
	minLatency              time.Duration
	releasedBytes, refusals uint64 // the ledger's totals at the previous tick
	tickedAt                time.Duration
	isActive                bool
}

func (l *Loop) recordCommitLatency(latency time.Duration) {
	l.stats.CommitLatency.record(latency)
	l.congestion.minLatency = min(l.congestion.minLatency, latency)
}

func (l *Loop) tickCongestion() {
	c, e, ledger := &l.congestion, &l.environment, l.config.Ledger
	if ledger == nil {
		return
	}
	releasedBytes, refusals := ledger.ReleasedBytes.Load(), ledger.Refusals.Load()
	hasStandingQueue := c.minLatency != raft.Never && c.minLatency > e.GetHeartbeatInterval()
	isActive := hasStandingQueue || c.isActive && refusals != c.refusals
	limit := int64(0)
	if isActive {
		rate := float64(releasedBytes-c.releasedBytes) / (e.Now - c.tickedAt).Seconds()
		limit = max(int64(rate*e.ElectionTimeout.Seconds()/4), int64(e.Limits.GroupWindowBytes))
	}
	ledger.CongestedLimitBytes.Store(limit)
	*c = congestion{
		minLatency: raft.Never, releasedBytes: releasedBytes, refusals: refusals, tickedAt: e.Now, isActive: isActive,
	}
}
