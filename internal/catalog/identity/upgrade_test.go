package identity

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestDirectoryBelowProtocolVersion5RefusesThePreviousRelease(t *testing.T) {
	for _, test := range []struct {
		content   Content
		peerRules uint64
		isRefused bool
	}{
		{Content{MinProtocolVersion: 4}, 0, true},
		{Content{}, 0, true},
		{Content{}, catalogstate.CurrentRules, false},
		{Content{IsNew: true}, 0, false},
		{Content{MinProtocolVersion: 5}, 0, false},
	} {
		registry, err := NewRegistry(RegistryConfig{Host: 1}, &wire.HostState{Incarnation: 7, Registry: catalogstate.EncodeJSON(&test.content)})
		if err != nil {
			t.Fatal(err)
		}
		if err = registry.CheckPeerRelease(2, catalogstate.EncodeJSON(&HandshakeInfo{Rules: test.peerRules})); (err != nil) != test.isRefused {
			t.Errorf("minimum %d, new %t, peer's rules %d: the error is %v", test.content.MinProtocolVersion, test.content.IsNew, test.peerRules, err)
		}
	}
}
