package catalog

import (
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
func (a *Agent) ReadLocalReplica() (hosts []HostRecord, groups []*GroupRecord) {
	s := a.server.state
	if s == nil {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.hostIDs {
		hosts = append(hosts, s.Hosts[id])
	}
	return hosts, s.listRecords()
}

// IsDecommissioned reports whether a peer has refused this host because its id is decommissioned.
func (a *Agent) IsDecommissioned() bool { return a.isDecommissioned }
