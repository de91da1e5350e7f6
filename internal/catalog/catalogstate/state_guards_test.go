package catalogstate

import (
	"bytes"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// applyCurrent applies c as the catalog of a finalized cluster does.
func (f *stateFixture) applyCurrent(c *Command) {
	c.Versioning = Versioning{Rules: CurrentRules, FinalizedVersion: CurrentRules}
	f.applyCommand(c)
}

func (f *stateFixture) submitCurrent(a *Action) {
	f.applyCurrent(&Command{Host: 1, Actions: []Action{*a}})
}

func (f *stateFixture) beginFill() {
	f.applyCommand(&Command{CatalogLineage: wire.MakeLineage(1, 0), CatalogHosts: []wire.HostID{1}})
}

func (f *stateFixture) copyThroughSnapshot(t *testing.T) *stateFixture {
	t.Helper()
	var buffer bytes.Buffer
	snapshot, _ := f.Snapshot()
	restored := &stateFixture{State: NewState(func() {})}
	if _, err := snapshot.WriteTo(&buffer); err != nil {
		t.Fatal(err)
	}
	if err := restored.Restore(&buffer); err != nil {
		t.Fatal(err)
	}
	return restored
}

func TestFillRefusesADecommissionAndTheDestructionOfAPendingGroup(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 11, 1, 2)
	f.beginFill()
	f.submitCurrent(&Action{Kind: ActionDecommission, Host: 3, Since: f.Version})
	f.submitCurrent(f.getRecord().BuildAction(ActionDestroy))
	if host := f.Hosts[3]; host.IsDecommissioned || host.IsLeaving || f.getRecord().State != GroupPending {
		t.Errorf("the host is %+v and the group %+v, expected no change", host, f.getRecord())
	}
}

func TestCommandOfThePreviousReleaseKeepsItsEffectDuringAFill(t *testing.T) {
	f := newStateFixture()
	f.beginFill()
	f.submitAction(&Action{Kind: ActionDecommission, Host: 3, Since: f.Version})
	if !f.Hosts[3].IsDecommissioned {
		t.Error("the command has another effect than on a replica of the previous release")
	}
}

func TestExcludedHostBecomesNoInitialVoter(t *testing.T) {
	for _, kind := range []ActionKind{ActionDecommission, ActionDeclareLost} {
		f := newStateFixture()
		enrollHost := func(host wire.HostID) {
			f.applyCurrent(&Command{Host: host, Enrollments: []Enrollment{
				{Group: testGroupID, Host: host, Replica: 11, Voters: []wire.HostID{1, 3}},
			}})
		}
		enrollHost(3)
		f.submitCurrent(&Action{Kind: kind, Host: 3, Generation: f.Hosts[3].Version, Since: f.Version})
		enrollHost(3) // a delayed duplicate
		enrollHost(1)
		if record := f.getRecord(); record.State != GroupPending {
			t.Errorf("after %q of host 3, the group is %+v", kind, record)
		}
	}
}

func TestDestinationOfAMoveThatNeverBeganHasDeparted(t *testing.T) {
	f := newStateFixture()
	f.reportMembers(Members{Lineage: 5, Index: 1, Term: 1, Voters: []wire.HostID{1}})
	f.submitCurrent(&Action{Kind: ActionMove, Group: testGroupID, Move: placement.Move{Add: 2}, Since: f.Version})
	f.applyCurrent(&Command{Host: 1, Reports: []Report{
		{Group: testGroupID, Members: Members{Lineage: 5, Index: 9, Term: 1, Voters: []wire.HostID{1}}},
	}})
	if record := f.getRecord(); record.Move != nil || len(record.Departed) != 1 || record.Departed[0] != 2 {
		t.Errorf("the record is %+v, expected host 2 in Departed", record)
	}
}

// gob turns the empty list of enrollments into nil.
func TestRestoredReplicaAppliesTheNextLineageLikeTheOthers(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(3, 11, 1, 3)
	f.submitAction(&Action{Kind: ActionDecommission, Host: 3, Since: f.Version})
	restored := f.copyThroughSnapshot(t)
	f.beginFill()
	restored.beginFill()
	if actual, expected := restored.getRecord().Version, f.getRecord().Version; actual != expected {
		t.Errorf("the restored replica has version %d of the record, expected %d", actual, expected)
	}
}

func TestHashFollowsTheStateOnceTheUpgradeIsFinalized(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(3, 11, 1, 3)
	if hash := f.HashState(); hash != 0 {
		t.Errorf("the hash before the finalization is %x, expected 0", hash)
	}
	f.applyCurrent(&Command{})
	f.HashState() // fills the cache
	different := f.copyThroughSnapshot(t)
	different.enrollHost(1, 12, 1, 2)
	f.enrollHost(1, 13, 1, 2)
	hash := f.HashState()
	if restored := f.copyThroughSnapshot(t).HashState(); hash == 0 || hash != restored || hash == different.HashState() {
		t.Errorf("the hashes are %x, %x after a restore, and %x with another record", hash, restored, different.HashState())
	}
}
