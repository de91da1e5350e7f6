package catalog

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestUnknownFieldOfACommandIsRefusedFromProtocolVersion6(t *testing.T) {
	if c, err := decodeCommand([]byte(`{"later":1,"rules":5}`)); err != nil || c.Rules != 5 {
		t.Errorf("decoded %+v with error %v, expected a command of version 5", c, err)
	}
	if _, err := decodeCommand([]byte(`{"later":1,"rules":6}`)); err == nil || !strings.Contains(err.Error(), "later") {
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
		{registryContent{}, currentRules, false},
		{registryContent{IsNew: true}, 0, false},
		{registryContent{MinProtocolVersion: 5}, 0, false},
	} {
		registry, err := NewRegistry(RegistryConfig{Host: 1}, &wire.HostState{Incarnation: 7, Registry: encodeJSON(&test.content)})
		if err != nil {
			t.Fatal(err)
		}
		if err = registry.CheckPeerRelease(2, encodeJSON(&handshakeInfo{Rules: test.peerRules})); (err != nil) != test.isRefused {
			t.Errorf("minimum %d, new %t, peer's rules %d: the error is %v", test.content.MinProtocolVersion, test.content.IsNew, test.peerRules, err)
		}
	}
}
