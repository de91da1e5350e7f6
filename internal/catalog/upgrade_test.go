package catalog

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestUnknownFieldOfACommandIsRefusedFromProtocolVersion6(t *testing.T) {
	if c, err := catalogstate.DecodeCommand([]byte(`{"later":1,"rules":5}`)); err != nil || c.Rules != 5 {
		t.Errorf("decoded %+v with error %v, expected a command of version 5", c, err)
	}
	if _, err := catalogstate.DecodeCommand([]byte(`{"later":1,"rules":6}`)); err == nil || !strings.Contains(err.Error(), "later") {
		t.Errorf("the error is %v, expected one that names the field", err)
	}
}

func TestDirectoryBelowProtocolVersion5RefusesThePreviousRelease(t *testing.T) {
	for _, test := range []struct {
		content   registryContent
		peerRules uint64
		isRefused bool
	}{
		{registryContent{MinProtocolVersion: 4}, 0, true},
		{registryContent{}, 0, true},
		{registryContent{}, catalogstate.CurrentRules, false},
		{registryContent{IsNew: true}, 0, false},
		{registryContent{MinProtocolVersion: 5}, 0, false},
	} {
		registry, err := NewRegistry(RegistryConfig{Host: 1}, &wire.HostState{Incarnation: 7, Registry: catalogstate.EncodeJSON(&test.content)})
		if err != nil {
			t.Fatal(err)
		}
		if err = registry.CheckPeerRelease(2, catalogstate.EncodeJSON(&handshakeInfo{Rules: test.peerRules})); (err != nil) != test.isRefused {
			t.Errorf("minimum %d, new %t, peer's rules %d: the error is %v", test.content.MinProtocolVersion, test.content.IsNew, test.peerRules, err)
		}
	}
}

// After a restore, the catalog's only member may be a host that was started empty.
func TestRegistrationFinalizesACatalogWhoseMemberHasMissedTheFinalization(t *testing.T) {
	f := newFillFixture(t, 2)
	member, restored := f.agents[1], f.agents[2]
	member.server.group = task.NewGroup(wire.CatalogGroup, nil)
	restored.stored.MinProtocolVersion, restored.stored.IsNew, restored.client.version = catalogstate.CurrentRules, false, 1
	var proposal request.Request
	member.prepareProposal(&proposal, restored.buildExchange().request.Command)
	if f.state.Apply(wire.Position{}, proposal.Data); f.state.MinProtocolVersion != catalogstate.CurrentRules {
		t.Errorf("MinProtocolVersion is %d, expected %d", f.state.MinProtocolVersion, catalogstate.CurrentRules)
	}
}
