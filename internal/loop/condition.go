package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// conditionDelayPerReplica lengthens the interval between two measurements of the host's condition, which is
	// otherwise one election timeout.
	conditionDelayPerReplica = 100 * time.Microsecond
)

// conditionMonitor measures what the planner needs to know about the host.
type conditionMonitor struct {
	// latest changes only if it is outdated, because each change wakes the catalog agent.
	latest *placement.Condition
	nextAt time.Duration
	// wasFull says that the host has refused commands at some time since the last measurement.
	wasFull bool
	// replicaCount is that of the last measurement, and hasSpaceReport says that a SpaceReport has arrived since.
	replicaCount   int
	hasSpaceReport bool
	// unfitSince holds when each stopped or stuck replica was first found to be so.
	unfitSince map[wire.GroupID]time.Duration
}

func (l *Loop) measureCondition() {
	e, m := &l.environment, &l.condition
	m.wasFull = m.wasFull || e.Space.IsFull
	if e.Now < m.nextAt || e.Space.IsLimited && !m.hasSpaceReport {
		return
	}
	m.nextAt = e.Now + e.ElectionTimeout + time.Duration(len(l.replicas))*conditionDelayPerReplica
	sizes := make([]placement.ReplicaSize, 0, len(l.replicas))
	var halted []wire.GroupID
	unfitSince := map[wire.GroupID]time.Duration{}
	for id, r := range l.replicas {
		if id == wire.CatalogGroup || r.raft.GetLastIndex() == 0 || r.raft.IsRemoved() {
			continue
		}
		sizes = append(sizes, placement.ReplicaSize{Group: id, Bytes: l.estimateDiskBytes(r)})
		if r.group != nil && l.getApplyError(r) == nil {
			continue
		}
		since, isKnown := m.unfitSince[id]
		if !isKnown {
			since = e.Now
		}
		unfitSince[id] = since
		if r.applier.haltErr != nil || r.applier.assertionErr != nil ||
			e.Now-since >= haltedTimeout.ToDuration(e.ElectionTimeout) {
			halted = append(halted, id)
		}
	}
	condition := placement.NewCondition(l.stats.DiskCapacityBytes.Load(), e.Space.AvailableBytes, sizes, halted)
	condition.IsFull = m.wasFull
	// Slowness comes and goes within seconds, which is no reason to change a plan.
	impairment := l.priority.GetImpairment(e.Now)
	condition.IsImpaired = impairment == leadership.ImpairmentFreezing || impairment == leadership.ImpairmentRestarting
	if m.latest != nil { // the latest SpaceReport may be older than the replicas that have arrived since
		condition.ReplicaCount = min(condition.ReplicaCount, m.replicaCount)
	}
	if m.latest == nil || condition.Outdates(m.latest) {
		m.latest = condition
	}
	m.unfitSince, m.replicaCount = unfitSince, len(sizes)
	m.wasFull, m.hasSpaceReport = false, false
}

// estimateDiskBytes returns the space that a copy of r needs: its state, and its log. An earlier, longer log counts up to
// the size at which a snapshot is now due, so that the estimate does not change with every snapshot.
func (l *Loop) estimateDiskBytes(r *replica) int64 {
	s, snapshot, logBytes := &r.snapshots, r.raft.GetSnapshot(), r.countLogBytes()
	s.space.peakLogBytes = min(max(s.space.peakLogBytes, logBytes), int64(l.getSnapshotLogBytes(r.id, snapshot)))
	return int64(max(snapshot.Size, s.stateBytes)) + max(s.space.peakLogBytes, logBytes)
}
