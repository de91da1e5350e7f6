package termraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// CatalogGroupID is the id under which logs, [Host.LocateGroup] and [InspectDataDir] show the catalog: the internal
// group that records the hosts and groups of the cluster. It keeps up to five voters by itself. Proposals, reads,
// elections, membership changes and restarts work without it, except that membership changes need it until the upgrade
// to 0.5.0 is finalized. Its id is 0.
const CatalogGroupID = GroupID(wire.CatalogGroup)

// The errors of the calls on the cluster.
var (
	// ErrClusterExists says that this host, or one that it reaches, has been initialized.
	ErrClusterExists = catalog.ErrClusterExists
	// ErrCatalogUnavailable says that the call has ended while the catalog had no majority, was overloaded, or did not exist.
	ErrCatalogUnavailable = catalog.ErrCatalogUnavailable
	// ErrCatalogHasMajority says that [Host.RebuildCatalog] has changed nothing, because the catalog can still serve.
	ErrCatalogHasMajority = catalog.ErrCatalogHasMajority
	// ErrGroupExists says that the catalog has a group with that id.
	ErrGroupExists = catalog.ErrGroupExists
	// ErrGroupNotFound says that the catalog has no group with that id.
	ErrGroupNotFound = catalog.ErrGroupNotFound
)

// InitCluster initializes a new cluster. Until then, its hosts create no group. Call it once in the cluster's life, on
// any host, as an operator's act and never from a service's start code: empty directories also result from lost disks
// and missing volumes, and a cluster that is initialized again has lost its data.
//
// It waits, for as long as ctx allows, for the five lowest hosts in [Config].Peers, and until this host and the lowest
// one have run for two election timeouts, in which an existing cluster would contact them. It can be repeated after an
// interruption, and fails with [ErrClusterExists] if this host, or a peer that answers, is initialized.
func (h *Host) InitCluster(ctx context.Context) error {
	_, err := h.callAgent(ctx, (*catalog.Agent).InitCluster)
	return wrapError(err, "initialize cluster %q", h.config.ClusterID)
}

// RebuildCatalog replaces a catalog that has lost its majority for good, while the hosts keep serving. It gives up the
// data of lostHosts, as [Host.DeclareHostLost] does, and waits, for as long as ctx allows and at least five election
// timeouts, until every other host has answered. An empty data directory is no answer, since its volume may only be missing.
//
// It fails with [ErrCatalogHasMajority] if the old catalog can serve, and with [ErrInvalidChange] if one of lostHosts is
// unknown or answers.
//
// The new catalog starts from the newest surviving copy, without its moves and unfinished decommissions, and learns the
// rest from the hosts.
// If no copy survives, it starts empty. A group that neither the copy nor a host has is forgotten, so from then on
// [GroupConfig].InitialVoters creates no group; use [Host.CreateGroup].
func (h *Host) RebuildCatalog(ctx context.Context, lostHosts ...HostID) error {
	return h.RebuildCatalogWithOptions(ctx, CatalogRebuildOptions{LostHosts: lostHosts})
}

// CatalogRebuildOptions configures [Host.RebuildCatalogWithOptions].
type CatalogRebuildOptions struct {
	// LostHosts lists the hosts whose data is given up.
	LostHosts []HostID
	// FinalizeUpgrade also finalizes protocol version 6; [Host.FinalizeUpgrade] needs a catalog. The call then fails with
	// [ErrInvalidChange], and changes nothing, if a remaining host runs the previous release.
	FinalizeUpgrade bool
}

// RebuildCatalogWithOptions is [Host.RebuildCatalog] with options.
func (h *Host) RebuildCatalogWithOptions(ctx context.Context, options CatalogRebuildOptions) error {
	var ids []wire.HostID
	for _, id := range options.LostHosts {
		ids = append(ids, wire.HostID(id))
	}
	_, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
		if options.FinalizeUpgrade {
			return agent.RebuildFinalizedCatalog(ids...)
		}
		return agent.RebuildCatalog(ids...)
	})
	return wrapError(err, "rebuild the catalog of cluster %q", h.config.ClusterID)
}

// DeclareHostLost gives up the data of host id, which must not be running with that data, so that a new catalog no longer
// waits for it. The other hosts refuse it until it starts with an empty data directory. Several hosts probe it for two
// election timeouts. The call fails with [ErrInvalidChange] if the host answers one, or if the catalog does not know it.
func (h *Host) DeclareHostLost(ctx context.Context, id HostID) error {
	return wrapError(h.excludeHost(ctx, id, (*catalog.Agent).DeclareHostLost), "declare host %d lost", id)
}

// DecommissionHost retires host id, running or not, for good. The cluster replaces each of its voters, also in groups
// with explicit voters, and removes its learners and non-voters. The other hosts then refuse that id, even with a valid
// certificate. The call fails with [ErrInvalidChange], and changes nothing, if one of its groups has no majority or no
// other host to move to.
//
// It is idempotent, and only ctx bounds it. The cluster continues after the call has ended, until
// [Host.RecommissionHost]; [Host.DescribePlacement] shows the progress.
// The catalog need not know the host, which may have been retired before the catalog existed.
func (h *Host) DecommissionHost(ctx context.Context, id HostID) error {
	return wrapError(h.excludeHost(ctx, id, (*catalog.Agent).DecommissionHost), "decommission host %d", id)
}

// RecommissionHost cancels an unfinished [Host.DecommissionHost] or a [Host.VacateHost], so that host id gets replicas
// of managed groups again. Groups with explicit voters that have left it do not return.
func (h *Host) RecommissionHost(ctx context.Context, id HostID) error {
	_, err := h.callAgent(ctx, func(a *catalog.Agent) *catalog.Call { return a.RecommissionHost(wire.HostID(id)) })
	return wrapError(err, "recommission host %d", id)
}

// VacateHost tells the catalog to move off host id, and returns before it has done so. It has no effect if the host is
// a member of a group. The catalog leaves a host that is removed from its last group without this call.
// Either way the host may be switched off, so it gets no replicas of managed groups until [Host.RecommissionHost].
func (h *Host) VacateHost(ctx context.Context, id HostID) error {
	_, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.VacateHost(wire.HostID(id)) })
	return wrapError(err, "vacate host %d", id)
}

func (h *Host) excludeHost(ctx context.Context, id HostID, begin func(*catalog.Agent, wire.HostID) *catalog.Call) error {
	if id == 0 || id == h.ID() {
		return fmt.Errorf("%w: the id must be positive, and not that of this host", ErrInvalidChange)
	}
	_, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return begin(agent, wire.HostID(id)) })
	return err
}

// FinalizeUpgrade makes the highest protocol version that every host speaks the minimum. Until then, an upgrade of
// termraft can be rolled back; afterwards, a build without that version is refused. Before it raises the minimum, it
// waits, for as long as ctx allows, until every host has answered that is neither lost nor decommissioned.
func (h *Host) FinalizeUpgrade(ctx context.Context) error {
	_, err := h.callAgent(ctx, (*catalog.Agent).FinalizeUpgrade)
	return wrapError(err, "finalize the upgrade of cluster %q", h.config.ClusterID)
}

// wrapError prefixes err, unless it is nil, with an operation whose format takes subject.
func wrapError[T string | HostID | GroupID](err error, format string, subject T) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, catalog.ErrRequestSent) {
		return fmt.Errorf("%w: %s: %w", ErrOutcomeUnknown, fmt.Sprintf(format, subject), err)
	}
	return fmt.Errorf("termraft: %s: %w", fmt.Sprintf(format, subject), err)
}
