package catalogstate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (f *stateFixture) requestManagedGroup(id wire.GroupID, voterCount int) {
	record := f.getGroup(id)
	create := record.BuildAction(ActionCreate)
	create.VoterCount, create.RequestID = voterCount, 1
	f.applyCommand(&Command{Actions: []Action{*create}})
}

func TestIncrementalCopyOfTheRecordsEqualsAFullOne(t *testing.T) {
	f, random := newStateFixture(), rand.New(rand.NewPCG(1, 0))
	var copied Records
	for step := range 100 {
		for range random.IntN(50) {
			if record := f.getGroup(wire.GroupID(1 + random.IntN(600))); random.IntN(2) == 0 {
				f.applyCommand(&Command{Actions: []Action{*record.BuildAction(ActionDestroy)}})
			} else {
				f.requestManagedGroup(record.ID, 3)
			}
		}
		if step%25 == 0 { // as after a snapshot
			f.recentChanges = recentChanges{baseVersion: f.Version}
		}
		copied = f.CopyRecords(&copied)
		expected := slices.DeleteFunc(f.listRecords(), func(record *GroupRecord) bool { return record.State == GroupDestroyed })
		if !slices.Equal(copied.Groups, expected) {
			t.Fatalf("at step %d the copy has %d records, which differ from the %d of the state", step, len(copied.Groups), len(expected))
		}
	}
}

func TestListingOfChangedHostsHasANewAvailability(t *testing.T) {
	f := newStateFixture()
	since := f.Version
	f.submitAction(&Action{Kind: ActionSetAvailability, Host: 2, Availability: placement.Silent, Since: since})
	answer := f.AnswerQuery(1, &Query{Since: since, HostsSince: since, AllHosts: true, AllHostsSince: since})
	if FindHost(answer.Hosts, 2).Availability != placement.Silent || FindHost(answer.Hosts, 3).ID != 0 {
		t.Errorf("the answer has the hosts %+v, expected the silent host 2, and not the unchanged host 3", answer.Hosts)
	}
}
