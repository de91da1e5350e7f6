package identity

import (
	"encoding/json"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// IsProtocol6Finalized reports whether this host has durably stored that the cluster refuses protocol version 5.
func (r *Registry) IsProtocol6Finalized() bool { return r.isProtocol6Finalized.Load() }

// IsProtocol7Finalized reports, without a lock, whether this host knows that the cluster refuses protocol version 6.
func (r *Registry) IsProtocol7Finalized() bool { return r.isProtocol7Finalized.Load() }

// GetMinSpokenVersion returns the lowest protocol version in which this host may exchange a frame, or zero for any.
func (r *Registry) GetMinSpokenVersion() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.content.MinProtocolVersion, r.content.PromisedProtocolVersion)
}

// FinalizeProtocol6 raises the minimum protocol version to 6. Only the agent calls it.
func (r *Registry) FinalizeProtocol6() {
	if r.GetMinProtocolVersion() < catalogstate.Protocol6Rules {
		r.Update(func(content *Content) { content.MinProtocolVersion = catalogstate.Protocol6Rules })
	}
}

// ConfirmProtocol6 says that the host has durably stored the finalization, which a frame may have brought.
func (r *Registry) ConfirmProtocol6() {
	r.FinalizeProtocol6()
	r.isProtocol6Finalized.Store(true)
}

// CheckPeerRelease refuses a peer of the previous release, which has sent data in a handshake, if this host's directory
// has not finalized protocol version 5. This host would finalize it, and so exclude any peer that still speaks version 4.
func (r *Registry) CheckPeerRelease(host wire.HostID, data []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var peer HandshakeInfo
	isOutdated := !r.content.IsNew && r.content.MinProtocolVersion < catalogstate.Protocol5Rules
	if isOutdated && json.Unmarshal(data, &peer) == nil && peer.Rules < catalogstate.Protocol6Rules {
		return fmt.Errorf("host %d runs the previous release, and host %d was upgraded before protocol version 5 was finalized; "+
			"roll host %[2]d back and run `termraft catalog finalize-upgrade`, or stop all hosts and upgrade them together",
			host, r.config.Host)
	}
	return nil
}

// DeferredPin asks to pin the group with Lineage, whose membership has changed at Index.
type DeferredPin struct {
	Lineage uint64 `json:"lineage"`
	Index   uint64 `json:"index"`
	// Origin is the host on which the pin was requested. Since has the last version of the catalog that it, or a voter that
	// answered it, had seen during the request as its Epoch, and is zero if they had seen none with this release.
	Origin wire.HostID       `json:"origin"`
	Since  wire.CatalogStamp `json:"since_stamp,omitzero"`
}
