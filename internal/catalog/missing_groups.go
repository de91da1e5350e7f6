package catalog

import (
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A group is missing if its id may have been used, and no host has its data. InitialVoters would create it again, empty,
// so the catalog records it as destroyed. A backup lists the ids that it omits. A catalog that lacks such a list,
// or has replaced another one, takes every unknown id for missing. See journal/missing-groups.md.

var errGroupMissing = errors.New("the group may have had data before this cluster was restored or its catalog was rebuilt " +
	"or recovered, so InitialVoters (--groups) does not create it; run `termraft restore-group` (Host.RestoreGroup), " +
	"or `termraft groups create` (Host.CreateGroup) for an empty group")

// isCatalogReplaced reports whether a rebuild or a recovery has made the catalog. Its copy may have lacked the last groups.
func (a *Agent) isCatalogReplaced() bool {
	counter := a.stored.Catalog.Lineage >> wire.LineageCounterShift
	return counter > 1 || counter == 1 && a.host.Incarnation != wire.InheritedIncarnation
}

// mayBeForgotten reports whether the pending record may be of a group that only the replaced catalog knew. The agent checks
// that before it enrolls, because Apply cannot until the upgrade is finalized.
func (a *Agent) mayBeForgotten(record *catalogstate.GroupRecord) bool {
	return record.RequestID == 0 && a.isCatalogReplaced()
}

// describeDestruction returns why the group of a destroyed record does not exist.
func describeDestruction(r *catalogstate.GroupRecord) error {
	if r.IsMissing {
		return errGroupMissing
	}
	return errGroupDestroyed
}
