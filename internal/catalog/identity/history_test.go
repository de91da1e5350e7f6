package identity

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestMovedDirectoryDrawsAHistoryIDWithAnyMinimumVersion(t *testing.T) {
	const process = 7
	for minProtocolVersion, expectedID := range map[uint64]uint64{0: process, catalogstate.CurrentRules: process} {
		stored := wire.StoredHost{State: wire.HostState{
			Incarnation: 1, Registry: catalogstate.EncodeJSON(&Content{Address: "old.invalid:1", MinProtocolVersion: minProtocolVersion}),
		}}
		registry, err := NewRegistry(RegistryConfig{
			Host: 1, Address: "new.invalid:1", Process: process, RejoinsAtNewAddress: true,
		}, &stored.State)
		if err != nil {
			t.Fatal(err)
		}
		registry.BeginHistory(&stored)
		content, err := decodeRegistry(&stored.State)
		if err != nil || registry.GetHistoryID() != expectedID || content.History.ID != expectedID {
			t.Errorf("with MinProtocolVersion %d, the history id is %d, and %d in the host state (%v); expected %d",
				minProtocolVersion, registry.GetHistoryID(), content.History.ID, err, expectedID)
		}
	}
}

// Only this rule protects a database that has no history tag yet.
func TestEarlierHistoryIsSharedOnlyUpToTheLastIndexAtItsEnd(t *testing.T) {
	const earlierID, group = 7, 1
	registry := &Registry{content: Content{
		History: history{ID: 8, EarlierIDs: []uint64{earlierID}, LastIndexes: map[wire.GroupID]uint64{group: 10}},
	}}
	for appliedIndex, expected := range map[uint64]task.HistoryMatch{10: task.HistoryShared, 11: task.HistoryForeign} {
		if match := registry.CompareHistory(earlierID, group, appliedIndex); match != expected {
			t.Errorf("CompareHistory returns %v at appliedIndex %d, expected %v", match, appliedIndex, expected)
		}
	}
}
