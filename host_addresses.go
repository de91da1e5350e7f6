package termraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var errZeroHostID = errors.New("termraft: host id is 0; it must be positive")

// SetPeerAddress sets the address at which this host first tries to reach host id, and returns once that is stored. It
// lasts across restarts, until [Config].Peers gives id another address than it does now.
//
// Hosts also learn each other's addresses from their handshakes and from the catalog, so the call is needed only for a
// host that does not run yet, or that this one reaches by a route of its own.
func (h *Host) SetPeerAddress(id HostID, address string) error {
	if id == 0 {
		return errZeroHostID
	}
	err := transport.CheckAddress(address, h.config.isLoopbackOnly())
	if err == nil {
		err = h.core.StoreAddress(wire.HostID(id), address)
	}
	return wrapError(err, "set the address of host %d", id)
}

// RemovePeerAddress removes a host that is gone for good from the address book, and returns once that is stored. It
// lasts as [Host.SetPeerAddress] does. It fails if the host is a member of a group that runs here.
func (h *Host) RemovePeerAddress(id HostID) error {
	if id == 0 {
		return errZeroHostID
	}
	for _, group := range h.Groups() {
		if group.handle.GetView().Membership.HasHost(wire.HostID(id)) {
			return fmt.Errorf("termraft: remove the address of host %d: it is a member of group %d", id, group.ID())
		}
	}
	return wrapError(h.core.StoreAddress(wire.HostID(id), ""), "remove the address of host %d", id)
}

// findAddress reports whether host id has an address. It asks the catalog only if this host knows none.
func (h *Host) findAddress(ctx context.Context, id HostID) bool {
	return h.core.FindAddress(ctx, wire.HostID(id))
}
