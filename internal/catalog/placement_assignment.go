package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A plan takes time in proportion to the number of groups, and so does the delay between two plans. A group that is requested
// meanwhile gets its voters from the last plan's assigner. See journal/managed-creation.md.

// needsVoters reports whether r is a request for a managed group to which no voters have been assigned.
func (r *GroupRecord) needsVoters() bool {
	return r.State == GroupPending && r.VoterCount > 0 && r.RequestedVoters == nil
}

// isLeftToAssigner reports whether r, which the last copy of the records has lacked, gets or has got its voters from
// updateAssignments. That outdates the plan if it cannot choose them.
func (r *GroupRecord) isLeftToAssigner() bool {
	isRequested := r.RequestID%2 == 1 // see getRecreationID
	return r.VoterCount > 0 && isRequested && r.RestoringHost == 0 && r.PlacementVersion == 0 && len(r.Others) == 0
}

// listRequestedGroups returns the version of the state, and the records that have come to need voters after sinceVersion.
// isComplete is false if recentChanges does not reach back to that.
func (s *State) listRequestedGroups(sinceVersion uint64) (version uint64, records []*GroupRecord, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range s.recentChanges.listChanges(sinceVersion) {
		if record := s.decodedGroups[change.id]; record != nil && record.Version == change.version && record.needsVoters() {
			records = append(records, record)
		}
	}
	return s.Version, records, sinceVersion >= s.recentChanges.baseVersion
}

// dropVoidActions removes those of actions whose group's record has changed its state.
func (s *State) dropVoidActions(actions []action) []action {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(actions, func(a action) bool {
		record := s.decodedGroups[a.Group]
		return record == nil || !a.matches(record)
	})
}

// updateAssignments makes schedule.assignments hold one action for each waiting group whose voters have been chosen.
func (a *Agent) updateAssignments() {
	j, s := &a.placementJob, &a.placementJob.schedule
	if s.version == 0 {
		return
	}
	version, requested, isComplete := j.state.listRequestedGroups(s.assignedVersion)
	if version == s.assignedVersion {
		return
	}
	s.assignedVersion, s.assignments = version, j.state.dropVoidActions(s.assignments)
	requestsByVoterCount := map[int][]*GroupRecord{}
	for _, record := range requested {
		requestsByVoterCount[record.VoterCount] = append(requestsByVoterCount[record.VoterCount], record)
	}
	for _, voterCount := range slices.Sorted(maps.Keys(requestsByVoterCount)) {
		records := requestsByVoterCount[voterCount]
		assigned := j.plan.AssignVoters(voterCount, len(records))
		for i, voters := range assigned {
			s.addAssignment(records[i], voters)
		}
		isComplete = isComplete && len(assigned) == len(records)
	}
	if !isComplete && !s.isOutdated {
		s.isOutdated = true
		a.scheduleStep(0)
	}
}

func (s *schedule) addAssignment(record *GroupRecord, voters []wire.HostID) {
	assignment := record.buildAction(actionAssign)
	assignment.Voters = voters
	s.assignments = append(s.assignments, *assignment)
}

// takeAssignments returns the assignments for the next command. It repeats those of a failed command only if shouldRepeat is set.
func (s *schedule) takeAssignments(shouldRepeat bool) []action {
	if s.takenVersion == s.assignedVersion && !shouldRepeat {
		return nil
	}
	s.takenVersion = s.assignedVersion
	return s.assignments[:min(len(s.assignments), maxExchangeReplicas)]
}

// notifyAssignedVoters makes the hosts that actions have assigned enroll.
func (a *Agent) notifyAssignedVoters(actions []action) {
	var hosts []wire.HostID
	for i := range actions {
		hosts = append(hosts, actions[i].Voters...)
	}
	a.sendNotices(sortHosts(hosts))
}

// notifyInitialVoters repeats the notices of notifyAssignedVoters, even if the call that has requested a group has ended.
func (a *Agent) notifyInitialVoters() {
	var hosts []wire.HostID
	for _, record := range a.placementJob.records.groups {
		if record.State == GroupPending && record.VoterCount > 0 {
			hosts = append(hosts, record.RequestedVoters...)
		}
	}
	a.sendNotices(sortHosts(hosts))
}
