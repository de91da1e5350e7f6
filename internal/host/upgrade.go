package host

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (h *Host) checkHandshakeInfo(peer wire.HostID, data []byte) error {
	if err := h.Registry.CheckPeerRelease(peer, data); err != nil {
		return err
	}
	return h.Registry.CheckHandshakeInfo(peer, data)
}

// RequireProtocol6 returns nil once this host has stored that protocol version 6 is finalized. Until then it asks the
// catalog, for as long as ctx allows, and returns wire.ErrUpgradeNotFinalized if that has a lower minimum.
func (h *Host) RequireProtocol6(ctx context.Context) error {
	if h.Registry.IsProtocol6Finalized() {
		return nil
	}
	_, err := h.CallAgent(ctx, (*catalog.Agent).RequireProtocol6)
	return err
}
