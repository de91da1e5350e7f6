package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A plan takes time in proportion to the number of groups, and so does the delay between two plans. A group that is requested
// meanwhile gets its voters from the last plan's assigner. See journal/managed-creation.md.

// updateAssignments makes schedule.assignments hold one action for each waiting group whose voters have been chosen.
func (a *Agent) updateAssignments() {
	j, s := &a.placementJob, &a.placementJob.schedule
	if s.version == 0 {
		return
	}
	version, requested, isComplete := j.state.ListRequestedGroups(s.assignedVersion)
	if version == s.assignedVersion {
		return
	}
	s.assignedVersion, s.assignments = version, j.state.DropVoidActions(s.assignments)
	requestsByVoterCount := map[int][]*catalogstate.GroupRecord{}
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

func (s *schedule) addAssignment(record *catalogstate.GroupRecord, voters []wire.HostID) {
	assignment := record.BuildAction(catalogstate.ActionAssign)
	assignment.Voters = voters
	s.assignments = append(s.assignments, *assignment)
}

// takeAssignments returns the assignments for the next command. It repeats those of a failed command only if shouldRepeat is set.
func (s *schedule) takeAssignments(shouldRepeat bool) []catalogstate.Action {
	if s.takenVersion == s.assignedVersion && !shouldRepeat {
		return nil
	}
	s.takenVersion = s.assignedVersion
	return s.assignments[:min(len(s.assignments), catalogstate.MaxExchangeReplicas)]
}

// notifyAssignedVoters makes the hosts that actions have assigned enroll.
func (a *Agent) notifyAssignedVoters(actions []catalogstate.Action) {
	var hosts []wire.HostID
	for i := range actions {
		hosts = append(hosts, actions[i].Voters...)
	}
	a.sendNotices(catalogstate.SortHosts(hosts))
}

// notifyInitialVoters repeats the notices of notifyAssignedVoters, even if the call that has requested a group has ended.
func (a *Agent) notifyInitialVoters() {
	var hosts []wire.HostID
	for _, record := range a.placementJob.records.Groups {
		if record.State == catalogstate.GroupPending && record.VoterCount > 0 {
			hosts = append(hosts, record.RequestedVoters...)
		}
	}
	a.sendNotices(catalogstate.SortHosts(hosts))
}
