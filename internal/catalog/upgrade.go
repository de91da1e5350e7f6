package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// IsProtocol6Finalized reports whether this host has durably stored that the cluster refuses protocol version 5.
func (r *Registry) IsProtocol6Finalized() bool { return r.isProtocol6Finalized.Load() }

// RequireProtocol6 begins a call that ends once IsProtocol6Finalized holds, or with wire.ErrUpgradeNotFinalized if the
// catalog has a lower minimum.
func (a *Agent) RequireProtocol6() *Call {
	return a.startCall(&Call{Err: wire.ErrUpgradeNotFinalized, handleAnswer: func(call *Call, received *answer) {
		switch {
		case a.registry.IsProtocol6Finalized():
			call.finish(nil)
		case max(received.MinProtocolVersion, a.registry.GetMinProtocolVersion()) < protocol6Rules:
			call.finish(wire.ErrUpgradeNotFinalized)
		default:
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		}
	}})
}
