package catalogstate

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const testGroupID = 7

// stateFixture is the state of an initialized catalog with three registered hosts, and the commands that it has applied.
type stateFixture struct {
	*State
	commands []*Command
}

func newStateFixture() *stateFixture {
	f := &stateFixture{State: NewState(func() {})}
	for host := wire.HostID(1); host <= 3; host++ {
		settings := HostSettings{MaxProtocolVersion: 3 + uint64(host)}
		f.applyCommand(&Command{Host: host, CatalogLineage: 1, Registration: &Registration{HostSettings: settings}})
	}
	return f
}

func (f *stateFixture) applyCommand(c *Command) {
	f.commands = append(f.commands, c)
	f.Apply(wire.Position{}, EncodeJSON(c))
}

func (f *stateFixture) getRecord() *GroupRecord { return new(f.getGroup(testGroupID)) }

func (f *stateFixture) enrollHost(host wire.HostID, replica wire.ReplicaID, voters ...wire.HostID) {
	f.applyCommand(&Command{Host: host, Enrollments: []Enrollment{
		{Group: testGroupID, Host: host, Replica: replica, Voters: voters, Generation: f.getRecord().Generation},
	}})
}

func (f *stateFixture) reportMembers(members Members) {
	f.applyCommand(&Command{Host: 1, Reports: []Report{{Group: testGroupID, Members: members}}})
}

func (f *stateFixture) submitAction(a *Action) {
	f.applyCommand(&Command{Host: 1, Actions: []Action{*a}})
}

func (f *stateFixture) recreateGroup(minTerm uint64, voter wire.HostID) {
	f.submitAction(f.getRecord().BuildAction(ActionDestroy))
	create := f.getRecord().BuildAction(ActionCreate)
	create.Voters = []wire.HostID{voter}
	create.MinTerm = minTerm
	f.submitAction(create)
	f.enrollHost(voter, 99, voter)
}

func TestGroupIsCreatedFromTheLatestMatchingEnrollments(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1, 2)
	f.enrollHost(1, 11, 1, 2)
	f.enrollHost(2, 20, 1, 2, 3)
	if record := f.getRecord(); record.State != GroupPending {
		t.Fatalf("the record is %+v after enrollments with different voters, expected GroupPending", record)
	}
	f.enrollHost(2, 20, 1, 2)
	expected := []wire.Member{{Host: 1, Replica: 11}, {Host: 2, Replica: 20}}
	if first := f.getRecord().BuildFirstEntry(); !slices.Equal(first.Voters, expected) || first.Lineage == 0 {
		t.Fatalf("the first entry is %+v, expected a lineage and voters %v", first, expected)
	}
}

func TestReportsOnlyAdvanceTheRecordedLineage(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1)
	expected := Members{Lineage: f.getRecord().Lineage, Index: 9, Term: 3, Voters: []wire.HostID{2}}
	f.reportMembers(expected)
	f.reportMembers(Members{Lineage: expected.Lineage, Index: 1, Term: 1, Voters: []wire.HostID{1}})
	f.reportMembers(Members{Lineage: expected.Lineage + 2, Index: 20, Term: 5, Voters: []wire.HostID{3}})
	if record := f.getRecord(); !reflect.DeepEqual(record.Members, expected) || record.Replicas != nil {
		t.Errorf("the record is %+v, expected members %+v and no replica ids", record, expected)
	}
	if !f.Hosts[1].IsVacated || f.Hosts[2].IsVacated || f.Hosts[3].IsVacated {
		t.Errorf("the hosts are %+v, expected only host 1 to be vacated", f.Hosts)
	}
}

func TestRecreatedGroupHasANewLineageAndHigherTerms(t *testing.T) {
	for minTerm, expected := range map[uint64]uint64{0: 1 + storage.RecoveryIncrement, 1 << 50: 1 << 50} {
		f := newStateFixture()
		f.enrollHost(1, 10, 1)
		earlier := f.getRecord().Lineage
		f.recreateGroup(minTerm, 2)
		record := f.getRecord()
		if record.Term != expected || record.Lineage == earlier || !slices.Contains(record.DestroyedLineages, earlier) {
			t.Errorf("with MinTerm %d the record is %+v, expected term %d after lineage %d", minTerm, record, expected, earlier)
		}
	}
}

func TestRepeatedCommandsLeaveALaterGroupUnchanged(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1)
	for voter := wire.HostID(2); voter <= 3; voter++ {
		f.reportMembers(Members{Lineage: f.getRecord().Lineage, Index: 1, Term: f.getRecord().Term})
		f.recreateGroup(0, voter)
	}
	expected := f.getRecord()
	for _, c := range f.commands {
		if f.applyCommand(c); !reflect.DeepEqual(f.getRecord(), expected) {
			t.Fatalf("command %s changed the record to %+v, expected %+v", EncodeJSON(c), f.getRecord(), expected)
		}
	}
}

func TestOnlyAHostWithoutGroupsIsDecommissioned(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1)
	for host, expected := range map[wire.HostID]bool{1: false, 2: false, 3: true} {
		f.applyCommand(&Command{CatalogHosts: []wire.HostID{2}, Actions: []Action{{Kind: ActionDecommission, Host: host}}})
		if actual := f.Hosts[host].IsDecommissioned; actual != expected {
			t.Errorf("IsDecommissioned of host %d is %v, expected %v", host, actual, expected)
		}
	}
}

func TestFinalizedVersionIsTheLowestOfAllHosts(t *testing.T) {
	f := newStateFixture()
	if f.submitAction(&Action{Kind: ActionFinalizeUpgrade}); f.MinProtocolVersion != 4 {
		t.Errorf("MinProtocolVersion is %d, expected 4", f.MinProtocolVersion)
	}
}

func TestQueryReturnsOnlyChangesThatConcernTheHost(t *testing.T) {
	f := newStateFixture()
	since := f.Version
	assertGroupCount := func(host wire.HostID, since uint64, expected int) {
		t.Helper()
		if actual := len(f.AnswerQuery(host, &Query{Since: since}).Groups); actual != expected {
			t.Errorf("host %d gets %d records since version %d, expected %d", host, actual, since, expected)
		}
	}
	f.enrollHost(1, 10, 1)
	assertGroupCount(1, since, 1)
	assertGroupCount(1, f.Version, 0)
	assertGroupCount(2, since, 0)
	f.submitAction(f.getRecord().BuildAction(ActionDestroy))
	assertGroupCount(2, since, 1) // any host may store a removed replica
}

func TestRestoredStateGivesTheSameAnswers(t *testing.T) {
	f, restored := newStateFixture(), NewState(func() {})
	f.enrollHost(1, 10, 1)
	f.recreateGroup(0, 2)
	var buffer bytes.Buffer
	snapshot, err := f.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	expectedAnswer, expectedCandidates := f.AnswerQuery(2, &Query{}), f.ListVoterCandidates()
	f.recreateGroup(0, 3) // must not reach the snapshot
	if _, err := snapshot.WriteTo(&buffer); err != nil {
		t.Fatal(err)
	}
	if err := restored.Restore(&buffer); err != nil {
		t.Fatal(err)
	}
	if actual := restored.AnswerQuery(2, &Query{}); !reflect.DeepEqual(actual, expectedAnswer) {
		t.Errorf("the answer is %+v, expected %+v", actual, expectedAnswer)
	}
	if actual := restored.ListVoterCandidates(); !slices.Equal(actual, expectedCandidates) {
		t.Errorf("the candidates are %+v, expected %+v", actual, expectedCandidates)
	}
}

func TestOnlyAHostWithoutGroupsIsVacated(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1)
	for host, expected := range map[wire.HostID]bool{1: false, 2: true} {
		if f.submitAction(&Action{Kind: ActionVacate, Host: host}); f.Hosts[host].IsVacated != expected {
			t.Errorf("IsVacated of host %d is %t, expected %t", host, !expected, expected)
		}
	}
}

func TestNewLineageIsUnrelatedToEveryDestroyedOne(t *testing.T) {
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }
	earlier := newRandom().Uint64() - 1<<wire.LineageCounterShift
	record := GroupRecord{DestroyedLineages: []uint64{earlier, earlier + 1<<63}}
	if lineage := record.drawLineage(newRandom(), Versioning{Rules: Protocol6Rules}); wire.AreRelatedByRecovery(lineage, earlier) {
		t.Errorf("lineage %x looks like a recovery of the destroyed %x", lineage, earlier)
	}
	if lineage := record.drawLineage(newRandom(), Versioning{Rules: Protocol5Rules}); lineage != newRandom().Uint64()|1 {
		t.Errorf("lineage %x differs from the one that the previous release draws", lineage)
	}
	for random := newRandom(); len(record.DestroyedLineages) < 2000; { // the counters do not run out
		record.DestroyedLineages = append(record.DestroyedLineages, record.drawLineage(random, Versioning{Rules: Protocol6Rules}))
	}
}

// See journal/bugs/lineages-related-by-chance.md.
func TestNewLineageIsNoRecoveryOfAnyOfHundredsOfDestroyedOnes(t *testing.T) {
	knownissue.ExpectFailure(t, "counts as the recovery of a destroyed group", func(t *testing.T) {
		var record GroupRecord
		for random := rand.New(rand.NewPCG(1, 2)); len(record.DestroyedLineages) < 2*maxAvoidedLineages; {
			lineage := record.drawLineage(random, Versioning{Rules: CurrentRules})
			if record.IsRecoveryOfPredecessor(lineage) {
				t.Fatalf("after %d destructions, lineage %x counts as the recovery of a destroyed group", len(record.DestroyedLineages), lineage)
			}
			record.DestroyedLineages = append(record.DestroyedLineages, lineage)
		}
	})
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

// An earlier catalog has created the successor, whose report reaches this one only after the request.
func TestRequestDoesNotHideSuccessorOfDestroyedGroup(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1)
	f.submitAction(f.getRecord().BuildAction(ActionDestroy))
	create := f.getRecord().BuildAction(ActionCreate)
	create.Voters = []wire.HostID{3}
	create.MinTerm = 1 << 50
	f.submitAction(create)
	successor := Members{Lineage: 1<<62 | 1, Index: 1, Term: 1 + storage.RecoveryIncrement, Voters: []wire.HostID{2}}
	f.reportMembers(successor)
	f.enrollHost(3, 30, 3)
	if record := f.getRecord(); record.Lineage != successor.Lineage {
		t.Fatalf("the record is %+v, expected lineage %d", record, successor.Lineage)
	}
}
