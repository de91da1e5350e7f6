package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestFormerGroupCheckNeedsACurrentAnswerFromEveryHost(t *testing.T) {
	agent := newFillFixture(t, 3).agents[1]
	check := &formerGroupCheck{answers: map[wire.HostID]*formerGroupAnswer{}}
	moved := [][]wire.HostID{{2}}
	for i, step := range []struct {
		host       wire.HostID
		answer     formerGroupAnswer
		shouldPass bool
	}{
		{1, formerGroupAnswer{}, false},
		{2, formerGroupAnswer{}, false},
		{3, formerGroupAnswer{VoterSets: moved}, false},
		{2, formerGroupAnswer{VoterSets: moved, HasLog: true}, false},
		{2, formerGroupAnswer{VoterSets: moved}, true},
	} {
		check.storeAnswer(step.host, &step.answer, 1)
		if _, err := agent.surveyFormerGroup(check, []wire.HostID{1}); (err == nil) != step.shouldPass {
			t.Errorf("the error after answer %d is %v, and shouldPass is %t", i, err, step.shouldPass)
		}
	}
}

func TestRestoreComparisonWaitsForEveryHostOfTheBackup(t *testing.T) {
	agent := newFillFixture(t, 2).agents[1]
	agent.host.IsVerified = true
	agent.stored.RestoredGroups = []catalogstate.Report{{Group: 1, Members: catalogstate.Members{Voters: []wire.HostID{9}}}}
	agent.ensureReplica(testGroupID).summary = loop.ReplicaSummary{IsRestoreUncompared: true, Latest: &wire.Membership{Lineage: 1}}
	for range 2 {
		agent.advanceRestoreComparison()
		agent.now += time.Hour
	}
	if c := &agent.restoreComparison; c.isComplete || !slices.Equal(c.awaitedHosts, []wire.HostID{2, 9}) {
		t.Errorf("isComplete is %t and awaitedHosts is %v, expected a wait for hosts 2 and 9", c.isComplete, c.awaitedHosts)
	}
}

func TestEnrollmentCreatesNoMissingGroup(t *testing.T) {
	for name, test := range map[string]struct {
		omissions     storage.Omissions
		expectedState catalogstate.GroupState
	}{
		"omitted id":      {storage.Omissions{Groups: []wire.GroupID{testGroupID}, MinTerm: 5}, catalogstate.GroupDestroyed},
		"incomplete list": {storage.Omissions{IsIncomplete: true}, catalogstate.GroupDestroyed},
		"unused id":       {storage.Omissions{Groups: []wire.GroupID{testGroupID + 1}, MinTerm: 5}, catalogstate.GroupCreated},
	} {
		f := newFillFixture(t, 1)
		f.startAgent(t, 1, &wire.HostState{Registry: identity.EncodeRestoredRegistry(1, nil, test.omissions)})
		f.runExchanges(1, 1, 1, 1)
		// The commands of the fixture have no rules.
		f.applyCommand(&catalogstate.Command{HasUnlistedGroups: f.agents[1].stored.HasUnlistedGroups, Versioning: f.agents[1].getVersioning()})
		f.applyCommand(&catalogstate.Command{Enrollments: []catalogstate.Enrollment{{
			Group: testGroupID, Host: 1, Replica: 1, Voters: []wire.HostID{1}, JoinedAt: f.agents[1].stored.JoinedAt,
		}}})
		if state := f.state.ReadGroup(testGroupID).State; state != test.expectedState {
			t.Errorf("%s: the state is %d, expected %d", name, state, test.expectedState)
		}
	}
}
