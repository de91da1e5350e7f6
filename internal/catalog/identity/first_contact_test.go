package identity

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestUncheckedPeerIsLookedUpOnceForEachProcess(t *testing.T) {
	n, images := newRegistryNetwork(t)
	seed := n.startHosts(images, "a", 1)
	for _, expected := range [][]wire.HostID{{9}, {9, 9}} {
		peer := n.startHost(9, wire.HostState{}, startOptions{address: "a9", peers: seedsAtA})
		peer.connectTo(seed)
		peer.connectTo(seed)
		if !slices.Equal(seed.uncheckedHosts, expected) {
			t.Fatalf("uncheckedHosts is %v, expected %v", seed.uncheckedHosts, expected)
		}
		n.stopHosts(peer)
	}
}
