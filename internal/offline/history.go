package offline

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// history sorts the surviving replicas of one group id. Only candidates and superseded replicas are changed.
type history struct {
	// candidates have the lineage from which the group continues.
	candidates []survivingReplica
	// superseded have a lineage that a recovery has replaced, or that of an outdated recovery.
	superseded []survivingReplica
	// ambiguous are either of an earlier group, or from before a recovery by an earlier release.
	ambiguous []survivingReplica
}

// selectHistory returns no candidates if no survivor is a member of the latest group with the id of replicas, unless it has moved to
// hosts that are all among lostHosts. A history with ambiguous replicas comes with an error.
func selectHistory(replicas []survivingReplica, lostHosts []wire.HostID) (history, error) {
	var h history
	var ambiguityErr error
	var remaining []survivingReplica
	for _, replica := range replicas {
		if isOutdated, err := replica.isOutdatedRecovery(replicas); err != nil {
			return history{}, err
		} else if isOutdated {
			h.superseded = append(h.superseded, replica)
		} else if !replica.isRecoveryOfPredecessor(replicas) {
			remaining = append(remaining, replica)
		}
	}
	// The log of a former member counts only if it is newer than those of the members.
	if members := slices.DeleteFunc(slices.Clone(remaining), survivingReplica.isFormerMember); len(members) > 0 {
		last := selectNewest(members).Last
		remaining = slices.DeleteFunc(remaining, func(r survivingReplica) bool {
			return r.isFormerMember() && !r.Last.IsNewerThan(last)
		})
	}
	newest := selectNewest(remaining)
	if newest.Group == wire.CatalogGroup { // catalogs are ordered by lineage
		newest = slices.MaxFunc(remaining, func(a, b survivingReplica) int { return cmp.Compare(a.Lineage, b.Lineage) })
	}
	for _, replica := range remaining {
		switch {
		case replica.Lineage == newest.Lineage:
			h.candidates = append(h.candidates, replica)
		case newest.Group == wire.CatalogGroup || newest.isRecoveryOf(replica):
			h.superseded = append(h.superseded, replica)
		case newest.isSuccessorOf(replica, newest.Last, replica.Last):
		case newest.mayBeRecoveryOf(replica) && newest.findRecoveredPosition().Index == 0:
			h.ambiguous = append(h.ambiguous, replica)
			ambiguityErr = fmt.Errorf("host %d holds either a later group with this id than host %d, or an earlier release's "+
				"recovery of the same one; start host %[2]d, save and delete its replica (Host.DeleteGroup) and inspect it "+
				"again, or declare one of the hosts lost", newest.host.HostID, replica.host.HostID)
		default:
			return history{}, fmt.Errorf("hosts %d and %d hold unrelated groups with this id; declare one of the hosts lost",
				newest.host.HostID, replica.host.HostID)
		}
	}
	// Former members alone say nothing about the group, which may have moved on to hosts that they do not name. But if it has just
	// moved to lost hosts, they may have the last copy, which their hosts would delete. A promotion asks the other hosts first.
	if !slices.ContainsFunc(h.listReplicas(), func(r survivingReplica) bool { return !r.isFormerMember() }) &&
		(newest.Group == wire.CatalogGroup || ambiguityErr != nil || newest.isRemovedManually() || !newest.hasOnlyLostSuccessors(lostHosts)) {
		return history{}, ambiguityErr
	}
	return h, ambiguityErr
}

func (h *history) listReplicas() []survivingReplica { return slices.Concat(h.candidates, h.superseded) }

func (r survivingReplica) isFormerMember() bool { return r.State.Removed || !r.HasHost(r.host.HostID) }

// isRemovedManually reports whether a membership call has removed the host of r. The host keeps such a log, so it can be of any age.
func (r survivingReplica) isRemovedManually() bool {
	return slices.Contains(r.RemovedHosts, r.host.HostID) && !r.HasHost(r.host.HostID)
}

// hasOnlyLostSuccessors reports whether r has the entry that removed its host from the voters, and the remaining ones are all
// in lostHosts.
func (r survivingReplica) hasOnlyLostSuccessors(lostHosts []wire.HostID) bool {
	return len(r.Voters) > 0 && !slices.ContainsFunc(r.Voters, func(voter wire.Member) bool { return !slices.Contains(lostHosts, voter.Host) })
}

func (r survivingReplica) isSoleVoter() bool {
	return len(r.Voters) == 1 && r.Voters[0].Host == r.host.HostID
}

func (r survivingReplica) mayBeRecoveryOf(earlier survivingReplica) bool {
	return storage.IsRecoveryOf(r.Lineage, r.Last.Term, earlier.Lineage, earlier.Last.Term)
}

func (r survivingReplica) isRecoveryOf(earlier survivingReplica) bool {
	return r.mayBeRecoveryOf(earlier) && r.isOfSameGroup(earlier)
}

// isOfSameGroup reports whether only recoveries separate r and other. A recovery by an earlier release has kept no origin,
// but its log has the earlier terms until it is compacted, whereas the terms of a later group begin with a jump.
func (r survivingReplica) isOfSameGroup(other survivingReplica) bool {
	return wire.HaveSameOrigin(r.Lineage, other.Lineage) || wire.AreRelatedByRecovery(r.Lineage, other.Lineage) &&
		(r.Group == wire.CatalogGroup || r.hasLastTermsOf(other) || other.hasLastTermsOf(r))
}

// hasLastTermsOf reports whether r has a term that no jump separates from the last one in which other has served.
func (r survivingReplica) hasLastTermsOf(other survivingReplica) bool {
	term := cmp.Or(other.findRecoveredPosition(), other.Last).Term
	return term != 0 && slices.ContainsFunc(r.TermStarts, func(start wire.Position) bool {
		return start.Term != 0 && !wire.HasTermJump(max(start.Term, term), min(start.Term, term))
	})
}

// isSuccessorOf reports whether r at last differs from earlier at earlierLast as the creation of a destroyed group makes
// them differ. Only the catalog knows of the destruction, so only it deletes the earlier replica.
func (r survivingReplica) isSuccessorOf(earlier survivingReplica, last, earlierLast wire.Position) bool {
	if wire.AreRelatedByRecovery(r.Lineage, earlier.Lineage) {
		last.Term = r.getTerm(1) // a later jump may be that of an earlier release's recovery
	}
	return !r.isOfSameGroup(earlier) && wire.HasTermJump(last.Term, earlierLast.Term)
}

// isRecoveryOfPredecessor reports whether r is a promotion that has not served, of a group that one of replicas succeeds.
// The term of that promotion may be the higher one.
func (r survivingReplica) isRecoveryOfPredecessor(replicas []survivingReplica) bool {
	recovered := r.findRecoveredPosition()
	return recovered.Index != 0 && r.Group != wire.CatalogGroup && slices.ContainsFunc(replicas, func(other survivingReplica) bool {
		return other.isSuccessorOf(r, cmp.Or(other.findRecoveredPosition(), other.Last), recovered)
	})
}

// findRecoveredPosition returns the last entry from before the recovery that has promoted r, if that has not served yet,
// and zero otherwise. A recovered catalog leads at once, but serves only after its host has bound itself to it.
func (r survivingReplica) findRecoveredPosition() wire.Position {
	if !r.isSoleVoter() {
		return wire.Position{}
	}
	isUnannounced := r.Group == wire.CatalogGroup && r.host.CatalogLineage != 0 && r.Lineage > r.host.CatalogLineage
	for _, start := range slices.Backward(r.TermStarts) {
		if !isUnannounced && (start != r.Last || start.Term != r.State.Term) {
			break
		}
		if previous := r.getTerm(max(start.Index, 1) - 1); previous != 0 && wire.HasTermJump(start.Term, previous) {
			return wire.FindRecoveredPosition(start.Index, r.getTerm)
		}
	}
	return wire.Position{}
}

// isOutdatedRecovery reports whether r was promoted without the report of one of replicas that has a newer log, and has
// not served since. Its term then says nothing about its entries. A sole voter without its state is outdated by a log that
// was retained for it.
func (r survivingReplica) isOutdatedRecovery(replicas []survivingReplica) (isOutdated bool, err error) {
	if r.isSoleVoter() && !r.hasState() && slices.ContainsFunc(replicas, func(other survivingReplica) bool {
		return other.State.Retention != wire.RetainNone && other.hasState() && r.isRecoveryOf(other)
	}) {
		return true, nil
	}
	recovered := r.findRecoveredPosition()
	if recovered.Index == 0 {
		return false, nil
	}
	for _, other := range replicas {
		isConflicting := other.Lineage != r.Lineage && r.isOfSameGroup(other) && !wire.IsLaterLineage(other.Lineage, r.Lineage)
		if !isConflicting || other.SnapshotError != "" || !cmp.Or(other.findRecoveredPosition(), other.Last).IsNewerThan(recovered) {
			continue
		}
		if other.hasCommittedEntriesOf(r.Replica, recovered) && (!other.DatabaseLost || r.DatabaseLost) {
			return true, nil
		}
		err = fmt.Errorf("host %d was recovered without host %d, which has a newer log but may lack committed entries or "+
			"its database; declare one of the hosts lost", r.host.HostID, other.host.HostID)
	}
	return false, err
}

func (r *Replica) hasState() bool { return r.SnapshotError == "" && !r.DatabaseLost }

// hasCommittedEntriesOf reports whether r is known to hold every entry of recovered up to last that was committed. The
// commit index of recovered is of no use, because its promotion has raised that.
func (r *Replica) hasCommittedEntriesOf(recovered *Replica, last wire.Position) bool {
	if r.coversPosition(last) {
		return true
	}
	term := recovered.getTerm(r.CommitIndex)
	return term != 0 && term != r.getTerm(r.CommitIndex) // none of its entries after a conflict was committed
}

// coversPosition reports whether r holds every entry that can have been committed of a log that ends at last.
func (r *Replica) coversPosition(last wire.Position) bool {
	return r.CommitIndex >= last.Index || r.Last.Index >= last.Index && r.getTerm(last.Index) == last.Term
}
