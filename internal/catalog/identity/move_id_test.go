package identity

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func startMovedRegistry(
	t *testing.T, state wire.HostState, loss wire.Loss, address string, process uint64,
) (moveID uint64, durable wire.HostState) {
	stored := wire.StoredHost{State: state, Loss: loss}
	registry, err := NewRegistry(RegistryConfig{Host: 1, Address: address, Process: process, RejoinsAtNewAddress: true}, &stored.State)
	require.NoError(t, err)
	if registry.PrepareMove(&stored) {
		state = stored.State
	}
	return registry.buildHandshakeInfo().Moves[1].ID, state
}

func TestRunAfterACrashAnnouncesTheSameMoveID(t *testing.T) {
	image := wire.HostState{Incarnation: 1, Registry: catalogstate.EncodeJSON(&Content{Address: "old:1", Process: 3})}
	for _, loss := range []wire.Loss{wire.LossNone, wire.LossCopied, wire.LossDamaged} {
		firstID, durable := startMovedRegistry(t, image, loss, "new:1", 5)
		secondID, _ := startMovedRegistry(t, durable, loss, "new:1", 7)
		imageID, _ := startMovedRegistry(t, image, loss, "other:1", 9)
		if secondID != firstID || imageID == firstID {
			t.Errorf("with loss %v, the runs have the move ids %d and %d, and an image has %d; expected only the last to differ",
				loss, firstID, secondID, imageID)
		}
	}
}

func TestCopyThatIsAdoptedAfterACrashAnnouncesTheSameMoveID(t *testing.T) {
	image := wire.HostState{Incarnation: 1, Registry: catalogstate.EncodeJSON(&Content{Address: "old:1", Process: 3})}
	firstID, durable := startMovedRegistry(t, image, wire.LossCopied, "new:1", 5)
	AdoptDirectory(&durable)
	if secondID, _ := startMovedRegistry(t, durable, wire.LossNone, "new:1", 7); secondID != firstID {
		t.Errorf("the move id after adoption is %d, expected %d", secondID, firstID)
	}
}
