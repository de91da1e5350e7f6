package watch

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestEvictionOfOtherKeysDoesNotEndAWatcher(t *testing.T) {
	hub := NewHub(Config{Budget: NewBudget(64 << 10), GetStatus: func() (uint64, error) { return 1, nil }})
	var index uint64
	publishEvent := func(key string, size int) {
		index++
		position := wire.Position{Index: index, Term: 1}
		hub.BeginChange()
		hub.Emitter.EmitEvent(position, key, make([]byte, size))
		hub.PublishEntries(1, func(int) wire.Position { return position })
	}
	publishEvent("other", 1)
	watcher := hub.OpenWatcher(Keys{Key: "watched"}, Cursor{Lineage: 1, Index: 1, Term: 1, Ordinal: endOrdinal}, func() {})
	publishEvent("watched", 1)
	for range 10 {
		publishEvent("other", 5000)
	}
	publishEvent("watched", 1)
	if err := watcher.ReadEvents(1, func(*Event) {}); err != nil {
		t.Fatal(err)
	}
	for range 5 {
		publishEvent("other", 5000)
	}
	if floor := hub.history.floor.Index; floor >= 13 {
		t.Fatalf("the floor is %d, expected the history to retain entry 13", floor)
	}
	if err := watcher.ReadEvents(1, func(*Event) {}); err != nil {
		t.Errorf("the read has the error %v, expected the retained event of entry 13", err)
	}
}
