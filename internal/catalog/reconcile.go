package catalog

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// reconcileReplica takes the next step towards agreement between the stored replica and the catalog's record.
func (a *Agent) reconcileReplica(r *replica) {
	a.narrowAcceptedLoss(r)
	if !a.host.IsVerified {
		return // the disk may have been rolled back
	}
	if r.summary.Group != nil && r.isListed(a.self) {
		r.listingRecord = r.record
	}
	a.maintainDestruction(r)
	if r.isDeleted() {
		a.replicas.deletedCount++
	}
	facts := a.collectFacts(r)
	summary, record := facts.summary, facts.record
	action := decideReplicaAction(&facts)
	a.maintainFormerVoters(r, action)
	switch action {
	case replicaDeleteDestroyed, replicaDeleteMoved, replicaStop:
		event := facts.buildDiscardEvent(action)
		event.KeptIDs = append(event.KeptIDs, a.listOfferedIDs(r)...)
		a.environment.PostEvent(event)
		return
	case replicaStoreFirstEntry:
		a.environment.PostEvent(loop.StoreFirstEntry{ID: r.id, Membership: record.BuildFirstEntry()})
		return
	case replicaCreate:
		a.environment.PostEvent(loop.CreateReplica{ID: r.id})
	case replicaStart:
		if !a.isProgramStarting() {
			a.environment.RequestStart(r.id)
		}
	case replicaConfirmRecord, replicaKeep:
	}
	a.maintainOutdatedLineage(r)
	// The record of a removed replica is not sent before the next change that concerns all hosts.
	// A leader that crashed while it removed itself is not marked as removed.
	isRemoved := summary.IsRemoved || summary.Latest != nil && !summary.Latest.HasHost(a.self)
	if summary.IsRemoved && facts.isRecordConfirmed && record.NeedsHost(a.self) {
		r.leftAt = a.now // the catalog has yet to hear of the removal, or has recorded a move back that may never begin
	}
	if action == replicaConfirmRecord || isRemoved {
		a.scheduleConfirmation(r)
	}
	a.replicas.hasEmptyRemoved = a.replicas.hasEmptyRemoved || r.isEmptyAndRemoved()
	isMissing := action == replicaStart
	a.replicas.hasUnsettled = a.replicas.hasUnsettled || len(facts.listCreationVoters()) > 0
	// Either may be the result of a removal of which this host has not heard.
	needsLookup := summary.IsLeaderOverdue || isMissing && summary.Latest == nil
	a.replicas.hasUnsettled = a.replicas.hasUnsettled || isMissing || needsLookup
	// The catalog sends every change of a record to the hosts that have enrolled in it.
	isEnrolling := a.canEnroll() && len(a.listCreationVoters(r)) > 0 && !a.mayBeForgotten(record)
	if needsLookup && !isEnrolling && a.now >= r.lookupAt {
		r.lookupAt = a.now + recordLookupInterval.ToDuration(a.config.ElectionTimeout)
		a.queueReplica(r)
	}
	if a.findUnreported(r) != nil || a.findMissingEnrollment(r) != nil {
		a.queueReplica(r)
	}
	if summary.Group != nil {
		a.updateHint(r, &facts)
		a.recreateIfAccepted(r, record)
	}
}

func (a *Agent) collectFacts(r *replica) replicaFacts {
	return replicaFacts{
		self: a.self, summary: &r.summary, isStored: r.isStored, record: cmp.Or(r.record, &absentRecord),
		isRecordConfirmed: r.leftAt != 0 && r.recordAt >= a.getConfirmationTime(r),
		wasListedBefore:   r.listingRecord != nil && r.record != nil && r.record.Generation > r.listingRecord.Generation,
		startsGroups:      a.config.Settings.StartsGroups,
	}
}

// removalTimeouts is the time, in election timeouts, for which a removed replica finishes its calls and redirects its
// clients before it is deleted.
const removalTimeouts = 2

func (a *Agent) getConfirmationTime(r *replica) time.Duration {
	return r.leftAt + removalTimeouts*a.config.ElectionTimeout
}

// scheduleConfirmation makes the agent fetch the record of r at its confirmation time, unless that has been done.
func (a *Agent) scheduleConfirmation(r *replica) {
	if r.leftAt != 0 && !r.isConfirmationQueued && r.recordAt < a.getConfirmationTime(r) {
		r.isConfirmationQueued = true
		a.replicas.confirmations.Push(r)
	}
}

// lookUpRemovedReplicas queues the lookups of scheduleConfirmation that are due.
func (a *Agent) lookUpRemovedReplicas() {
	confirmations := &a.replicas.confirmations
	for confirmations.GetLength() > 0 {
		r := confirmations.GetItems()[0]
		if r.leftAt != 0 && !a.isDue(a.getConfirmationTime(r)) {
			return
		}
		confirmations.Drop(1)
		r.isConfirmationQueued = false
		if r.leftAt != 0 {
			a.queueReplica(r)
		}
	}
}

func (r *replica) isEmptyAndRemoved() bool {
	return r.summary.Group != nil && r.summary.Latest == nil && r.summary.IsRemoved
}

// lookUpEmptyReplicas fetches the records of the running replicas that are empty and removed, once in each poll interval.
// Such a replica asks no peer, and the catalog sends it no change, so it would never learn of its group's successor.
func (a *Agent) lookUpEmptyReplicas() {
	s := &a.replicas
	if !s.hasEmptyRemoved || !a.canPoll() || !a.isDue(s.emptyLookupAt) {
		return
	}
	s.hasEmptyRemoved, s.emptyLookupAt = false, a.scheduleStep(a.getPollInterval())
	for _, r := range s.list {
		if r.isEmptyAndRemoved() {
			s.hasEmptyRemoved = true
			a.queueReplica(r)
		}
	}
	a.advanceUplink()
}

// listOfferedIDs returns the replica ids that are, or may become, part of the first entry of r's record. A leader of
// the destroyed group can still fill such a replica, and the successor would lose a voter if the id went with that log.
func (a *Agent) listOfferedIDs(r *replica) []wire.ReplicaID {
	ids := slices.Clone(r.record.Replicas)
	for _, enrollment := range []*catalogstate.Enrollment{r.record.FindEnrollment(a.self), r.sentEnrollment} {
		if enrollment != nil && enrollment.Generation == r.record.Generation && r.record.State == catalogstate.GroupPending {
			ids = append(ids, enrollment.Replica)
		}
	}
	return ids
}

// isProgramStarting reports whether the program still gets time to start its groups itself.
func (a *Agent) isProgramStarting() bool {
	return a.now < a.startedAt+programStartTimeout.ToDuration(a.config.ElectionTimeout)
}

// isCatalogComplete reports whether the catalog has heard from every running host. A new one may not know those of
// its predecessor, whose leader makes contact twice in each election timeout.
func (a *Agent) isCatalogComplete() bool {
	return !catalogstate.NeedsReconstruction(a.stored.Catalog.Lineage) ||
		a.isDue(a.startedAt+a.config.ElectionTimeout) && !a.client.isCollectingHostReports
}

// absentRecord stands for the record of a group that the catalog does not have, or has not sent.
var absentRecord = catalogstate.GroupRecord{State: catalogstate.GroupPending}

// tombstoneMembership stands for a tombstone where a membership is expected.
var tombstoneMembership = &wire.Membership{}

// findUnreported returns the membership of r if the catalog may not know it, and nil otherwise.
func (a *Agent) findUnreported(r *replica) *wire.Membership {
	membership := cmp.Or(r.summary.Committed, r.summary.Latest)
	isWithheld := a.isRecoveryWithheld(r) || r.summary.Retention != wire.RetainNone
	if isWithheld {
		membership = nil
	}
	if (r.summary.IsTombstone || isWithheld) && cmp.Or(r.record, &absentRecord).IsUnused() &&
		catalogstate.NeedsReconstruction(a.stored.Catalog.Lineage) {
		membership = tombstoneMembership
	}
	if a.client.version == 0 || membership == nil || membership == r.reported {
		return nil
	}
	if membership != tombstoneMembership && (a.hasOutdatedLineage(r) || r.record != nil && r.record.IsOriginDestroyed(membership.Lineage)) {
		return nil // the catalog compares only counters, so it could take the report for a recovery of the recorded group
	}
	if r.record != nil && membership != tombstoneMembership && r.record.Lineage == membership.Lineage &&
		(r.summary.Committed == nil || r.record.Index >= membership.Position.Index) && a.getRestoredVoterCount(r.id) == 0 {
		return nil
	}
	return membership
}

func (r *replica) buildReport(membership *wire.Membership) catalogstate.Report {
	isCommitted := r.summary.Committed != nil
	return catalogstate.Report{
		Group: r.id, Members: catalogstate.DescribeMembership(membership, isCommitted), IsDestroyed: isCommitted && membership.Destroyed,
	}
}

func (a *Agent) listCreationVoters(r *replica) []wire.HostID {
	facts := a.collectFacts(r)
	return facts.listCreationVoters()
}

// findMissingEnrollment returns the enrollment of r if the catalog needs it, and nil otherwise.
func (a *Agent) findMissingEnrollment(r *replica) *catalogstate.Enrollment {
	voters, record := a.listCreationVoters(r), cmp.Or(r.record, &absentRecord)
	if len(voters) == 0 || r.summary.EmptyID == 0 || !a.canEnroll() || a.isRecreationWithdrawn(r) || a.mayBeForgotten(record) {
		return nil
	}
	known := record.FindEnrollment(a.self)
	if known != nil && known.Replica == r.summary.EmptyID && slices.Equal(known.Voters, voters) {
		return nil
	}
	enrollment := &catalogstate.Enrollment{
		Group: r.id, Host: a.self, Replica: r.summary.EmptyID, Voters: voters, Generation: record.Generation,
		JoinedAt: a.stored.JoinedAt,
	}
	if r.summary.Group != nil {
		enrollment.VoterCount = r.summary.Group.VoterCount
	}
	now := a.environment.GetUnixMicroseconds()
	enrollment.MinTerm = a.getMinGroupTerm(now)
	if catalogstate.NeedsReconstruction(a.stored.Catalog.Lineage) {
		enrollment.MinTerm = max(enrollment.MinTerm, now, r.summary.EmptyTerm+storage.RecoveryIncrement)
	}
	return enrollment
}

var errGroupDestroyed = errors.New("the group was destroyed; " +
	"only `termraft groups create` (Host.CreateGroup) uses its id again")

// updateHint tells a running replica whom to ask about its group, and why the group does not exist.
func (a *Agent) updateHint(r *replica, facts *replicaFacts) {
	summary, record := facts.summary, facts.record
	hint := raft.Hint{IsDestroyed: record.State == catalogstate.GroupDestroyed, IsHostLost: a.isDeclaredLost}
	hint.PreferredLeaders = record.PreferredLeaders
	if record.LeaderZonesVersion != 0 {
		hint.LeaderZones = wire.CatalogStamp{Lineage: a.stored.Catalog.Lineage, Epoch: record.LeaderZonesVersion}
	}
	// A host that is waiting to be added must not be told that it is no member.
	needsHosts := summary.Latest == nil || summary.IsLeaderOverdue || summary.Retention != wire.RetainNone
	if record.State == catalogstate.GroupCreated && !facts.isWaitingToJoin() && needsHosts {
		hint.Exists = true
		hint.Hosts = record.ListHosts()
	}
	// The catalog has been told of this lineage, and has kept another one. That proves nothing for a replica that is still
	// catching up: a recovery gives its lineage also to the earlier memberships, whose terms the catalog rejects.
	hint.IsSuperseded = summary.IsCommittedVoter && summary.Committed == r.reported &&
		record.Lineage != summary.Committed.Lineage &&
		(record.Lineage != 0 || record.IsRecoveryOfPredecessor(summary.Committed.Lineage))
	hint.IsSuperseded = hint.IsSuperseded || summary.IsCommittedVoter && record.IsOriginDestroyed(summary.Committed.Lineage)
	if isOutdated, _ := r.checkOutdatedLog(); isOutdated || a.hasOutdatedLineage(r) {
		hint.IsSuperseded = true
	}
	hint.HasRestoreConflict = a.hasRestoreConflict(r)
	hint.IsRestoreCompared = summary.IsRestoreUncompared && a.restoreComparison.isComplete
	var err error
	hint.IsRecoveryConfirmed, err = a.checkRecovery(r, record)
	err = cmp.Or(err, a.describeRestoreComparison(r), r.describeRecreation())
	if hint.IsDestroyed {
		err = describeDestruction(record)
	} else if voters := a.listCreationVoters(r); len(voters) > 0 && a.isJoinOverdue(r.startedAt) {
		if err = a.replicas.creationErr; err == nil && a.mayBeForgotten(record) {
			err = errGroupMissing
		} else if err == nil && r.record != nil {
			err = record.DescribeWait(voters)
		}
	}
	if !reflect.DeepEqual(hint, r.hint) || getErrorText(err) != r.hintErrText {
		r.hint = hint
		r.hintErrText = getErrorText(err)
		a.environment.PostEvent(loop.SetHint{Group: summary.Group, Hint: hint, Err: err})
	}
}
