package catalog

import (
	"bytes"
	"cmp"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The bootstrap host of a rebuilt catalog saves its copy, replaces its replica, imports the copy and declares the lost hosts.
// Only then does it announce the catalog, because the other hosts delete their copies when they hear of it.

// rebuildRequest asks a host to replace the catalog with Lineage. The caller repeats it for as long as it waits.
type rebuildRequest struct {
	Lineage   uint64        `json:"lineage"`
	LostHosts []wire.HostID `json:"lost_hosts,omitempty"`
	// FinalizesUpgrade says that the new catalog has protocol version 6 as its minimum.
	FinalizesUpgrade bool `json:"finalize,omitempty"`
}

// rebuildLeaseTimeouts is the time, in election timeouts, for which a request keeps the bootstrap host working. A bootstrap host that
// resumed much later, after a crash or a stalled disk, could replace a catalog whose hosts have returned.
const rebuildLeaseTimeouts = 2

// bootstrapHost is a host's progress with a rebuildRequest.
type bootstrapHost struct {
	request        rebuildRequest
	requestedUntil time.Duration
	// revision of the registry must be durable before the next step. hasSaved says that it covers the saved copy, and
	// isFinished that it covers the end of the rebuild.
	revision             uint64
	hasSaved, isFinished bool
	// replacedLineage is that of the host's log of the catalog when it saved its copy.
	replacedLineage uint64
	// imports holds what state, that of the new replica, still lacks. proposal is the last command, or nil.
	state    *catalogstate.State
	imports  []*catalogstate.RecordImport
	proposal *request.Request
	// hasUnlistedGroups is that of the saved copy, or says that there is none.
	hasUnlistedGroups bool
}

// stepWaker schedules a step of the agent when a request is done.
type stepWaker struct{ environment Environment }

// HandleDone implements request.Listener.
func (w stepWaker) HandleDone() { w.environment.Wake() }

// findCatalogCopy returns this host's newest copy of the catalog, if it has a usable one: its replica's state, or else
// nil for the saved copy.
func (a *Agent) findCatalogCopy() (version wire.CatalogStamp, state *catalogstate.State) {
	if saved := a.stored.SavedCatalog; saved != nil {
		version = saved.Version
	}
	if running := a.getRunningCopy(); running.IsNewerThan(version) {
		return running, a.server.state
	}
	return version, nil
}

// getRunningCopy returns the version of this host's replica of the catalog, or zero if its state is unusable.
func (a *Agent) getRunningCopy() wire.CatalogStamp {
	if a.isCatalogReplicaWorking() {
		if stamp, version := a.server.state.GetProgress(); stamp.Lineage != 0 && stamp.Lineage == a.stored.Catalog.Lineage {
			return wire.CatalogStamp{Lineage: stamp.Lineage, Epoch: version}
		}
	}
	return wire.CatalogStamp{}
}

func (a *Agent) handleRebuildRequest(from wire.HostID, received *rebuildRequest) {
	f := &a.bootstrapHost
	if received.Lineage != a.stored.Catalog.Lineage {
		a.send(from, &message{IsNotice: true}) // which names the later catalog
		return
	}
	a.raiseTermBound(a.stored.RestoredTermBound) // the request has brought that of every host in the inventory
	if received.FinalizesUpgrade {
		a.registry.FinalizeProtocol6()
	}
	if !f.isFinished && (a.now >= f.requestedUntil || f.request.Lineage != received.Lineage) {
		*f = bootstrapHost{request: *received}
	}
	f.requestedUntil = a.now + rebuildLeaseTimeouts*a.config.ElectionTimeout
}

// isRebuildUnfinished reports whether this host's rebuilt or recovered catalog must stay unknown to the cluster.
func (a *Agent) isRebuildUnfinished() bool {
	awaitsInventory := a.stored.Recovery != nil && !a.recovery.isCatalogConfirmed && !a.bootstrapHost.isFinished
	return a.hasUnannouncedCatalog() &&
		(awaitsInventory || a.stored.SavedCatalog != nil || a.host.DurableRevision < a.bootstrapHost.revision)
}

// advanceBootstrapHost takes the next step of a requested rebuild, or undoes one that is no longer requested.
func (a *Agent) advanceBootstrapHost() {
	f := &a.bootstrapHost
	if f.request.Lineage != a.stored.Catalog.Lineage || f.isFinished && !a.hasUnannouncedCatalog() {
		*f = bootstrapHost{}
	}
	switch {
	case f.isFinished || a.host.DurableRevision < f.revision:
	case f.requestedUntil == 0 || a.isDue(f.requestedUntil):
		a.abandonRebuild()
	case !f.hasSaved:
		f.hasSaved = true
		f.replacedLineage = cmp.Or(a.server.summary.Latest, tombstoneMembership).Lineage
		saved := a.saveCatalogCopy()
		f.revision = a.registry.Update(func(content *identity.Content) { content.SavedCatalog = saved })
	case a.hasUnannouncedCatalog() && a.server.summary.Latest.Lineage == f.replacedLineage:
		a.discardCatalogLog() // of a recovery or an earlier request, which may have named other hosts
	case a.hasUnannouncedCatalog() && a.server.group != nil && a.server.group.GetView().IsServing:
		a.fillRebuiltCatalog()
	default:
		a.bootstrapCatalog()
	}
}

// abandonRebuild deletes an unfinished catalog, and then the saved copy once a later version has answered.
func (a *Agent) abandonRebuild() {
	saved := a.stored.SavedCatalog
	answered := wire.CatalogStamp{Lineage: a.stored.Catalog.Lineage, Epoch: a.client.version}
	hasAnswer := a.client.version != 0 && a.client.failureCount == 0
	switch {
	case saved == nil:
	case a.hasUnannouncedCatalog():
		a.discardCatalogLog()
	case saved.Snapshot == nil || hasAnswer && answered.IsNewerThan(saved.Version):
		a.registry.Update(func(content *identity.Content) { content.SavedCatalog = nil })
	}
}

func (a *Agent) saveCatalogCopy() *identity.SavedCatalog {
	version, state := a.findCatalogCopy()
	if state == nil {
		return cmp.Or(a.stored.SavedCatalog, &identity.SavedCatalog{})
	}
	// Neither call can fail: the state has only plain values, and the buffer is in memory.
	var buffer bytes.Buffer
	snapshot, _ := state.Snapshot()
	_, _ = snapshot.WriteTo(&buffer)
	return &identity.SavedCatalog{Version: version, Snapshot: buffer.Bytes()}
}

// fillRebuiltCatalog proposes one command at a time to the new replica, which nothing else writes to yet.
func (a *Agent) fillRebuiltCatalog() {
	f, s := &a.bootstrapHost, &a.server
	if f.proposal != nil && !f.proposal.IsDone() {
		return
	}
	if f.state != s.state || f.proposal.GetResult().Err != nil {
		f.state = s.state
		f.imports, f.hasUnlistedGroups = catalogstate.ListImports(a.stored.SavedCatalog.Snapshot, f.request.LostHosts)
	}
	c := catalogstate.Command{Host: a.self, CatalogHosts: []wire.HostID{a.self}, Versioning: a.getVersioning()}
	c.HasUnlistedGroups = f.hasUnlistedGroups && a.registry.IsProtocol6Finalized()
	// An import has no lineage, so selectRules takes it for the first command of a new cluster, which finalizes its Rules.
	c.Rules = min(c.Rules, c.FinalizedVersion)
	if stamp, _ := s.state.GetProgress(); stamp.Lineage == 0 && len(f.imports) > 0 {
		c.Import = f.imports[0]
		f.imports = f.imports[1:]
	} else if c.CatalogLineage = s.summary.Latest.Lineage; stamp.Lineage != 0 {
		if c.Actions = s.state.ListLossDeclarations(f.request.LostHosts); len(c.Actions) == 0 {
			f.isFinished = true
			// An empty host asks for these before the catalog has answered this one, and would join although it was lost.
			for _, host := range f.request.LostHosts {
				a.storePeer(new(s.state.GetHost(host)))
			}
			f.revision = a.registry.Update(func(content *identity.Content) { content.SavedCatalog = nil })
			return
		}
	}
	f.proposal = &request.Request{Kind: request.KindPropose, Data: catalogstate.EncodeJSON(&c)}
	f.proposal.SetListener(stepWaker{a.environment})
	a.environment.Submit(s.group, f.proposal)
}
