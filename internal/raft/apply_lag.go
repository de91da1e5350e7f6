package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A window waits only for the state machine of the proposal's origin. If that is faster than a majority's, their backlog grows
// for as long as the load lasts, and after the origin's crash the group serves nothing until it has been applied. The leader
// therefore refuses the commands that its majority could not apply in time. A minority limits nothing, and nor does a majority
// that makes no progress, because it would stop the group. See journal/bugs/majority-apply-lag.md.

// While the backlog of its majority is too long, a group admits these parts of their rate, for unfenced and for fenced
// entries. Neither kind can use the other's part, and the sum is below 1, so that the backlog shrinks.
const drainShare, fencedDrainShare = 0.5, 0.25

// applyLag follows the highest index that a majority of the voters has applied.
type applyLag struct {
	// These are from the start of the current sample, which lasts until that index has advanced. sampledLast grows with
	// each later fenced entry.
	sampledAt                                  time.Duration
	sampledApplied, sampledCommit, sampledLast uint64
	// fencedCount is the number of those fenced entries.
	fencedCount uint64
	// backloggedRate is the majority's entries a second in the last sample, if it was far behind then, and zero otherwise.
	backloggedRate float64

	// entriesPerSecond is the majority's capacity, or zero if there is no limit. The log may then grow to maxIndex.
	entriesPerSecond float64
	maxIndex         uint64
	// limitedAt is the time of the last refusal or backlog.
	limitedAt time.Duration
}

// admitEntry reports whether the log may grow beyond last. It may be ahead of the limit by the entries of leadTime.
func (a *applyLag) admitEntry(now, leadTime time.Duration, last uint64) bool {
	if a.entriesPerSecond == 0 {
		return true
	}
	drainIndex := float64(a.sampledLast) + drainShare*a.entriesPerSecond*(now-a.sampledAt).Seconds()
	if float64(last) <= max(float64(a.maxIndex), drainIndex)+a.entriesPerSecond*leadTime.Seconds() {
		return true
	}
	a.limitedAt = now
	return false
}

// HasRoomForFencedEntry reports whether a fenced entry may be appended now, or must wait for the state machines of the
// majority. It waits only from a longer backlog on than that at which CheckHeadroom refuses the others.
func (r *Replica) HasRoomForFencedEntry() bool {
	if r.leadership == nil || r.leadership.applyLag.entriesPerSecond == 0 {
		return true
	}
	e, a := r.environment, &r.leadership.applyLag
	return float64(r.log.last) <= float64(a.maxIndex)+a.entriesPerSecond*fencedLeadTime.ToDuration(e.ElectionTimeout).Seconds() ||
		float64(a.fencedCount) <= fencedDrainShare*a.entriesPerSecond*(e.Now-a.sampledAt).Seconds()
}

// RecordFencedEntries notes that the leader has appended entryCount entries without CheckHeadroom. They take nothing from
// drainShare, or a job could use all of it.
func (r *Replica) RecordFencedEntries(entryCount int) {
	a := &r.leadership.applyLag
	a.sampledLast += uint64(entryCount)
	a.fencedCount += uint64(entryCount)
}

func (r *Replica) maintainApplyLag() {
	e, a := r.environment, &r.leadership.applyLag
	elapsed, minDuration := e.Now-a.sampledAt, minApplySample.ToDuration(e.ElectionTimeout)
	if a.entriesPerSecond == 0 && (elapsed < minDuration || a.sampledApplied == r.commit) {
		return
	}
	applied := computeQuorumValue(r.membership, func(voter wire.Member) uint64 {
		if f := r.leadership.findVoter(voter); f != nil {
			return f.applied
		} else if voter == r.getSelf() {
			return r.applied
		}
		return 0
	})
	// A follower learns of a commit, and reports its Apply, up to this much later without any backlog.
	reportDelay := e.GetRoundInterval() + r.GetMajorityRoundTrip()
	stallTimeout := headroomStallTimeout.ToDuration(e.ElectionTimeout)
	hasProgress := applied > a.sampledApplied
	if elapsed >= minDuration+reportDelay && (hasProgress || elapsed >= stallTimeout || applied >= a.sampledCommit) {
		rate := float64(applied-min(a.sampledApplied, applied)) / elapsed.Seconds()
		isBacklogged := applied < a.sampledCommit && float64(r.commit-applied) > rate*(e.ElectionTimeout+reportDelay).Seconds()
		a.recordRate(e.Now, rate, isBacklogged)
		if isBacklogged && !hasProgress || e.Now-a.limitedAt >= stallTimeout {
			a.entriesPerSecond = 0
		}
		a.sampledAt, a.sampledApplied, a.sampledCommit, a.sampledLast, a.fencedCount = e.Now, applied, r.commit, r.log.last, 0
	}
	a.maxIndex = applied + uint64(a.entriesPerSecond*(maxFollowerLag.ToDuration(e.ElectionTimeout)+reportDelay).Seconds())
}

// recordRate takes the majority's entries a second in one sample. Only with a backlog is that its capacity. The limit begins
// with the second such sample, because one can include the start of a pause.
func (a *applyLag) recordRate(now time.Duration, rate float64, isBacklogged bool) {
	switch {
	case isBacklogged && a.backloggedRate > 0:
		a.entriesPerSecond, a.limitedAt = max(rate, a.backloggedRate), now
	case a.entriesPerSecond > 0:
		a.entriesPerSecond = max(a.entriesPerSecond, rate)
	}
	if a.backloggedRate = 0; isBacklogged {
		a.backloggedRate = rate
	}
}
