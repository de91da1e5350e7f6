package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// IsRetained reports whether a recovery has replaced the log with that of another host, which has not served yet.
func (r *Replica) IsRetained() bool { return r.state.Retention != wire.RetainNone }

// endRetention makes the replica an ordinary one, because its own lineage has a leader.
func (r *Replica) endRetention() {
	r.stateDirty = r.stateDirty || r.IsRetained()
	r.state.Retention = wire.RetainNone
}

// MayYieldTo reports whether the replica has no vote to keep, and lineage is a recovery of its own. The agent replaces
// the catalog's replica, because a recovered catalog leads before it is confirmed.
func (r *Replica) MayYieldTo(lineage uint64) bool {
	return (r.IsRetained() || r.state.Removed || r.IsRefilled()) && r.group != wire.CatalogGroup && wire.IsRecoveredLineage(lineage, r.lineage)
}

// IsRefilled reports whether the replica has entries, but neither its vote nor a leader. A leader can refill an emptied disk just
// before it notices the loss of its majority, but cannot promote it.
func (r *Replica) IsRefilled() bool {
	return r.commit > 0 && r.IsRecovering() && r.GetLeader() == 0 && !r.IsRetained() && !r.state.Removed
}

// IsReplacedBy reports whether the answer m from lineage proves that the log is no longer needed.
func (r *Replica) IsReplacedBy(lineage uint64, m *wire.MemberQueryResponse) bool {
	last := wire.Position{Index: r.log.last, Term: r.log.findTerm(r.log.last)}
	return r.MayYieldTo(lineage) && m.IsServing && (m.IsMember || !r.IsRefilled()) &&
		(r.state.Retention == wire.RetainUntilServed || wire.IsCoveredByRecovery(last, m.RecoveredAfter))
}

// hasAppliedCurrentTerm reports whether the state machine has every entry from before the term of the current leader.
func (r *Replica) hasAppliedCurrentTerm() bool {
	return r.GetLeader() != 0 && r.applied >= r.GetBase().Index && r.log.findTerm(min(r.applied, r.log.last)) == r.state.Term
}

// AnswerForeignQuery answers a MemberQuery from another lineage.
func (r *Replica) AnswerForeignQuery(from *Link, envelope *wire.Envelope) {
	response := wire.MemberQueryResponse{HoldsGroup: true}
	if r.hasAppliedCurrentTerm() && r.environment.SpeaksProtocol6(from) {
		response.IsServing, response.RecoveredAfter = true, r.membership.RecoveredAfter
		response.IsMember = r.membership.HasHost(from.Host)
		response.IsSoleCopy = len(r.membership.Voters) == 1 && (response.IsMember || len(r.membership.Learners) > 0)
	}
	SendTo(r, from, envelope.From, wire.LaneControl, response)
}

// RequireSnapshot makes an empty replica accept no entries, and no snapshot before index.
func (r *Replica) RequireSnapshot(index uint64) { r.requiredSnapshotIndex = index }

// getRequiredSnapshotIndex returns the index of RequireSnapshot while the log is empty, and otherwise zero.
func (r *Replica) getRequiredSnapshotIndex() uint64 {
	if r.log.last > 0 {
		return 0
	}
	return r.requiredSnapshotIndex
}
