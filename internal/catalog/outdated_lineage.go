package catalog

import (
	"cmp"
	"errors"
	"maps"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A log is outdated if it is older than a destroyed group with its id, and has another origin. It is either of that group,
// from before an earlier release's recovery, or the only copy of a group that the catalog has forgotten. So the host keeps
// it, and halts its replica. See journal/bugs/destroyed-group-serves-from-a-kept-replica.md.

var errRecoveryOfOutdatedLog = errors.New("this replica was recovered from a log that is older than a destroyed group with its " +
	"id, so it does not serve; save it with backup --allow-stale (BackupOptions.AllowStale) before you delete it (Host.DeleteGroup)")

// checkOutdatedLog reports whether the record of r shows its log as outdated, and whether that record answers its report. An
// earlier record may lack a restored group, whose first snapshot has the terms of the backup, so it counts only together
// with the lineage counters.
func (r *replica) checkOutdatedLog() (isOutdated, isConfirmed bool) {
	latest := r.summary.Latest
	if latest == nil || r.record == nil || !r.record.IsLogOutdated(latest.Lineage, latest.Position.Term) {
		return false, false
	}
	isConfirmed = r.reported == cmp.Or(r.summary.Committed, latest)
	return isConfirmed || r.record.MayHaveDestroyedRecoveryOf(latest.Lineage), isConfirmed
}

// hasOutdatedLineage reports whether the registry lists the lineage of r, or one from which it was recovered.
func (a *Agent) hasOutdatedLineage(r *replica) bool {
	lineage, isStored := a.stored.OutdatedLineages[r.id]
	return isStored && r.summary.Latest != nil && wire.HaveSameOrigin(lineage, r.summary.Latest.Lineage)
}

// maintainOutdatedLineage stores that the log of r is outdated, so that it also halts in a run without the catalog.
func (a *Agent) maintainOutdatedLineage(r *replica) {
	lineage, isStored := a.stored.OutdatedLineages[r.id]
	if isStored && r.isStored && (!a.hasOutdatedLineage(r) || r.record != nil && r.record.Lineage == lineage) {
		a.registry.Update(func(content *identity.Content) { delete(content.OutdatedLineages, r.id) })
		a.publishOutdatedLineages()
	}
	// A recovery of a destroyed group may have led before the catalog answered, and then no longer waits for it at a start.
	isOriginDestroyed := r.record != nil && r.summary.Latest != nil && r.record.IsOriginDestroyed(r.summary.Latest.Lineage)
	if _, isConfirmed := r.checkOutdatedLog(); (isConfirmed || isOriginDestroyed) && !a.hasOutdatedLineage(r) {
		a.registry.Update(func(content *identity.Content) {
			if content.OutdatedLineages == nil {
				content.OutdatedLineages = map[wire.GroupID]uint64{}
			}
			content.OutdatedLineages[r.id] = r.summary.Latest.Lineage
		})
		a.publishOutdatedLineages()
	}
}

func (a *Agent) publishOutdatedLineages() {
	a.environment.PostEvent(loop.SetOutdatedLineages(maps.Clone(a.stored.OutdatedLineages)))
}
