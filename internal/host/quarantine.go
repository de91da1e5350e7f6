package host

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// The checks of the quarantined groups become rare, because a sole voter's group is never released.
	minQuarantineInterval = timing.ET
	maxQuarantineInterval = 64 * timing.ET
	// quarantineLookupTimeout bounds the request for one group's record.
	quarantineLookupTimeout = 2 * timing.ET
)

// releaseQuarantine releases each of groups once the quarantined files cannot be the last copy of its committed entries.
func (h *Host) releaseQuarantine(groups []wal.QuarantinedGroup) {
	for interval := minQuarantineInterval; len(groups) > 0; interval = min(2*interval, maxQuarantineInterval) {
		select {
		case <-time.After(interval.ToDuration(h.config.ElectionTimeout)):
		case <-h.closed:
			return
		}
		released, kept := h.partitionQuarantinedGroups(groups)
		if len(released) == 0 {
			continue
		}
		if err := h.Engine.Storage.ReleaseQuarantinedGroups(released); err == nil {
			groups = kept
		} else if !h.isClosed.Load() {
			h.Engine.Log(loop.LogRecord{Level: slog.LevelWarn, Message: "cannot update the list of quarantined files", Err: err})
		}
	}
}

func (h *Host) partitionQuarantinedGroups(groups []wal.QuarantinedGroup) (released, kept []wal.QuarantinedGroup) {
	var lookupErr error
	for _, group := range groups {
		isReleased := h.isRefilled(group)
		if !isReleased && lookupErr == nil {
			isReleased, lookupErr = h.isMovedOrDestroyed(group)
		}
		if isReleased {
			released = append(released, group)
		} else {
			kept = append(kept, group)
		}
	}
	return released, kept
}

// continuesLog reports whether a membership is of the group's own history. A recovery or a restore may have given up the
// entries that the quarantined files hold.
func continuesLog(group wal.QuarantinedGroup, lineage, term uint64) bool {
	if group.Lineage != 0 {
		return lineage == group.Lineage
	}
	return !wire.HasTermJump(term, group.Highest.Term)
}

// isRefilled reports whether the running replica has, with another voter, committed past the quarantined log.
func (h *Host) isRefilled(group wal.QuarantinedGroup) bool {
	replica := h.GetReplica(group.ID)
	if runs := h.ListCatalogRuns(); group.ID == wire.CatalogGroup && len(runs) > 0 {
		replica = runs[len(runs)-1]
	}
	if replica == nil {
		return false
	}
	view := replica.Handle.GetView()
	membership := view.Membership
	hasOtherVoter := slices.ContainsFunc(membership.Voters, func(voter wire.Member) bool { return voter.Host != h.config.HostID })
	isAhead := replica.Handle.CommitIndex.Load() >= group.Highest.Index || membership.Position.IsNewerThan(group.Highest)
	return view.Leader != 0 && !view.Recovering && view.IsMembershipCommitted && hasOtherVoter && isAhead &&
		continuesLog(group, membership.Lineage, view.Term)
}

// isMovedOrDestroyed asks the catalog whether the group is destroyed, or has committed a membership without this host
// that the quarantined log does not pass.
func (h *Host) isMovedOrDestroyed(group wal.QuarantinedGroup) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), quarantineLookupTimeout.ToDuration(h.config.ElectionTimeout))
	defer cancel()
	records, err := h.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
		if group.ID == wire.CatalogGroup {
			return agent.LocateGroup(group.ID)
		}
		return agent.ReadGroupRecord(group.ID)
	})
	if err != nil {
		return false, err
	}
	record := records[0]
	if slices.Contains(record.DestroyedLineages, group.Lineage) || group.Lineage == 0 && record.State == catalog.GroupDestroyed {
		return true, nil
	}
	return record.Index != 0 && !group.Highest.IsNewerThan(wire.Position{Index: record.Index, Term: record.Term}) &&
		!slices.Contains(record.ListHosts(), h.config.HostID) && continuesLog(group, record.Lineage, record.Term), nil
}
