package catalog

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// server is this host's replica of the catalog.
type server struct {
	group   *task.Group // nil while no replica runs
	state   *catalogstate.State
	summary loop.ReplicaSummary
	// lookupAt is the earliest time at which a replica without a leader asks for the catalog's members again.
	lookupAt time.Duration
}

// prepareProposal makes call propose c on this host's replica of the catalog.
func (a *Agent) prepareProposal(call *request.Request, c catalogstate.Command) {
	c.CatalogLineage = a.stored.Catalog.Lineage
	c.CatalogHosts = a.listCatalogHosts()
	c.Random = a.config.Random.Uint64()
	reportedVersion := c.FinalizedVersion
	c.Versioning = a.getVersioning()
	c.FinalizedVersion = max(c.FinalizedVersion, reportedVersion)
	call.Kind = request.KindPropose
	call.Data = catalogstate.EncodeJSON(&c)
}

// listCatalogHosts returns the hosts of the known and of the latest membership of this host's replica of the catalog.
func (a *Agent) listCatalogHosts() []wire.HostID {
	return catalogstate.SortHosts(append(a.stored.Catalog.ListHosts(), a.server.group.GetView().Membership.ListHosts()...))
}

// getVersioning finalizes at least protocol version 5, because this build speaks no earlier one.
func (a *Agent) getVersioning() catalogstate.Versioning {
	return catalogstate.Versioning{
		Rules: catalogstate.CurrentRules, FinalizedVersion: max(catalogstate.Protocol5Rules, a.registry.GetMinProtocolVersion()),
	}
}
