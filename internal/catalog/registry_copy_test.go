package catalog

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The container of a drill may have its original's host name, which then resolves to the drill's own IP address.
func TestCopyWhosePreviousNameResolvesToItselfNeverJoinsItsOriginal(t *testing.T) {
	stored := registryContent{Address: "old1", Peers: map[wire.HostID]peerRecord{2: {Announced: "old2"}, 3: {Announced: "old3"}}}
	state := wire.HostState{Incarnation: 7, Registry: encodeJSON(&stored)}
	registry, err := NewRegistry(RegistryConfig{
		Host: 1, Address: "new1", Peers: map[wire.HostID]string{2: "new2"}, OnChange: func() {},
		IsOwnAddress: func(string) bool { return true },
	}, &state)
	if err != nil {
		t.Fatal(err)
	}
	if addresses := slices.Concat(registry.listAddresses(2), registry.listAddresses(3)); !slices.Equal(addresses, []string{"new2"}) {
		t.Errorf("the copy dials %q, expected only the address in its Peers", addresses)
	}
	registry.markCopyAsClone()
	if registry.CheckHandshakeInfo(3, encodeJSON(&handshakeInfo{Incarnation: state.Incarnation, Address: "old3", Process: 1})) == nil {
		t.Error("the original is admitted after the copy has had a leader")
	}
}
