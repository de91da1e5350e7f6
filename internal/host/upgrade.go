package host

import (
	"context"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/storage"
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

func (h *Host) requireProtocol7(ctx context.Context) error {
	if h.Registry.IsProtocol7Finalized() {
		return nil
	}
	_, err := h.CallAgent(ctx, (*catalog.Agent).RequireProtocol7)
	return err
}

// QueryProtocol7 reports whether protocol version 7 is known to be finalized. It waits at most an election timeout for the
// catalog, since a backup must not need one.
func (h *Host) QueryProtocol7(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, h.config.ElectionTimeout)
	defer cancel()
	return h.requireProtocol7(ctx) == nil
}

// CheckBackupFinalization fails if the groups of a backup may have formats that its header does not announce.
func (h *Host) CheckBackupFinalization(ctx context.Context, header *storage.BackupHeader) error {
	if !header.IsProtocol7Finalized && (h.QueryProtocol7(ctx) || h.Registry.IsProtocol6Finalized() != header.IsProtocol6Finalized) {
		return errors.New("the upgrade was finalized during the backup; repeat the backup")
	}
	return nil
}
