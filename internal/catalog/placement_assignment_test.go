package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (f *stateFixture) requestManagedGroup(id wire.GroupID, voterCount int) {
	record := f.getGroup(id)
	create := record.buildAction(actionCreate)
	create.VoterCount, create.RequestID = voterCount, 1
	f.applyCommand(&command{Actions: []action{*create}})
}

func TestIncrementalCopyOfTheRecordsEqualsAFullOne(t *testing.T) {
	f, random := newStateFixture(), rand.New(rand.NewPCG(1, 0))
	var copied records
	for step := range 100 {
		for range random.IntN(50) {
			if record := f.getGroup(wire.GroupID(1 + random.IntN(600))); random.IntN(2) == 0 {
				f.applyCommand(&command{Actions: []action{*record.buildAction(actionDestroy)}})
			} else {
				f.requestManagedGroup(record.ID, 3)
			}
		}
		if step%25 == 0 { // as after a snapshot
			f.recentChanges = recentChanges{baseVersion: f.Version}
		}
		copied = f.copyRecords(&copied)
		expected := slices.DeleteFunc(f.listRecords(), func(record *GroupRecord) bool { return record.State == GroupDestroyed })
		if !slices.Equal(copied.groups, expected) {
			t.Fatalf("at step %d the copy has %d records, which differ from the %d of the state", step, len(copied.groups), len(expected))
		}
	}
}

func TestRequestedGroupGetsVotersWithoutAPlan(t *testing.T) {
	f, a := newStateFixture(), &Agent{}
	f.requestManagedGroup(1, 1)
	j, s := &a.placementJob, &a.placementJob.schedule
	j.state, j.records = f.State, f.copyRecords(&records{})
	j.plan = placement.MakePlan(&placement.View{Hosts: []placement.Host{{ID: 1, AcceptsReplicas: true}, {ID: 2, AcceptsReplicas: true}}})
	s.version, s.assignedVersion = f.Version, f.Version

	f.requestManagedGroup(2, 2)
	a.updateAssignments()
	assignments := s.takeAssignments(false)
	if len(assignments) != 1 || assignments[0].Group != 2 || !slices.Equal(assignments[0].Voters, []wire.HostID{1, 2}) {
		t.Fatalf("the assignments are %+v, expected hosts 1 and 2 for group 2", assignments)
	}
	if s.takeAssignments(false) != nil || len(s.takeAssignments(true)) != 1 {
		t.Error("the assignment of a failed command is not repeated at exactly the next tick")
	}
	f.applyCommand(&command{Actions: assignments})
	a.updateAssignments()
	if len(s.assignments) > 0 || s.isOutdated || !s.holdsFor(j.records.groups, f.copyRecords(&j.records).groups) {
		t.Errorf("after the assignment, the schedule is %+v, expected an empty one that still holds", *s)
	}

	f.requestManagedGroup(3, 3)
	if a.updateAssignments(); len(s.assignments) > 0 || !s.isOutdated {
		t.Errorf("after a request for too many voters, the schedule is %+v, expected an outdated one", *s)
	}
}
