package catalog

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRequestedGroupGetsVotersWithoutAPlan(t *testing.T) {
	f, a := &fillFixture{state: catalogstate.NewState(func() {})}, &Agent{}
	requestGroup := func(id wire.GroupID, voterCount int) {
		create := catalogstate.Action{Kind: catalogstate.ActionCreate, Group: id, State: catalogstate.GroupPending, VoterCount: voterCount, RequestID: 1}
		f.applyCommand(&catalogstate.Command{CatalogLineage: 1, Actions: []catalogstate.Action{create}})
	}
	requestGroup(1, 1)
	j, s := &a.placementJob, &a.placementJob.schedule
	j.state, j.records = f.state, f.state.CopyRecords(&catalogstate.Records{})
	j.plan = placement.MakePlan(&placement.View{Hosts: []placement.Host{{ID: 1, AcceptsReplicas: true}, {ID: 2, AcceptsReplicas: true}}})
	s.version, s.assignedVersion = f.state.Version, f.state.Version

	requestGroup(2, 2)
	a.updateAssignments()
	assignments := s.takeAssignments(false)
	if len(assignments) != 1 || assignments[0].Group != 2 || !slices.Equal(assignments[0].Voters, []wire.HostID{1, 2}) {
		t.Fatalf("the assignments are %+v, expected hosts 1 and 2 for group 2", assignments)
	}
	if s.takeAssignments(false) != nil || len(s.takeAssignments(true)) != 1 {
		t.Error("the assignment of a failed command is not repeated at exactly the next tick")
	}
	f.applyCommand(&catalogstate.Command{Actions: assignments})
	a.updateAssignments()
	if len(s.assignments) > 0 || s.isOutdated || !s.holdsFor(j.records.Groups, f.state.CopyRecords(&j.records).Groups) {
		t.Errorf("after the assignment, the schedule is %+v, expected an empty one that still holds", *s)
	}

	requestGroup(3, 3)
	if a.updateAssignments(); len(s.assignments) > 0 || !s.isOutdated {
		t.Errorf("after a request for too many voters, the schedule is %+v, expected an outdated one", *s)
	}
}
