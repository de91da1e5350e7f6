package host

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// loadRegistry reads what the host has stored about its cluster.
func (h *Host) loadRegistry(state *wire.HostState) (err error) {
	identity.RecordMigration(h.recovered)
	h.Registry, err = identity.NewRegistry(identity.RegistryConfig{
		Host: h.config.HostID, Address: h.config.getAdvertisedAddress(), Peers: h.config.Peers,
		ListenAddress: h.config.getUnresolvedAddress(), RejoinsAtNewAddress: h.config.RejoinAtNewAddress,
		OnChange: h.Agent.Wake, Process: newRandom().Uint64() | 1, FetchHandshakeInfos: h.fetchHandshakeInfos,
		OnDuplicateID: func(err error) { h.config.Logger.Error("another process has this host's id", "error", err) },
	}, state)
	if versions := h.GetProtocolVersions(); err == nil && versions.Min > versions.Max {
		return fmt.Errorf("the cluster has finalized its upgrade to protocol version %d, but this build speaks at most %d",
			versions.Min, versions.Max)
	}
	return err
}

// GetProtocolVersions returns the versions of the peer protocol that this host may speak in its cluster.
func (h *Host) GetProtocolVersions() transport.VersionRange {
	versions := transport.VersionRange{
		Min: max(transport.OldestProtocolVersion, h.Registry.GetMinSpokenVersion()), Max: transport.ProtocolVersion,
	}
	for version := range transport.GetCodecs(h.config.Listener) {
		versions.Max = max(versions.Max, version)
	}
	return versions
}

func (h *Host) startAgent(stored *wire.StoredHost) {
	h.Agent.Start(h.Engine, catalog.NewAgent(catalog.Config{
		Settings: catalogstate.HostSettings{
			Address: h.config.getAdvertisedAddress(), Zone: h.config.Zone, Metadata: maps.Clone(h.config.Metadata),
			MaxProtocolVersion: h.GetProtocolVersions().Max, StartsGroups: h.config.NewUnknownReplica != nil,
			IsSpare: h.config.IsSpare,
		},
		ElectionTimeout: h.config.ElectionTimeout, Random: newRandom(), Registry: h.Registry,
		Environment: (*agentEnvironment)(h), DeadHostTimeout: h.config.DeadHostTimeout,
	}, stored, h.Engine.GetTime()))
}

// AgentCall starts a call on the catalog agent.
type AgentCall func(*catalog.Agent) *catalog.Call

// CallAgent runs the call that begin starts, until it ends, ctx is done or the host closes.
func (h *Host) CallAgent(ctx context.Context, begin AgentCall) ([]*catalogstate.GroupRecord, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var call *catalog.Call
	h.Agent.Use(func(agent *catalog.Agent) { call = begin(agent) })
	cause := request.ErrClosed
	select {
	case <-call.Done:
	case <-h.closed:
	case <-ctx.Done():
		cause = context.Cause(ctx)
	}
	h.Agent.Use(func(agent *catalog.Agent) { agent.Cancel(call, cause) })
	return call.Groups, call.Err
}

// agentEnvironment holds the methods through which the catalog agent reaches a Host.
type agentEnvironment Host

// PostEvent implements catalog.Environment.
func (e *agentEnvironment) PostEvent(event loop.Event) { e.Engine.PostEvent(event) }

// Submit implements catalog.Environment.
func (e *agentEnvironment) Submit(handle *task.Group, call *request.Request) {
	call.StartedAt = e.Engine.GetTime()
	getReplica(handle).Post(call)
}

// StartCatalog implements catalog.Environment.
func (e *agentEnvironment) StartCatalog(state *catalogstate.State) *task.Group {
	replica := e.config.NewCatalogReplica(state)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed.Load() {
		e.catalogRuns = append(e.catalogRuns, replica)
		e.Engine.PostEvent(loop.StartGroup{Group: replica.Handle})
	}
	return replica.Handle
}

// RequestStart implements catalog.Environment.
func (e *agentEnvironment) RequestStart(id wire.GroupID) { (*Host)(e).queueUnknownGroup(id) }

// Redial implements catalog.Environment.
func (e *agentEnvironment) Redial(host wire.HostID) { e.Engine.Transport.Redial(host) }

// Disconnect implements catalog.Environment.
func (e *agentEnvironment) Disconnect(host wire.HostID) { e.Engine.Transport.Disconnect(host) }

// Release implements catalog.Environment.
func (e *agentEnvironment) Release(host wire.HostID) { e.Engine.Transport.Release(host) }

// Wake implements catalog.Environment.
func (e *agentEnvironment) Wake() { e.Agent.Wake() }

// GetUnixMicroseconds implements catalog.Environment.
func (e *agentEnvironment) GetUnixMicroseconds() uint64 {
	return uint64(max(0, time.Now().UnixMicro()))
}

// ListCatalogRuns returns the runs of the catalog's replica that have not finished stopping.
func (h *Host) ListCatalogRuns() []*Replica {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Clone(h.catalogRuns)
}
