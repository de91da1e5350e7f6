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
	replica := h.GetReplica(id)
	if !isOwned || replica == nil || replica.Handle.AppliedIndex.Load() < appliedIndex {
		return false
	}
	view := replica.Handle.GetView()
	return !view.Stopped && !view.Recovering && view.Err == nil && view.Membership.Lineage == lineage
}

// IsStateAbandoned reports whether the catalog shows that the history of id which label names has been destroyed. A move
// proves nothing: label names no host, so the state may be that of a voter, on the wrong machine.
func (h *Host) IsStateAbandoned(ctx context.Context, id wire.GroupID, label string) (bool, error) {
	lineage, isOwned := apply.ParseLabelLineage(label, id, h.config.ClusterID)
	if !isOwned {
		return false, nil
	}
	record, err := h.readQuarantinedRecord(ctx, id)
	if err != nil {
		return false, err
	}
	return slices.Contains(record.DestroyedLineages, lineage) && !h.hasReplica(id), nil // a successor may have staged a snapshot
}

func (h *Host) hasReplica(id wire.GroupID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry := h.groups[id]
	return entry != nil && (entry.run != nil || entry.isStored)
}
