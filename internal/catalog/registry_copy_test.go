package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestMovedClusterAdmitsOnlyItsOwnHostOnProtocolVersion4(t *testing.T) {
	stored := registryContent{Address: "old1", Peers: map[wire.HostID]peerRecord{2: {Announced: "old2"}}}
	state := wire.HostState{Incarnation: 7, Registry: encodeJSON(&stored)}
	registry, err := NewRegistry(RegistryConfig{
		Host: 1, Address: "new1", Peers: map[wire.HostID]string{2: "new2"}, OnChange: func() {},
	}, &state)
	if err != nil {
		t.Fatal(err)
	}
	checkGreeting := func(g greeting) error {
		g.Incarnation = state.Incarnation
		return registry.CheckGreeting(2, encodeJSON(&g))
	}
	if err = checkGreeting(greeting{Address: "new2", Process: 1, IsCopy: true}); err != nil {
		t.Fatal(err)
	}
	registry.markCopyAsClone()
	if err = checkGreeting(greeting{Address: "new2"}); err != nil {
		t.Errorf("the moved host is refused after the rollback of its upgrade: %v", err)
	}
	if checkGreeting(greeting{Address: "old2"}) == nil {
		t.Error("the original is admitted")
	}
}
