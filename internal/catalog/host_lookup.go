package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// FindHostRecord returns the record of host that the catalog has last sent.
func (a *Agent) FindHostRecord(host wire.HostID) (catalogstate.HostRecord, bool) {
	record, exists := a.client.hosts[host]
	return record, exists
}
