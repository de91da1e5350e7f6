package catalog

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestPinOfTheStoredLineageTakesPrecedence(t *testing.T) {
	current, former := identity.DeferredPin{Lineage: 5, Index: 3, Origin: 2}, identity.DeferredPin{Lineage: 9, Index: 8, Origin: 3}
	for _, pins := range [][]identity.DeferredPin{{current, former}, {former, current}} {
		agent := newFillFixture(t, 3).agents[1]
		agent.observeReplica(&loop.ReplicaSummary{ID: 7, Latest: &wire.Membership{Lineage: current.Lineage}})
		for _, pin := range pins {
			agent.storeDeferredPins(map[wire.GroupID]identity.DeferredPin{7: pin})
		}
		if stored := agent.stored.DeferredPins[7]; stored != current {
			t.Errorf("the stored pin is %+v after %+v, expected %+v", stored, pins, current)
		}
	}
}

func TestPinThatProtocolVersion5HasStoredIsRecorded(t *testing.T) {
	f := &fillFixture{state: catalogstate.NewState(func() {})}
	members := catalogstate.Members{Lineage: 1, Index: 1, Term: 1, Voters: []wire.HostID{1, 2, 3}}
	f.applyCommand(&catalogstate.Command{Host: 1, CatalogLineage: 1, Reports: []catalogstate.Report{{Group: testGroupID, Members: members, VoterCount: 3}}})
	record := f.state.ReadGroup(testGroupID)
	if record.VoterCount != 3 {
		t.Fatalf("VoterCount is %d before the pin, expected 3", record.VoterCount)
	}
	agent := &Agent{self: 1, stored: &identity.Content{}}
	encoded := fmt.Sprintf(`{"catalog":{"lineage":7},"seen_placement":{},"deferred_pins":{"%d":{"lineage":1,"index":5,"origin":2}}}`, testGroupID)
	if err := json.Unmarshal([]byte(encoded), agent.stored); err != nil {
		t.Fatal(err)
	}
	f.applyCommand(&catalogstate.Command{Host: 1, Actions: agent.listPinActions(&replica{id: testGroupID, record: &record})})
	if voterCount := f.state.ReadGroup(testGroupID).VoterCount; voterCount != 0 {
		t.Errorf("VoterCount is %d, expected 0", voterCount)
	}
}
