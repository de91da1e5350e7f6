package host

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StoreAddress sets the address of host id, or removes it if address is "", and returns once that is stored.
func (h *Host) StoreAddress(id wire.HostID, address string) error {
	revision := h.Registry.SetAddress(id, address)
	h.Engine.Transport.Redial(id)
	ctx, cancel := context.WithTimeout(context.Background(), 2*h.config.getGracePeriod())
	defer cancel()
	_, err := h.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.WaitUntilStored(revision) })
	if err != nil {
		if diskErr := h.Engine.Stats.DiskErr.Load(); diskErr != nil {
			err = errors.Join(err, *diskErr)
		}
		return fmt.Errorf("the change is in effect, but not stored yet: %w", err)
	}
	return nil
}

// FindAddress reports whether host id has an address. It asks the catalog only if this host knows none.
func (h *Host) FindAddress(ctx context.Context, id wire.HostID) bool {
	if id == h.config.HostID || h.Registry.HasAddress(id) {
		return true
	}
	h.synchronizeCatalog(ctx, id)
	return h.Registry.HasAddress(id)
}

// synchronizeCatalog fetches the catalog's catalog delta and the records of hosts, or gives up after one election timeout.
func (h *Host) synchronizeCatalog(ctx context.Context, hosts ...wire.HostID) {
	ctx, cancel := context.WithTimeout(ctx, h.config.ElectionTimeout)
	defer cancel()
	_, _ = h.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.FetchHosts(hosts...) })
}
