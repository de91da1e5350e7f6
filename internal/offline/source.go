package offline

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupRefusal says why one group stays unchanged. The recovery continues with the other groups.
type groupRefusal struct{ error }

// selectSource returns the newest replica that has its state, and every entry that any survivor knows to be committed.
// If no survivor has the database, it returns one without, which serves once the operator has put that back.
func (p *recoveryPlanner) selectSource(replicas []survivingReplica) (survivingReplica, error) {
	newest := selectNewest(replicas)
	for _, host := range newest.ListHosts() {
		if !p.hasReport(host) && !slices.Contains(p.options.LostHosts, host) {
			return newest, fmt.Errorf("it has no majority, and host %d may hold a newer log; "+
				"%w, or declare host %[1]d lost", host, errMissingReport)
		}
	}
	readable := slices.DeleteFunc(slices.Clone(replicas), func(r survivingReplica) bool {
		return r.SnapshotError != ""
	})
	if len(readable) == 0 {
		advice := fmt.Sprintf("`termraft groups destroy %d --force` and `termraft restore-group`", newest.Group)
		if newest.Group == wire.CatalogGroup {
			advice = "`termraft catalog rebuild`"
		}
		return newest, groupRefusal{fmt.Errorf("no survivor has a readable snapshot (host %d: %s); repair it and repeat the "+
			"recovery, or start the survivors and replace the group with %s", newest.host.HostID, newest.SnapshotError, advice)}
	}
	if complete := slices.DeleteFunc(slices.Clone(readable), func(r survivingReplica) bool { return r.DatabaseLost }); len(complete) > 0 {
		readable = complete
	}
	committed := slices.MaxFunc(readable, func(a, b survivingReplica) int {
		return cmp.Compare(a.CommitIndex, b.CommitIndex)
	})
	index := committed.CommitIndex
	return selectNewest(slices.DeleteFunc(readable, func(r survivingReplica) bool {
		return r.Last.Index < index || r.getTerm(index) != committed.getTerm(index)
	})), nil
}

// getContinuedPosition returns the last entry of r from before any promotion that has not served.
func (r survivingReplica) getContinuedPosition() wire.Position {
	return cmp.Or(r.findRecoveredPosition(), r.Last)
}

// hasOnlyTermStartsSinceRecovery reports whether each entry after r.RecoveredAfter begins a term, and so holds no command.
func (r *Replica) hasOnlyTermStartsSinceRecovery() bool {
	i := slices.IndexFunc(r.TermStarts, func(start wire.Position) bool { return start.Index > r.RecoveredAfter.Index })
	return r.RecoveredAfter.Index != 0 && uint64(len(r.TermStarts)-i) == r.Last.Index-r.RecoveredAfter.Index
}

// checkLoss returns a groupRefusal if a survivor stores a later entry than the source, unless the operator accepts that.
func (p *recoveryPlanner) checkLoss(plan *groupPlan) error {
	id, last := plan.source.Group, plan.source.getContinuedPosition()
	if slices.Contains(p.options.AcceptLoss, id) || plan.hasServed() {
		return nil
	}
	newRefusal := func(host wire.HostID, highest wire.Position, obstacle string) error {
		return groupRefusal{fmt.Errorf("host %d has entries up to index %d of term %d, but %s; to continue from index %d of "+
			"term %d on host %d and lose the later entries, repeat `termraft recover` on each survivor with --accept-loss %d "+
			"(AcceptLoss)", host, highest.Index, highest.Term, obstacle, last.Index, last.Term, plan.source.host.HostID, id)}
	}
	for _, r := range plan.listReplicas() {
		switch highest := r.getContinuedPosition(); {
		case !highest.IsNewerThan(last), plan.hasQuorum && r.State.Retention == wire.RetainUntilServed:
		case r.Lineage != plan.source.Lineage && r.hasOnlyTermStartsSinceRecovery() && !r.RecoveredAfter.IsNewerThan(last):
		case r.SnapshotError != "":
			return newRefusal(r.host.HostID, highest, fmt.Sprintf("no usable snapshot (%s)", r.SnapshotError))
		case r.DatabaseLost:
			return newRefusal(r.host.HostID, highest, "not its database (start it once with that or a copy from another "+
				"survivor, and inspect it again)")
		}
	}
	for i := range p.options.Reports {
		report := &p.options.Reports[i]
		if highest := report.QuarantinedPositions[id]; highest.IsNewerThan(last) && !plan.hasQuorum {
			return newRefusal(report.HostID, highest, "only in damaged log files, which it keeps")
		}
	}
	return nil
}
