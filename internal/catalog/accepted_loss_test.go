package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestAcceptedLossOutlastsARestartButCoversNoLaterLoss(t *testing.T) {
	for name, test := range map[string]struct {
		firstRun    loop.ReplicaSummary
		isRecreated bool
	}{
		"undecided":          {loop.ReplicaSummary{ID: testGroupID}, true},
		"a member had data":  {loop.ReplicaSummary{ID: testGroupID, HasFoundGroup: true}, false},
		"this host had data": {loop.ReplicaSummary{ID: testGroupID, Latest: &wire.Membership{Lineage: 5}}, false},
	} {
		f, state := newFillFixture(t, 1), &wire.HostState{Incarnation: wire.InheritedIncarnation}
		f.applyCommand(&catalogstate.Command{Reports: []catalogstate.Report{{Group: testGroupID, Members: catalogstate.Members{Lineage: 5, Index: 1}}}})
		if err := identity.AcceptLoss(state, nil); err != nil {
			t.Fatal(err)
		}
		f.startAgent(t, 1, state)
		f.agents[1].observeReplica(&test.firstRun)
		f.agents[1].observeReplica(&loop.ReplicaSummary{ID: testGroupID + 1}) // keeps the acceptance stored
		f.finishExchanges()

		state.Registry = catalogstate.EncodeJSON(f.agents[1].stored)
		f.startAgent(t, 1, state)
		lost := newEmptySummary(1)
		lost.IsLost = true
		f.agents[1].observeReplica(lost)
		f.finishExchanges()
		if actual := f.state.ReadGroup(testGroupID).Generation > 0; actual != test.isRecreated {
			t.Errorf("%s: isRecreated is %t, expected %t", name, actual, test.isRecreated)
		}
		f.agents[1].observeReplica(&loop.ReplicaSummary{ID: testGroupID, Latest: &wire.Membership{Lineage: 7}})
		f.finishExchanges()
		if loss := f.agents[1].stored.AcceptedLoss; loss != nil {
			t.Errorf("%s: the acceptance %+v is stored, although it covers no group", name, loss)
		}
	}
}
