package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestAcceptedLossCreatesNothingOnceTheGroupHasReturned(t *testing.T) {
	for name, isInFlight := range map[string]bool{"queued request": false, "request in flight": true} {
		f, state := newFillFixture(t, 1), &wire.HostState{Incarnation: wire.InheritedIncarnation}
		f.applyCommand(&catalogstate.Command{Reports: []catalogstate.Report{{Group: testGroupID, Members: catalogstate.Members{Lineage: 5, Index: 1}}}})
		if err := identity.AcceptLoss(state, nil); err != nil {
			t.Fatal(err)
		}
		f.startAgent(t, 1, state)
		a := f.agents[1]
		a.observeReplica(newEmptySummary(1))
		f.finishExchanges()
		summary := newEmptySummary(1)
		summary.IsLost = true
		a.observeReplica(summary)
		var delayed catalogstate.Command
		if isInFlight {
			delayed = a.buildExchange().request.Command
		}

		// The group returns, and then moves off the host.
		a.observeReplica(&loop.ReplicaSummary{ID: testGroupID, Latest: &wire.Membership{Lineage: 5}})
		summary = newEmptySummary(1)
		summary.IsTombstone = true
		a.observeReplica(summary)
		f.applyCommand(&delayed)
		f.finishExchanges()
		if record := f.state.ReadGroup(testGroupID); record.Replicas != nil || !isInFlight && record.Lineage != 5 {
			t.Errorf("%s: the group was created again: %+v", name, record)
		}
	}
}
