package catalogstate

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetGroup returns a copy of the record of id. An id that has no record is pending.
func (s *State) getGroup(id wire.GroupID) GroupRecord {
	if record := s.findRecord(id, 0); record != nil {
		return *record
	}
	return GroupRecord{ID: id, State: GroupPending}
}

func (s *State) putGroup(record GroupRecord) {
	previous := s.getGroup(record.ID)
	record.Version = s.Version
	record.PreferredLeaders = s.listPreferredLeaders(&record)
	s.decodedGroups[record.ID] = &record
	delete(s.encodedGroups, record.ID)
	s.indexGroup(&record)
	s.recentChanges.addChange(&record)
	for _, host := range previous.Voters {
		s.voterCounts[host]--
	}
	for _, host := range previous.ListHosts() {
		s.replicaCounts[host]--
		if s.replicaCounts[host] == 0 && record.State == GroupCreated {
			s.setVacated(host, true)
			s.setCordoned(host, record.isManualRemoval(&previous, host))
		}
	}
	for _, host := range record.ListHosts() {
		s.setVacated(host, false)
		s.setCordoned(host, false)
	}
}

func (s *State) indexGroup(record *GroupRecord) {
	for _, host := range record.Voters {
		s.voterCounts[host]++
	}
	hosts := record.ListHosts()
	for _, host := range hosts {
		s.replicaCounts[host]++
	}
	hosts = slices.Concat(hosts, record.RequestedVoters, record.Departed)
	if record.Move != nil && record.Move.Add != 0 {
		hosts = append(hosts, record.Move.Add)
	}
	for _, enrollment := range record.Enrollments {
		hosts = append(hosts, enrollment.Host)
	}
	if record.State == GroupDestroyed && len(hosts) == 0 {
		s.destroyedRecords.Push(record)
	}
	if len(record.DestroyedLineages) > 0 {
		hosts = append(hosts, allHosts)
	}
	indexedHosts := s.hostsByGroup[record.ID]
	for _, host := range hosts {
		if slices.Contains(indexedHosts, host) {
			continue
		}
		if s.groupsByHost[host] == nil {
			s.groupsByHost[host] = map[wire.GroupID]bool{}
		}
		if host != allHosts {
			indexedHosts = append(indexedHosts, host)
			s.hostsByGroup[record.ID] = indexedHosts
		}
		s.groupsByHost[host][record.ID] = true
	}
}

// applyEnrollment records an initial voter's replica id. The last one creates the group.
func (s *State) applyEnrollment(enrollment Enrollment, random *rand.Rand) {
	if !s.allowsEnrollment(&enrollment) {
		return
	}
	record := s.getGroup(enrollment.Group)
	if s.IsCollectingHostReports || record.State != GroupPending || record.Generation != enrollment.Generation {
		return
	}
	if s.HasUnlistedGroups && s.destroyMissingGroup(record.ID) {
		return
	}
	record.Enrollments = append(record.listOtherEnrollments(enrollment.Host), enrollment)
	term := max(record.Term, record.MinTerm, 1)
	var replicas []wire.ReplicaID
	for _, host := range enrollment.Voters {
		if other := record.FindEnrollment(host); other != nil && slices.Equal(other.Voters, enrollment.Voters) {
			replicas = append(replicas, other.Replica)
			term = max(term, other.MinTerm)
		}
	}
	if len(replicas) == len(enrollment.Voters) {
		record.State = GroupCreated
		record.Members = Members{Lineage: record.drawLineage(random, s.rules), Term: term, Voters: enrollment.Voters}
		record.Replicas = replicas
		if record.RequestID == 0 {
			record.VoterCount = enrollment.VoterCount
		} else if record.RestoringHost != 0 {
			record.VoterCount = cmp.Or(record.VoterCount, record.FormerVoterCount)
		}
		record.FormerVoterCount = 0
		record.Enrollments = nil
	}
	s.putGroup(record)
}

func (r *GroupRecord) listOtherEnrollments(host wire.HostID) []Enrollment {
	return slices.DeleteFunc(slices.Clone(r.Enrollments), func(other Enrollment) bool { return other.Host == host })
}

// dropEnrollments withdraws the replica ids that host has offered, so that no group begins with a voter that is lost.
func (s *State) dropEnrollments(host wire.HostID) {
	for id := range s.groupsByHost[host] {
		if record := s.getGroup(id); record.FindEnrollment(host) != nil {
			record.Enrollments = record.listOtherEnrollments(host)
			s.putGroup(record)
		}
	}
}

func (a *Action) matches(record *GroupRecord) bool {
	return a.Generation == record.Generation && a.State == record.State && a.Lineage == record.Lineage
}

// requestGroup makes a record pending, for the voters that a chooses.
func (s *State) requestGroup(a *Action) {
	previous := s.getGroup(a.Group)
	if !a.matches(&previous) {
		return
	}
	record := previous.BeginGeneration(GroupPending)
	record.RequestedVoters = a.Voters
	record.RequestID = a.RequestID
	record.VoterCount = a.VoterCount
	record.LeaderZones = a.LeaderZones
	record.RestoringHost = a.Host
	if previous.State != GroupPending || record.RestoringHost != 0 {
		// Terms are fencing tokens, so they must exceed those of the earlier group, which the catalog does not follow.
		record.MinTerm = max(previous.Term+storage.RecoveryIncrement, previous.MinTerm, a.MinTerm)
	}
	s.putGroup(record)
}

func (s *State) destroyGroup(previous GroupRecord) {
	record := previous.BeginGeneration(GroupDestroyed)
	if previous.State == GroupCreated && s.rules.hasProtocol5Rules() {
		record.FormerVoterCount = previous.VoterCount
	}
	if previous.Lineage != 0 {
		record.DestroyedLineages = append(slices.Clip(record.DestroyedLineages), previous.Lineage)
	}
	s.putGroup(record)
	s.Epoch = s.Version
}

// BeginGeneration returns a record in state that keeps only what outlasts a group.
func (r *GroupRecord) BeginGeneration(state GroupState) GroupRecord {
	return GroupRecord{
		ID: r.ID, State: state, Generation: r.Generation + 1, Members: Members{Term: r.Term},
		MinTerm: r.MinTerm, DestroyedLineages: r.DestroyedLineages, GroupRestore: GroupRestore{FormerVoters: r.listFormerVoters()},
		FormerVoterCount: r.FormerVoterCount,
	}
}

// applyReport records a group that the catalog lacks, or refreshes the hint of one that it has.
func (s *State) applyReport(host wire.HostID, reported *Report) {
	if reported.IsOmitted {
		s.applyOmission(reported)
		return
	}
	record := s.getGroup(reported.Group)
	if reported.Lineage == 0 {
		// A tombstone proves that the group has existed only if it is older than this catalog.
		isLate := NeedsReconstruction(s.Lineage) && s.Hosts[host].State != HostActive && s.findRecord(record.ID, 0) == nil
		if isLate || s.IsCollectingHostReports && record.IsUnused() {
			record.State = GroupCreated
			record.dropRequest()
			s.putGroup(record)
		}
		return
	}
	s.adoptRestoredVoterCount(&record, reported)
	if !s.acceptsReport(host, &record, reported) {
		return
	}
	if record.State == GroupPending {
		record.dropRequest()
		record.VoterCount = reported.VoterCount
	}
	previous := record.Members
	if record.Move != nil && record.Move.Add != 0 && s.rules.hasProtocol5Rules() {
		// The destination may have started a replica, although no reported membership has listed it.
		previous.Others = append(slices.Clip(previous.Others), record.Move.Add)
	}
	record.State = GroupCreated
	record.Members = reported.Members
	record.followManualChange(&previous, s.Version)
	record.followMembership(&previous)
	if s.rules.hasProtocol5Rules() {
		record.recordFormerOthers(&previous)
	}
	record.Replicas = nil
	record.Enrollments = nil
	if reported.IsDestroyed {
		record.Voters = nil // a majority has stored the end, so they do not become FormerVoters
		s.destroyGroup(record)
	} else {
		s.putGroup(record)
	}
}

// recordFormerOthers updates FormerOthers after Members has replaced previous.
func (r *GroupRecord) recordFormerOthers(previous *Members) {
	hosts := slices.Concat(r.FormerOthers, previous.NonVoters)
	for _, learner := range previous.Learners {
		hosts = append(hosts, learner.Host)
	}
	isCovered := func(id wire.HostID) bool { return r.HasHost(id) || slices.Contains(r.Departed, id) }
	r.FormerOthers = slices.DeleteFunc(SortHosts(hosts), isCovered)
}

// dropRequest forgets a request that has not created the group.
func (r *GroupRecord) dropRequest() {
	r.RequestID = 0
	r.VoterCount = 0
	r.LeaderZones = nil
}

func (s *State) acceptsReport(host wire.HostID, r *GroupRecord, reported *Report) bool {
	switch {
	case slices.Contains(r.DestroyedLineages, reported.Lineage) || r.IsRecoveryOfPredecessor(reported.Lineage):
		return false
	case r.Lineage == 0: // a lower term marks a predecessor of the destroyed group
		return len(r.DestroyedLineages) == 0 || reported.Term >= r.Term
	case r.Lineage == reported.Lineage && r.RestoringHost != 0 && reported.Term < r.Term:
		return false // the membership of the backup's snapshot, which may not be durable on any host yet
	case r.Lineage == reported.Lineage:
		return reported.Index > r.Index
	case r.Index == 0 && r.Replicas == nil: // an earlier report was of a first entry that never committed
		return reported.Index > 0
	case s.Hosts[host].SeenByLineage != s.Lineage && s.disprovesRecovery(&reported.Members, &r.Members):
		return true
	}
	// A group that was created again continues no membership of its predecessor, so only the terms order them.
	return storage.HasTermJump(reported.Term, r.Term) &&
		(!wire.AreRelatedByRecovery(r.Lineage, reported.Lineage) || r.MayBeRecoveredAs(&reported.Members, reported.LostHosts))
}

// disprovesRecovery reports whether recovered continues an outdated replica of running, which has kept its majority. A
// new catalog may have recorded the recovery only because its report came first.
func (s *State) disprovesRecovery(running, recovered *Members) bool {
	if !storage.IsRecoveryOf(recovered.Lineage, recovered.Term, running.Lineage, running.Term) {
		return false
	}
	var lostHosts []wire.HostID
	for _, host := range running.Voters {
		// A lost host may have rejoined with an empty directory before the report arrived.
		if record := s.Hosts[host]; record.State == HostLost || record.JoinedAt.Lineage == s.Lineage {
			lostHosts = append(lostHosts, host)
		}
	}
	return !running.MayBeRecoveredAs(recovered, lostHosts)
}

// IsRecoveryOfPredecessor reports whether lineage continues a destroyed group with this id, and not the recorded one. A
// recovery takes its term from the clock, so it would otherwise replace the recorded group, or revive a destroyed one.
func (r *GroupRecord) IsRecoveryOfPredecessor(lineage uint64) bool {
	return (r.Lineage == 0 || !wire.AreRelatedByRecovery(r.Lineage, lineage)) &&
		slices.ContainsFunc(r.DestroyedLineages, func(destroyed uint64) bool {
			return wire.IsLaterLineage(lineage, destroyed)
		})
}

// maxAvoidedLineages leaves at least half of all counters to a new lineage.
const maxAvoidedLineages = 250

// drawLineage returns a lineage that cannot be taken for a recovery of one of the last destroyed groups with this id.
func (r *GroupRecord) drawLineage(random *rand.Rand, rules Versioning) uint64 {
	avoidedCount := 1
	if rules.hasProtocol6Rules() {
		avoidedCount = maxAvoidedLineages
	}
	for avoided := r.DestroyedLineages[max(len(r.DestroyedLineages)-avoidedCount, 0):]; ; {
		lineage := random.Uint64() | 1
		if !slices.ContainsFunc(avoided, func(destroyed uint64) bool { return wire.AreRelatedByRecovery(lineage, destroyed) }) {
			return lineage
		}
	}
}

// MayBeRecoveredAs reports whether recovered can be the successor of the group with m. It cannot if it continues an
// older membership, of which that group has since replaced a majority with hosts that are not lost.
func (m *Members) MayBeRecoveredAs(recovered *Members, lostHosts []wire.HostID) bool {
	otherCount := 0
	for _, host := range m.Voters {
		if !recovered.HasHost(host) && !slices.Contains(lostHosts, host) {
			otherCount++
		}
	}
	return recovered.Index > m.Index || otherCount <= len(m.Voters)/2
}
