package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RequireProtocol6 begins a call that ends once IsProtocol6Finalized holds, or with wire.ErrUpgradeNotFinalized if the
// catalog has a lower minimum.
func (a *Agent) RequireProtocol6() *Call {
	return a.startCall(&Call{Err: wire.ErrUpgradeNotFinalized, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		switch {
		case a.registry.IsProtocol6Finalized():
			call.finish(nil)
		case max(received.MinProtocolVersion, a.registry.GetMinProtocolVersion()) < catalogstate.Protocol6Rules:
			call.finish(wire.ErrUpgradeNotFinalized)
		default:
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		}
	}})
}

// RequireProtocol7 begins a call that fails with wire.ErrUpgradeNotFinalized if the catalog's minimum is below 7.
func (a *Agent) RequireProtocol7() *Call {
	return a.startCall(&Call{Err: wire.ErrUpgradeNotFinalized, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		if received.MinProtocolVersion < catalogstate.Protocol7Rules {
			call.finish(wire.ErrUpgradeNotFinalized)
		} else {
			call.finish(nil)
		}
	}})
}
