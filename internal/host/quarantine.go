package host

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// The checks of the quarantined groups become rare, because a sole voter's group is never released.
	minQuarantineInterval = timing.ET
	maxQuarantineInterval = 64 * timing.ET
	// quarantineLookupTimeout bounds the request for one group's record, and the redundancy checks of all groups.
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
	redundantViews := h.findRedundantGroups(groups)
	for _, group := range groups {
		view := redundantViews[group.ID]
		isRedundant := view != nil && !wire.HasTermJump(view.Term, group.Highest.Term)
		isReleased := h.isRefilled(group) || isRedundant && continuesLog(group, view.Membership.Lineage, view.Term)
		if !isReleased && lookupErr == nil {
			var record *catalogstate.GroupRecord
			if record, lookupErr = h.readQuarantinedRecord(context.Background(), group.ID); lookupErr == nil {
				// An empty replica does not know its leader's lineage.
				isReleased = h.isMovedOrDestroyed(group, record) ||
					isRedundant && view.Membership.Lineage == 0 && continuesLog(group, record.Lineage, record.Term)
			}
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

// findReplica is GetReplica for any group, including the catalog.
func (h *Host) findReplica(id wire.GroupID) *Replica {
	if runs := h.ListCatalogRuns(); id == wire.CatalogGroup && len(runs) > 0 {
		return runs[len(runs)-1]
	}
	return h.GetReplica(id)
}

// findRedundantGroups returns the view of each group whose leader confirms that a quorum without this host stores all
// committed entries. That needs no disk space here, unlike a refill, which the quarantined files may prevent.
func (h *Host) findRedundantGroups(groups []wal.QuarantinedGroup) map[wire.GroupID]*task.View {
	var checks []pendingCall
	for _, group := range groups {
		if replica := h.findReplica(group.ID); replica != nil {
			if view := replica.Handle.GetView(); view.Leader != 0 && !view.IsLeader {
				checks = append(checks, replica.beginCall(request.KindCheckRedundancy, 0))
			}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), quarantineLookupTimeout.ToDuration(h.config.ElectionTimeout))
	defer cancel()
	views := map[wire.GroupID]*task.View{}
	for _, check := range checks {
		if check.waitForResult(ctx).Err == nil {
			views[check.replica.Handle.ID] = check.replica.Handle.GetView()
		}
	}
	return views
}

// isRefilled reports whether the running replica has, with another voter, committed past the quarantined log.
func (h *Host) isRefilled(group wal.QuarantinedGroup) bool {
	replica := h.findReplica(group.ID)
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

func (h *Host) readQuarantinedRecord(ctx context.Context, id wire.GroupID) (*catalogstate.GroupRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, quarantineLookupTimeout.ToDuration(h.config.ElectionTimeout))
	defer cancel()
	records, err := h.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
		if id == wire.CatalogGroup {
			return agent.LocateGroup(id)
		}
		return agent.ReadGroupRecord(id)
	})
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// isMovedOrDestroyed reports whether record says that the group is destroyed, or has committed a membership without this
// host that the quarantined log does not pass.
func (h *Host) isMovedOrDestroyed(group wal.QuarantinedGroup, record *catalogstate.GroupRecord) bool {
	if slices.Contains(record.DestroyedLineages, group.Lineage) || group.Lineage == 0 && record.State == catalogstate.GroupDestroyed {
		return true
	}
	return record.Index != 0 && !group.Highest.IsNewerThan(wire.Position{Index: record.Index, Term: record.Term}) &&
		!slices.Contains(record.ListHosts(), h.config.HostID) && continuesLog(group, record.Lineage, record.Term)
}
