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

// IsStateAbandoned reports whether the catalog shows that the history of id which label names has been destroyed, or has
// moved off this host since appliedIndex.
func (h *Host) IsStateAbandoned(ctx context.Context, id wire.GroupID, label string, appliedIndex uint64) (bool, error) {
	lineage, isOwned := apply.ParseLabelLineage(label, id, h.config.ClusterID)
	if !isOwned {
		return false, nil
	}
	record, err := h.readQuarantinedRecord(ctx, id)
	if err != nil {
		return false, err
	}
	// The label names no host, so with a sole voter this could be that voter's database on the wrong host.
	hasMoved := record.HasMovedOff(h.config.HostID) && record.Lineage == lineage && record.Index >= appliedIndex && len(record.Voters) > 1
	return hasMoved && !h.hasReplica(id) || slices.Contains(record.DestroyedLineages, lineage), nil
}

func (h *Host) hasReplica(id wire.GroupID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry := h.groups[id]
	return entry != nil && (entry.run != nil || entry.isStored)
}
