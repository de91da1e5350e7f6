package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestReportFromBeforeRecoveryLeavesGroupDestroyed(t *testing.T) {
	f := newFillFixture(t, 2)
	recovered := report{
		Group: 7, Members: Members{Lineage: 6, Index: 9, Term: storage.RecoveryIncrement}, IsDestroyed: true,
	}
	f.applyCommand(&command{Host: 1, Reports: []report{recovered}})
	f.applyCommand(&command{Host: 2, Reports: []report{{Group: 7, Members: Members{Lineage: 5, Index: 1, Term: 1}}}})
	if record := f.state.getGroup(7); record.State != GroupDestroyed {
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
	if index := f.state.getGroup(7).Index; index != 1 {
		t.Fatalf("the record has committed index %d, expected 1", index)
	}
}

func TestOnlyVoterOfRejectedLineageIsSuperseded(t *testing.T) {
	for _, isVoter := range []bool{false, true} {
		f := newFillFixture(t, 2)
		f.applyCommand(&command{Host: 2, Reports: []report{{Group: 7, Members: Members{Lineage: 5, Index: 1, Term: 1}}}})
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
	agent.client.hosts = map[wire.HostID]HostRecord{2: {ID: 2, HostSettings: HostSettings{Address: "127.0.0.1:2"}}}
	if named := agent.buildRegistration().Named; len(named) != 1 || named[0].ID != 3 {
		t.Fatalf("the registration names %+v, expected only host 3", named)
	}
}

func TestReportOfSuccessorOnOtherHostsReplacesLeftoverReplica(t *testing.T) {
	leftover := Members{Lineage: wire.MakeLineage(500, 0), Index: 9, Term: 3, Voters: []wire.HostID{1}}
	// Counter 501 is a recovery of an outdated membership, and 9000 a group that was created again.
	for counter, expected := range map[uint64]bool{501: false, 9000: true} {
		f := newStateFixture()
		successor := Members{Lineage: wire.MakeLineage(counter, 0), Index: 1, Term: 1 << 50, Voters: []wire.HostID{2}}
		for _, members := range []Members{leftover, successor, leftover} {
			f.reportMembers(members)
		}
		if isReplaced := f.getRecord().Lineage == successor.Lineage; isReplaced != expected {
			t.Errorf("with lineage counter %d, isReplaced is %t, expected %t", counter, isReplaced, expected)
		}
	}
}
