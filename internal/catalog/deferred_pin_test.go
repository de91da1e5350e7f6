package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestPinOfTheStoredLineageTakesPrecedence(t *testing.T) {
	current, former := deferredPin{Lineage: 5, Index: 3, Origin: 2}, deferredPin{Lineage: 9, Index: 8, Origin: 3}
	for _, pins := range [][]deferredPin{{current, former}, {former, current}} {
		agent := newFillFixture(t, 3).agents[1]
		agent.observeReplica(&loop.ReplicaSummary{ID: 7, Latest: &wire.Membership{Lineage: current.Lineage}})
		for _, pin := range pins {
			agent.storeDeferredPins(map[wire.GroupID]deferredPin{7: pin})
		}
		if stored := agent.stored.DeferredPins[7]; stored != current {
			t.Errorf("the stored pin is %+v after %+v, expected %+v", stored, pins, current)
		}
	}
}
