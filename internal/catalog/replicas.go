package catalog

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// replica pairs what this host stores of one group with the catalog's record of it.
type replica struct {
	id       wire.GroupID
	summary  loop.ReplicaSummary
	isStored bool
	record   *catalogstate.GroupRecord // nil if the catalog has not sent one
	// listingRecord is the last record that has listed this host during the current run of the replica, or nil.
	listingRecord *catalogstate.GroupRecord
	// reported is the membership, or tombstoneMembership, that the catalog has last been told. sent is the one in the
	// current exchange.
	reported, sent *wire.Membership
	sentEnrollment *catalogstate.Enrollment // the last one that the current catalog has been sent
	// These say that the replica is in replicas.queue, and in replicas.confirmations.
	isQueued, isConfirmationQueued bool
	// leftAt is when hasLeftGroup became true for summary, or zero. recordAt is when record arrived.
	leftAt, recordAt time.Duration
	// startedAt is when the agent saw the current run of the replica begin.
	startedAt time.Duration
	// lookupAt is the earliest time at which a replica without a leader asks for its record again.
	lookupAt time.Duration
	// hint and hintErrText are those that the current run has been given.
	hint        raft.Hint
	hintErrText string
	// recreation is the request to create the group again to which an accepted loss has led, or nil.
	recreation *Call
	// destruction is the last request of maintainDestruction, or nil.
	destruction *Call
}

// replicas holds every group that this host stores, or of which the catalog has sent a record.
type replicas struct {
	byID map[wire.GroupID]*replica
	list []*replica
	// tombstones holds the destroyed groups that have left byID and list. deletedCount counts those that may leave.
	tombstones   map[wire.GroupID]tombstone
	deletedCount int
	// queue holds the replicas for the next exchanges.
	queue fifo.Queue[*replica]
	// confirmations holds the replicas that join queue at their confirmation time.
	confirmations fifo.Queue[*replica]
	// hasUnsettled says that some replica needs attention at reviewAt, even if nothing changes.
	hasUnsettled bool
	reviewAt     time.Duration
	// hasEmptyRemoved says that lookUpEmptyReplicas may have work at emptyLookupAt.
	hasEmptyRemoved bool
	emptyLookupAt   time.Duration
	// reviewedPhase is the state of the client at the last review.
	reviewedPhase clientPhase
	// creationErr is why no group could be created at the last review, or nil.
	creationErr error
	// memberHosts caches listMemberHosts, and is nil if that has changed since. memberCounts holds the number of
	// stored memberships that have each host.
	memberHosts  []wire.HostID
	memberCounts map[wire.HostID]int
}

type clientPhase struct{ isVerified, hasAnswer, canEnroll, isCatalogComplete bool }

func (a *Agent) ensureReplica(id wire.GroupID) *replica {
	r := a.replicas.byID[id]
	if r == nil {
		r = a.buildReplica(id)
		delete(a.replicas.tombstones, id)
		a.replicas.byID[id] = r
		a.replicas.list = append(a.replicas.list, r)
	}
	return r
}

func (a *Agent) observeReplica(summary *loop.ReplicaSummary) {
	if summary.ID == wire.CatalogGroup {
		a.server.summary = *summary
		return
	}
	r := a.ensureReplica(summary.ID)
	if summary.Group != r.summary.Group {
		r.startedAt = a.now
		r.listingRecord = nil
	}
	if summary.Group != r.summary.Group || (summary.Latest == nil) != (r.summary.Latest == nil) {
		r.hint = raft.Hint{}
		r.hintErrText = ""
	}
	if summary.Committed != nil && r.summary.Committed == nil { // any earlier report was of an uncommitted membership
		r.reported = nil
		r.sent = nil
	}
	if summary.Latest != r.summary.Latest {
		a.replicas.countMembers(summary.Latest, 1)
		a.replicas.countMembers(r.summary.Latest, -1)
	}
	if r.summary.Latest != nil && summary.Latest == nil && r.isListed(a.self) && r.record.Lineage == r.summary.Latest.Lineage &&
		(r.summary.IsRemoved || r.hasUnrecordedRemoval(a.self)) {
		r.record = nil // the deleted log knew better
	}
	if !hasLeftGroup(summary) {
		r.leftAt = 0
	} else if r.leftAt == 0 || summary.Group != r.summary.Group || summary.Latest != r.summary.Latest ||
		summary.IsRemoved != r.summary.IsRemoved {
		r.leftAt = a.now
	}
	r.summary = *summary
	r.isStored = true
	a.reconcileReplica(r)
}

func (a *Agent) handleContactedGroup(contact loop.Contact) {
	if contact.Group == wire.CatalogGroup {
		a.reconcileCatalogReplica(contact.Kind)
		return
	}
	r := a.replicas.byID[contact.Group]
	if r == nil {
		r = a.buildReplica(contact.Group)
	}
	facts := a.collectFacts(r)
	facts.contact, facts.contactTerm = contact.Kind, contact.Term
	switch action := decideReplicaAction(&facts); {
	case action == replicaStart:
		a.environment.RequestStart(r.id)
	case action == replicaConfirmRecord && a.now >= r.lookupAt:
		r = a.ensureReplica(r.id)
		r.lookupAt = a.now + a.config.ElectionTimeout
		a.queueReplica(r)
	}
}

// countMembers adds delta to the memberCounts of the hosts of membership, which may be nil.
func (s *replicas) countMembers(membership *wire.Membership, delta int) {
	if membership == nil {
		return
	}
	if s.memberCounts == nil {
		s.memberCounts = map[wire.HostID]int{}
	}
	for _, host := range membership.ListHosts() {
		s.memberCounts[host] += delta
		if count := s.memberCounts[host]; count == 0 || count == delta {
			s.memberHosts = nil
		}
		if s.memberCounts[host] == 0 {
			delete(s.memberCounts, host)
		}
	}
}

// listMemberHosts returns the other hosts of the stored memberships. The caller must not modify the result.
func (a *Agent) listMemberHosts() []wire.HostID {
	if a.replicas.memberHosts == nil {
		hosts := slices.AppendSeq([]wire.HostID{}, maps.Keys(a.replicas.memberCounts))
		hosts = slices.DeleteFunc(catalogstate.SortHosts(hosts), func(host wire.HostID) bool { return host == a.self })
		a.replicas.memberHosts = slices.Clip(slices.Clone(hosts))
	}
	return a.replicas.memberHosts
}

// reviewDelayPerReplica lengthens the interval between two reviews, by about twenty times their cost.
const reviewDelayPerReplica = 50 * time.Microsecond

// reviewReplicas reconciles every replica when the client's phase has changed, and twice in each election timeout while
// any replica is unsettled.
func (a *Agent) reviewReplicas() {
	s := &a.replicas
	a.compactTombstones()
	phase := clientPhase{
		isVerified: true, hasAnswer: a.client.version != 0, canEnroll: a.canEnroll(), isCatalogComplete: a.isCatalogComplete(),
	}
	// The notice that lets a new directory register may be lost, and its host is then no longer awaited.
	awaitsFill := a.stored.IsNew && a.client.isCollectingHostReports
	isPeriodic := (s.hasUnsettled || a.stored.MayLackGroups || awaitsFill) && a.isDue(s.reviewAt)
	a.client.isSyncDue = a.client.isSyncDue || isPeriodic && awaitsFill
	if !isPeriodic && phase == s.reviewedPhase {
		return
	}
	s.reviewedPhase = phase
	s.hasUnsettled = false
	s.reviewAt = a.scheduleStep(replicaReviewInterval.ToDuration(a.config.ElectionTimeout) + time.Duration(len(s.list))*reviewDelayPerReplica)
	_, s.creationErr = a.GetHealth()
	lacksGroup := !phase.hasAnswer
	for _, r := range s.list {
		a.reconcileReplica(r)
		a.client.isSyncDue = a.client.isSyncDue || isPeriodic && len(a.listCreationVoters(r)) > 0 // a notice may be lost
		if isPeriodic && r.record != nil && r.record.RequestID != 0 && len(a.listCreationVoters(r)) > 0 {
			a.queueReplica(r) // the catalog sends no change to a host that it has replaced among the requested voters
		}
		lacksGroup = lacksGroup || !r.isStored && r.isListed(a.self)
	}
	a.expireAcceptedLoss()
	if a.stored.MayLackGroups && !lacksGroup {
		a.registry.Update(func(content *identity.Content) { content.MayLackGroups = false })
	}
}

func (r *replica) isListed(host wire.HostID) bool { return r.record != nil && r.record.HasHost(host) }

// hasUnrecordedRemoval reports whether the log has committed a membership without host that is later than the record's. The
// replica is not marked as removed until its leader has released it.
func (r *replica) hasUnrecordedRemoval(host wire.HostID) bool {
	committed := r.summary.Committed
	return committed != nil && !committed.HasHost(host) && committed.Position.IsNewerThan(r.record.GetPosition())
}

// ListMissingGroups returns the groups that have this host as a member and do not run here. It fails if the host has
// lost data, and the catalog has not said which groups it had.
func (a *Agent) ListMissingGroups() (ids []wire.GroupID, err error) {
	if !a.host.IsVerified || a.stored.MayLackGroups && a.client.version == 0 {
		return nil, cmp.Or(a.describeUnavailability(), errors.New("this host has not reached the catalog yet"))
	}
	for _, r := range a.replicas.list {
		if facts := a.collectFacts(r); r.summary.Group == nil && facts.shouldRun() && !facts.hasMovedAway() {
			ids = append(ids, r.id)
		}
	}
	return ids, nil
}

func (a *Agent) queueReplica(r *replica) {
	if !r.isQueued {
		r.isQueued = true
		a.replicas.queue.Push(r)
	}
}

// addReplicas moves queued replicas into e, each with a query for its record and with what the catalog lacks.
func (a *Agent) addReplicas(e *exchange) {
	queued, c := a.replicas.queue.GetItems(), &e.request.Command
	e.replicas = slices.Clone(queued[:min(len(queued), catalogstate.MaxExchangeReplicas)])
	a.replicas.queue.Drop(len(e.replicas))
	for _, r := range e.replicas {
		r.isQueued = false
		e.request.Query.Groups = append(e.request.Query.Groups, r.id)
		if r.sent = a.findUnreported(r); r.sent != nil {
			reported := r.buildReport(r.sent)
			reported.VoterCount = a.getRestoredVoterCount(r.id)
			reported.LostHosts = a.listReportedLostHosts(r)
			c.Reports = append(c.Reports, reported)
		}
		if enrollment := a.findMissingEnrollment(r); enrollment != nil {
			c.Enrollments = append(c.Enrollments, *enrollment)
			r.sentEnrollment = enrollment
		}
	}
}

// storeRecords keeps the group records of the answer to e.
func (a *Agent) storeRecords(received *catalogstate.Answer, e *exchange) {
	for _, r := range e.replicas {
		r.reported = cmp.Or(r.sent, r.reported)
		r.recordAt = a.now // also if the catalog has no record
	}
	for _, record := range received.Groups {
		isRequested := record.State == catalogstate.GroupPending && slices.Contains(record.RequestedVoters, a.self)
		if a.isKnownGroup(record.ID) || record.HasHost(a.self) || isRequested {
			r := a.ensureReplica(record.ID)
			if record.State == catalogstate.GroupPending && r.record != nil && r.record.State == catalogstate.GroupCreated {
				r.reported = nil // a request has replaced the record of a group that may still run
			}
			r.record = record
			r.recordAt = a.now
			a.forgetRestoredVoterCount(r)
			a.reconcileReplica(r)
		}
	}
}

func (a *Agent) forgetRecords() {
	a.expandTombstones()
	for _, r := range a.replicas.list {
		r.record = nil
		r.listingRecord = nil // the generations of two catalogs are not comparable
		r.reported = nil
		r.sentEnrollment = nil
	}
	a.replicas.reviewedPhase = clientPhase{}
}
