package loop

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/pipe"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/transfer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// This file fetches a snapshot from another replica's view. snapshot_source.go is the other end.

// minDistinctRoundTrip is the round trip below which all sources count as equally near.
const minDistinctRoundTrip = 2 * time.Millisecond

// restageInterval is the time between two streams of a replica that has no space for a file.
const restageInterval = 10 * timing.ET

// streamAttempts describes a replica's streams since its last received snapshot.
type streamAttempts struct {
	// skippedCount sources have been busy or have failed. failureCount counts the failures, also those of the sink.
	skippedCount, failureCount int
	// hasStageFailed makes the next stream go into a file: the database's volume may lack the space for a second state.
	hasStageFailed bool
	// leastBytes is the size at which a stream has found no space. restageAt belongs to stageInsteadOfFile.
	leastBytes uint64
	restageAt  time.Duration
}

func (a *streamAttempts) recordOutcome(outcome transfer.StreamOutcome) {
	switch outcome {
	case transfer.StreamSourceFailed:
		a.failureCount++
		a.skippedCount++
	case transfer.StreamSourceBusy:
		a.skippedCount++
	case transfer.StreamContinues, transfer.StreamNeedsSink:
	}
}

func (l *Loop) handleStreamOffer(r *replica, offer *wire.SnapshotOffer, leader *raft.Link) {
	least := wire.Snapshot{
		Position: wire.Position{Index: max(offer.GetLeastIndex(), r.raft.GetSnapshot().Position.Index)}, Membership: offer.Snapshot.Membership,
		IsCheckpoint: true,
	}
	plan := l.planStream(r, offer, leader)
	switch {
	case l.receiver.MergeStreamOffer(r.id, &least, plan) || !l.canFetch(r, &least):
	case r.snapshots.attempts.failureCount > len(plan.Sources) || r.machine.unappliedLog.isRequested:
		// A stored snapshot outlasts its source's restart, and its offer has the exact size.
		raft.SendTo(&r.raft, leader, 0, wire.LaneControl, wire.StreamRequest{Action: wire.StreamDecline})
	default:
		l.receiver.EnqueueStream(r.id, &r.raft, &least, plan)
	}
}

// planStream prefers a near source, and among equally near ones a follower.
func (l *Loop) planStream(r *replica, offer *wire.SnapshotOffer, leader *raft.Link) transfer.StreamPlan {
	e := &l.environment
	var sources []*raft.Link
	for _, host := range offer.Sources {
		if link := e.GetLink(host); host != e.Host && !link.Down && !link.Suspected {
			sources = append(sources, link)
		}
	}
	sources = append(sources, leader)
	getCost := func(link *raft.Link) int {
		// One step is a factor of four, so that the noise of a measurement rarely changes the order.
		cost := (bits.Len64(uint64(l.peers.GetPeer(link).Health.GetRoundTrip()/minDistinctRoundTrip)) + 1) / 2 * 2
		if link == leader {
			cost++
		}
		return cost
	}
	slices.SortStableFunc(sources, func(a, b *raft.Link) int { return getCost(a) - getCost(b) })
	plan := transfer.StreamPlan{Sources: sources, TiedCount: 1, Leader: leader, HasHash: r.group.HasHash}
	if skippedCount := r.snapshots.attempts.skippedCount; skippedCount > 0 {
		plan.Sources = slices.Concat(sources[skippedCount%len(sources):], sources[:skippedCount%len(sources)])
		return plan
	}
	for plan.TiedCount < len(sources) && getCost(sources[plan.TiedCount]) == getCost(sources[0]) {
		plan.TiedCount++
	}
	return plan
}

func (l *Loop) handleStreamDescription(r *replica, from *raft.Link, m *wire.StreamDescription) {
	if l.envelope.Term > r.raft.GetTerm() {
		// The state may have entries that this replica's leader lacks, and whose acknowledgement it would take for a conflict.
		return
	}
	outcome := l.receiver.HandleDescription(r.id, from, m)
	if r.snapshots.attempts.recordOutcome(outcome); outcome != transfer.StreamNeedsSink {
		return
	}
	sink := &task.StreamSink{Starts: m.Starts, EstimatedBytes: cmp.Or(m.Snapshot.Size, m.EstimatedBytes)}
	if r.canStage() {
		sink.HeaderBytes, sink.StagedID = m.HeaderBytes, l.environment.DrawID()
		sink.Stage = pipe.NewStage(r.group, r.group.Stager, sink.StagedID, int64(sink.EstimatedBytes-min(sink.EstimatedBytes, m.HeaderBytes)))
	}
	switch {
	case !r.raft.AcceptStream(&m.Snapshot, m.Starts):
		l.receiver.Abandon(r.id)
		r.snapshots.attempts.recordOutcome(transfer.StreamSourceFailed)
	case l.admitStream(r, sink, m.Snapshot.Size != 0):
		l.receiver.AcceptStream(r.id, m, sink)
	default:
		l.receiver.Abandon(r.id)
	}
}

// canStage reports whether a stream may go into the database. That of a halted replica stays as it is.
func (r *replica) canStage() bool {
	return r.group.Stager != nil && r.applier.haltErr == nil && r.machine.database.isLoaded && !r.snapshots.attempts.hasStageFailed
}

// admitStream reports whether the volume has space for sink, and otherwise makes r wait. Other transfers and restores give
// space back, so only a refusal without them counts as a failure, after which an offer tells the exact size.
func (l *Loop) admitStream(r *replica, sink *task.StreamSink, isSizeExact bool) bool {
	a := &r.snapshots.attempts
	if !isSizeExact {
		sink.EstimatedBytes = max(sink.EstimatedBytes, a.leastBytes, uint64(l.config.Limits.ChunkBytes))
	}
	if sink.Stage != nil || l.admitFetch(r, sink.EstimatedBytes, l.receiver.IsUrgent(r.id)) {
		return true
	}
	r.snapshots.fetchRetryAt = l.environment.Now + l.environment.ElectionTimeout
	if l.countPendingRestoreBytes(r) == 0 {
		a.failureCount++
	}
	return false
}

// stageInsteadOfFile opens a stream if the file of offered does not fit. The database may have space for it by now.
func (l *Loop) stageInsteadOfFile(r *replica, offered *wire.Snapshot, leader *raft.Link) {
	a, e := &r.snapshots.attempts, &l.environment
	if r.group.Stager == nil || r.applier.haltErr != nil || !e.IsProtocol6Finalized || e.Now < a.restageAt {
		return
	}
	*a = streamAttempts{restageAt: e.Now + restageInterval.ToDuration(e.ElectionTimeout)}
	l.handleStreamOffer(r, &wire.SnapshotOffer{Snapshot: *offered}, leader)
}

// recordStream precedes the installation of a stream whose last write is work.
func (l *Loop) recordStream(r *replica, work *task.WriteChunk) {
	l.stats.SnapshotsStreamed.Add(1)
	r.raft.SetStreamStarts(&work.Snapshot, work.Sink.Starts)
	if id := work.Snapshot.StagedID; id != 0 {
		r.machine.database.stagedIDs = append(r.machine.database.stagedIDs, id)
		r.snapshots.stateBytes = work.Sink.WrittenBytes
	}
}
