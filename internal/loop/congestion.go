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
	l.stats.CommitLatency.record(latency)
	l.congestion.minLatency = min(l.congestion.minLatency, latency)
}

func (l *Loop) tickCongestion() {
	c, e, ledger := &l.congestion, &l.environment, l.config.Ledger
	if ledger == nil {
		return
	}
	releasedBytes, refusals := ledger.ReleasedBytes.Load(), ledger.Refusals.Load()
	target := min(max(e.ElectionTimeout/20, 2*c.baseLatency), e.ElectionTimeout/4)
	hasCommits := c.minLatency != raft.Never
	c.isActive = hasCommits && c.minLatency > max(target, e.ElectionTimeout/8) || c.isActive && refusals != c.refusals
	if hasCommits && refusals == c.refusals {
		c.baseLatency = min(c.minLatency, c.baseLatency+e.ElectionTimeout/200)
	}
	limit := int64(0)
	if c.isActive {
		rate := float64(releasedBytes-c.releasedBytes) / (e.Now - c.tickedAt).Seconds()
		// A single group may use three eighths of a limit.
		limit = max(int64(2*rate*target.Seconds()), int64(e.Limits.GroupWindowBytes))
	}
	ledger.CongestedLimitBytes.Store(limit)
	c.minLatency, c.releasedBytes, c.refusals, c.tickedAt = raft.Never, releasedBytes, refusals, e.Now
}

// saturation tracks the share of time that the loop spends in steps.
type saturation struct {
	busyNanoseconds uint64
	tickedAt        time.Duration
}

// tickSaturation switches batching on above 45% and off below 20%. Batching itself lowers the share.
func (l *Loop) tickSaturation() {
	s, e, busyNanoseconds := &l.saturation, &l.environment, l.stats.BusyNanoseconds.Load()
	share := float64(busyNanoseconds-s.busyNanoseconds) / float64(e.Now-s.tickedAt+1)
	e.IsSaturated = share > 0.45 || e.IsSaturated && share > 0.2
	*s = saturation{busyNanoseconds: busyNanoseconds, tickedAt: e.Now}
}
