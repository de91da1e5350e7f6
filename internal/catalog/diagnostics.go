package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetRefusal returns why the latest handshake with host was refused, or "".
func (a *Agent) GetRefusal(host wire.HostID) string {
	if c := a.surveys.contacts[host]; c != nil {
		return c.refusal
	}
	return ""
}

// ReadLocalReplica returns the records of this host's replica of the catalog, in ascending order. They may be out of
// date, so they are only for display.
func (a *Agent) ReadLocalReplica() (hosts []catalogstate.HostRecord, groups []*catalogstate.GroupRecord) {
	if a.server.state == nil {
		return nil, nil
	}
	return a.server.state.ReadRecords()
}

// IsDecommissioned reports whether a peer has refused this host because its id is decommissioned.
func (a *Agent) IsDecommissioned() bool { return a.isDecommissioned }
