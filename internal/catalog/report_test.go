package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestReportFromBeforeRecoveryLeavesGroupDestroyed(t *testing.T) {
	f := newFillFixture(t, 2)
	recovered := catalogstate.Report{
		Group: 7, Members: catalogstate.Members{Lineage: 6, Index: 9, Term: storage.RecoveryIncrement}, IsDestroyed: true,
	}
	f.applyCommand(&catalogstate.Command{Host: 1, Reports: []catalogstate.Report{recovered}})
	f.applyCommand(&catalogstate.Command{Host: 2, Reports: []catalogstate.Report{{Group: 7, Members: catalogstate.Members{Lineage: 5, Index: 1, Term: 1}}}})
	if record := f.state.ReadGroup(7); record.State != catalogstate.GroupDestroyed {
		t.Fatalf("the record is %+v, expected state GroupDestroyed", record)
	}
}

func TestMembershipIsReportedAgainOnceCommitted(t *testing.T) {
	f := newFillFixture(t, 2)
	agent := f.agents[1]
	agent.host.IsVerified = true
	first := &wire.Membership{Position: wire.Position{Index: 1, Term: 1}, Lineage: 5}
	for _, committed := range []*wire.Membership{nil, first} {
		agent.observeReplica(&loop.ReplicaSummary{ID: 7, Latest: first, Committed: committed})
		f.runExchanges(1)
	}
	if index := f.state.ReadGroup(7).Index; index != 1 {
		t.Fatalf("the record has committed index %d, expected 1", index)
	}
}

func TestOnlyVoterOfRejectedLineageIsSuperseded(t *testing.T) {
	for _, isVoter := range []bool{false, true} {
		f := newFillFixture(t, 2)
		f.applyCommand(&catalogstate.Command{Host: 2, Reports: []catalogstate.Report{{Group: 7, Members: catalogstate.Members{Lineage: 5, Index: 1, Term: 1}}}})
		agent := f.agents[1]
		agent.host.IsVerified = true
		// A learner of the recovered group receives this membership first.
		first := &wire.Membership{Position: wire.Position{Index: 1, Term: 1}, Lineage: 6}
		agent.observeReplica(&loop.ReplicaSummary{
			ID: 7, Group: task.NewGroup(7, nil), Latest: first, Committed: first, IsCommittedVoter: isVoter,
		})
		f.runExchanges(1)
		if hint := agent.replicas.byID[7].hint; hint.IsSuperseded != isVoter {
			t.Errorf("the hint is %+v for IsCommittedVoter %t", hint, isVoter)
		}
	}
}

func TestRegistrationNamesOnlyHostsThatTheCatalogLacks(t *testing.T) {
	agent := newFillFixture(t, 3).agents[1]
	agent.client.isCollectingHostReports = true
	agent.client.hosts = map[wire.HostID]catalogstate.HostRecord{2: {ID: 2, HostSettings: catalogstate.HostSettings{Address: "127.0.0.1:2"}}}
	if named := agent.buildRegistration().Named; len(named) != 1 || named[0].ID != 3 {
		t.Fatalf("the registration names %+v, expected only host 3", named)
	}
}
