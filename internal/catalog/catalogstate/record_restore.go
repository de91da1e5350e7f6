package catalogstate

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GroupRestore is the part of a GroupRecord that a restore needs.
type GroupRestore struct {
	// RestoringHost, if not zero, begins the group's log with a backup.
	RestoringHost wire.HostID `json:"restoring_host,omitempty"`
	// FormerVoters are those of the previous group with this id, if that was destroyed without an end in its own log.
	FormerVoters []wire.HostID `json:"former_voters,omitempty"`
	// IsMissing says that the id may have been used before a restore or a rebuild, which has found no data of the group.
	IsMissing bool `json:"missing,omitempty"`
}

// HasHadLineage reports whether a destroyed group with this id has had lineage, at its end or before a recovery.
func (r *GroupRecord) HasHadLineage(lineage uint64) bool {
	return slices.ContainsFunc(r.DestroyedLineages, func(destroyed uint64) bool {
		return destroyed == lineage || wire.HaveSameOrigin(destroyed, lineage) && wire.IsLaterLineage(destroyed, lineage)
	})
}

// listFormerVoters returns the FormerVoters of the record's next generation.
func (r *GroupRecord) listFormerVoters() []wire.HostID {
	if r.State == GroupCreated {
		return r.Voters
	}
	return r.FormerVoters
}

// BuildRestoredMembership returns the membership of the entry at index, which follows the backup.
func (r *GroupRecord) BuildRestoredMembership(index uint64) *wire.Membership {
	membership := r.BuildFirstEntry()
	membership.Position.Index = index
	return membership
}

// IsDestroyedAfterRecovery reports whether membership is from before a recovery of a group that has since been destroyed.
// The record lists only the lineage that the group had last. A later group with the id has at least the record's term.
func (r *GroupRecord) IsDestroyedAfterRecovery(membership *wire.Membership) bool {
	return r.HasHadLineage(membership.Lineage) && wire.HasTermJump(r.Term, membership.Position.Term) &&
		r.IsOriginDestroyed(membership.Lineage)
}

// IsOriginDestroyed reports whether lineage is of a destroyed group, before or after a recovery, and not of the recorded one.
func (r *GroupRecord) IsOriginDestroyed(lineage uint64) bool {
	return (r.Lineage == 0 || !wire.HaveSameOrigin(r.Lineage, lineage)) &&
		slices.ContainsFunc(r.DestroyedLineages, func(destroyed uint64) bool { return wire.HaveSameOrigin(destroyed, lineage) })
}

// IsLogOutdated reports whether a log with lineage and term precedes a destroyed group. The report of a forgotten group
// needs no such check while another group is recorded, since the catalog then keeps that one.
func (r *GroupRecord) IsLogOutdated(lineage, term uint64) bool {
	return len(r.DestroyedLineages) > 0 && wire.HasTermJump(r.Term, term) &&
		(r.Lineage == 0 || !wire.AreRelatedByRecovery(r.Lineage, lineage) && r.MayHaveDestroyedRecoveryOf(lineage))
}

// MayHaveDestroyedRecoveryOf reports whether the counter of a destroyed lineage follows that of lineage.
func (r *GroupRecord) MayHaveDestroyedRecoveryOf(lineage uint64) bool {
	return slices.ContainsFunc(r.DestroyedLineages, func(destroyed uint64) bool { return wire.IsLaterLineage(destroyed, lineage) })
}
