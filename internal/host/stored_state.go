package host

import (
	"context"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// IsStateSuperseded reports whether the running replica of id has reached appliedIndex in the history that label names.
func (h *Host) IsStateSuperseded(id wire.GroupID, label string, appliedIndex uint64) bool {
	lineage, isOwned := apply.ParseLabelLineage(label, id, h.config.ClusterID)
	runningLineage, isHealthy := h.findHealthyLineage(id, appliedIndex)
	return isOwned && isHealthy && runningLineage == lineage
}

// findHealthyLineage returns the lineage of the replica of id, if that is healthy and has applied minIndex.
func (h *Host) findHealthyLineage(id wire.GroupID, minIndex uint64) (lineage uint64, isHealthy bool) {
	replica := h.GetReplica(id)
	if replica == nil || replica.Handle.AppliedIndex.Load() < minIndex {
		return 0, false
	}
	view := replica.Handle.GetView()
	return view.Membership.Lineage, !view.Stopped && !view.Recovering && view.Err == nil
}

// IsStateAbandoned reports whether the catalog shows that the history of id which label names has been destroyed. A move
// proves nothing: label names no host, so the state may be that of a voter, on the wrong machine.
func (h *Host) IsStateAbandoned(ctx context.Context, id wire.GroupID, label string) (bool, error) {
	lineage, isOwned := apply.ParseLabelLineage(label, id, h.config.ClusterID)
	if !isOwned {
		return false, nil
	}
	record, err := h.readQuarantinedRecord(ctx, id)
	if err != nil || !slices.Contains(record.DestroyedLineages, lineage) {
		return false, err
	}
	// A successor may have staged a snapshot beside that state. Once it has applied an entry, its run has begun to use the database.
	runningLineage, isHealthy := h.findHealthyLineage(id, 1)
	return !h.hasReplica(id) || isHealthy && runningLineage != lineage, nil
}

func (h *Host) hasReplica(id wire.GroupID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry := h.groups[id]
	return entry != nil && (entry.run != nil || entry.isStored)
}
