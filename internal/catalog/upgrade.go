package catalog

import (
	"encoding/json"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// IsProtocol6Finalized reports whether this host has durably stored that the cluster refuses protocol version 5.
func (r *Registry) IsProtocol6Finalized() bool { return r.isProtocol6Finalized.Load() }

// finalizeProtocol6 raises the minimum protocol version to 6. Only the agent calls it.
func (r *Registry) finalizeProtocol6() {
	if r.GetMinProtocolVersion() < catalogstate.Protocol6Rules {
		r.update(func(content *registryContent) { content.MinProtocolVersion = catalogstate.Protocol6Rules })
	}
}

// CheckPeerRelease refuses a peer of the previous release, which has sent data in a handshake, if this host's directory
// has not finalized protocol version 5. This host would finalize it, and so exclude any peer that still speaks version 4.
func (r *Registry) CheckPeerRelease(host wire.HostID, data []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var peer handshakeInfo
	isOutdated := !r.content.IsNew && r.content.MinProtocolVersion < catalogstate.Protocol5Rules
	if isOutdated && json.Unmarshal(data, &peer) == nil && peer.Rules < catalogstate.Protocol6Rules {
		return fmt.Errorf("host %d runs the previous release, and host %d was upgraded before protocol version 5 was finalized; "+
			"roll host %[2]d back and run `termraft catalog finalize-upgrade`, or stop all hosts and upgrade them together",
			host, r.config.Host)
	}
	return nil
}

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
