package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRunAfterACrashAnnouncesTheSameMoveID(t *testing.T) {
	image := wire.HostState{Incarnation: 1, Registry: encodeJSON(&registryContent{Address: "old:1", Process: 3})}
	startHost := func(state wire.HostState, loss wire.Loss, address string, process uint64) (moveID uint64, durable wire.HostState) {
		stored := wire.StoredHost{State: state, Loss: loss}
		registry, err := NewRegistry(RegistryConfig{Host: 1, Address: address, Process: process}, &stored.State)
		require.NoError(t, err)
		if registry.PrepareMove(&stored) {
			state = stored.State
		}
		return registry.buildGreeting().Moves[1].ID, state
	}
	for _, loss := range []wire.Loss{wire.LossNone, wire.LossCopied, wire.LossDamaged} {
		firstID, durable := startHost(image, loss, "new:1", 5)
		secondID, _ := startHost(durable, loss, "new:1", 7)
		imageID, _ := startHost(image, loss, "other:1", 9)
		if secondID != firstID || imageID == firstID {
			t.Errorf("with loss %v, the runs have the move ids %d and %d, and an image has %d; expected only the last to differ",
				loss, firstID, secondID, imageID)
		}
	}
}
