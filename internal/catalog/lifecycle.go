package catalog

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// replicaAction is the next step in the life of one replica.
type replicaAction uint8

const (
	replicaKeep replicaAction = iota
	// replicaCreate stores an empty replica, whose id the host can then enroll.
	replicaCreate
	replicaStoreFirstEntry
	replicaStart
	// replicaConfirmRecord fetches the record again, because the next step would rest on one that may be stale.
	replicaConfirmRecord
	// replicaStop ends a replica that has no log, and leaves a tombstone with the same replica id.
	replicaStop
	// replicaDeleteDestroyed and replicaDeleteMoved stop the replica and delete its log.
	replicaDeleteDestroyed
	replicaDeleteMoved
)

// replicaFacts is the input of decideReplicaAction.
type replicaFacts struct {
	self wire.HostID
	// summary is zero unless isStored is set.
	summary  *loop.ReplicaSummary
	isStored bool
	record   *catalogstate.GroupRecord
	// isRecordConfirmed says that record arrived removalTimeouts after hasLeftGroup became true, or later.
	isRecordConfirmed bool
	// wasListedBefore says that an earlier generation of record has listed the host during this run of the replica.
	// startsGroups is HostSettings.StartsGroups.
	wasListedBefore, startsGroups bool
	// contact is the role of the peer whose message for the stopped replica has caused the decision, if any.
	// contactTerm is the term of that message.
	contact     loop.ContactKind
	contactTerm uint64
}

// decideReplicaAction is the one decision about which replicas a host stores and runs, for the catalog's too.
//
// The record and the summary may both be stale. So a log is deleted only for a fact that stays true: its lineage is
// destroyed, or a newer membership without this host has committed. loop.DiscardGroup checks the fact again against the
// log as it is then. spec/lifecycle.pml has the model.
func decideReplicaAction(f *replicaFacts) replicaAction {
	summary, record := f.summary, f.record
	isStopped := summary.Group == nil
	isUnused := summary.EmptyID != 0 && isStopped && !summary.IsTombstone
	switch {
	case summary.Latest != nil && slices.Contains(record.DestroyedLineages, summary.Latest.Lineage),
		summary.Latest != nil && record.IsDestroyedAfterRecovery(summary.Latest):
		return replicaDeleteDestroyed
	case summary.EmptyID != 0 && slices.Contains(record.Replicas, summary.EmptyID) && record.RestoringHost == 0:
		return replicaStoreFirstEntry
	case f.contact != loop.NoContact && record.State == catalogstate.GroupDestroyed && !f.isContactFromSuccessor():
		return replicaConfirmRecord // the id may have been created again, on other hosts
	case f.contact == loop.CandidateContact && f.hasMovedAway():
		return replicaConfirmRecord // an outdated member asks for votes for as long as it runs
	case f.contact != loop.NoContact:
		return replicaStart // a membership change does not wait for the catalog
	case isUnused && record.HasWithdrawnFrom(f.self):
		return replicaStop
	case f.hasOutlivedGroup() && !f.isRecordConfirmed:
		return replicaConfirmRecord
	case f.hasOutlivedGroup():
		return replicaStop
	case f.hasMovedAway() && hasLeftGroup(summary) && !f.isRecordConfirmed:
		return replicaConfirmRecord
	case f.hasMovedAway() && hasLeftGroup(summary) && summary.Latest == nil:
		return replicaStop
	case f.hasMovedAway() && hasLeftGroup(summary):
		return replicaDeleteMoved
	case isStopped && f.shouldRun():
		return replicaStart
	case !f.isStored && len(f.listCreationVoters()) > 0:
		return replicaCreate
	}
	return replicaKeep
}

// isContactFromSuccessor reports whether the contact is from the leader of a later group than the record's destroyed one.
// The host is not told of that group's creation, and the catalog may be unavailable when the group adds it.
func (f *replicaFacts) isContactFromSuccessor() bool {
	return f.contact == loop.LeaderContact && f.record.Term != 0 && wire.HasTermJump(f.contactTerm, f.record.Term)
}

// hasLeftGroup reports whether the replica exists and follows no leader, nor is about to find one.
func hasLeftGroup(summary *loop.ReplicaSummary) bool {
	if summary.Group != nil {
		return summary.IsRemoved || summary.IsLeaderOverdue
	}
	return summary.Latest != nil || summary.EmptyID != 0 && !summary.IsTombstone
}

// hasMovedAway reports whether the record shows that the cluster has moved the group off this host, by a committed
// membership that supersedes the log's. A replica that an operator has removed from a pinned group has not moved.
func (f *replicaFacts) hasMovedAway() bool {
	record, latest := f.record, f.summary.Latest
	if !record.HasMovedOff(f.self) {
		return false
	}
	if latest == nil {
		return !f.isWaitingToJoin()
	}
	// A removed replica's log may end in a later membership that never committed. Only the loop can tell.
	return latest.Lineage == record.Lineage && (f.summary.IsRemoved || !latest.Position.IsNewerThan(record.GetPosition()))
}

// hasOutlivedGroup reports whether an empty replica runs, without a leader, for a group that has been destroyed. One
// with InitialVoters stays for the next group with that id.
func (f *replicaFacts) hasOutlivedGroup() bool {
	summary, record := f.summary, f.record
	if summary.Group == nil || summary.Latest != nil || len(summary.Group.InitialVoters) > 0 || !hasLeftGroup(summary) ||
		len(record.DestroyedLineages) == 0 || !record.HasWithdrawnFrom(f.self) || record.NeedsHost(f.self) {
		return false
	}
	// The replica may have found a successor that is adding the host, whose leader then has to start it again.
	hasFoundPredecessor := record.State == catalogstate.GroupDestroyed || f.startsGroups && !slices.Contains(record.FormerOthers, f.self)
	// A start that the agent has requested can run after the destruction. The program awaits no later group with that replica.
	return f.wasListedBefore || summary.Group.IsFromCallback.Load() || summary.HasFoundGroup && hasFoundPredecessor
}

// isWaitingToJoin reports whether nothing shows that the host has ever been a member. The program may then have started
// the replica for a membership call that it has yet to make. A term shows that a leader or a candidate has reached it.
func (f *replicaFacts) isWaitingToJoin() bool {
	summary := f.summary
	isInitialVoter := summary.Group != nil && slices.Contains(summary.Group.InitialVoters, f.self)
	return summary.Latest == nil && !summary.IsTombstone && summary.EmptyTerm == 0 && !isInitialVoter &&
		!f.record.HasHost(f.self) && !slices.Contains(f.record.FormerOthers, f.self) &&
		!slices.Contains(f.record.Departed, f.self)
}

// shouldRun reports whether the host is a member of the group. The log decides that, and the record if there is no log.
// Every log of the catalog runs, because a successor of that catalog needs its state.
func (f *replicaFacts) shouldRun() bool {
	if latest := f.summary.Latest; latest != nil {
		return f.summary.ID == wire.CatalogGroup || f.summary.Retention != wire.RetainNone || !f.summary.IsRemoved && latest.HasHost(f.self)
	}
	return f.record.HasHost(f.self)
}

// listCreationVoters returns the initial voters if this host is one of them, and the group may not exist yet.
func (f *replicaFacts) listCreationVoters() []wire.HostID {
	voters := f.record.RequestedVoters
	if voters == nil && f.summary.Group != nil {
		voters = f.summary.Group.InitialVoters
	}
	if f.record.State != catalogstate.GroupPending || f.summary.Latest != nil || !slices.Contains(voters, f.self) {
		return nil
	}
	return voters
}

// buildDiscardEvent returns the event for replicaStop, replicaDeleteDestroyed or replicaDeleteMoved.
func (f *replicaFacts) buildDiscardEvent(action replicaAction) loop.DiscardGroup {
	event := loop.DiscardGroup{ID: f.summary.ID}
	if action == replicaStop {
		// The host may enroll EmptyID for a successor of the group before the loop handles the event.
		event.KeptIDs = []wire.ReplicaID{f.summary.EmptyID}
		event.IsUnused = f.summary.Group == nil
	} else {
		event.Lineage = f.summary.Latest.Lineage
	}
	if action != replicaDeleteDestroyed {
		event.RemovedAt = new(f.record.GetPosition())
	}
	return event
}
