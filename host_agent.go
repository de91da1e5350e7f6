package termraft

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// loadRegistry reads what the host has stored about its cluster.
func (h *Host) loadRegistry(state *wire.HostState) (err error) {
	peers := make(map[wire.HostID]string)
	for id, address := range h.config.Peers {
		peers[wire.HostID(id)] = address
	}
	h.registry, err = catalog.NewRegistry(catalog.RegistryConfig{
		Host: wire.HostID(h.ID()), Address: h.config.getAdvertisedAddress(), Peers: peers, OnChange: h.agent.Wake,
	}, state)
	if versions := h.getProtocolVersions(); err == nil && versions.Min > versions.Max {
		return fmt.Errorf("the cluster has finalized its upgrade to protocol version %d, but this build speaks at most %d",
			versions.Min, versions.Max)
	}
	return err
}

func (h *Host) getProtocolVersions() transport.VersionRange {
	versions := transport.VersionRange{
		Min: max(transport.ProtocolVersion, h.registry.GetMinProtocolVersion()), Max: transport.ProtocolVersion,
	}
	for version := range transport.GetCodecs(h.config.Listener) {
		versions.Max = max(versions.Max, version)
	}
	return versions
}

func (h *Host) startAgent(stored *wire.StoredHost) {
	h.agent.Start(h.engine, catalog.NewAgent(catalog.Config{
		Settings: catalog.HostSettings{
			Address: h.config.getAdvertisedAddress(), Zone: h.config.Zone, Metadata: maps.Clone(h.config.Metadata),
			MaxProtocolVersion: h.getProtocolVersions().Max,
		},
		ElectionTimeout: h.config.ElectionTimeout, Random: newRandom(), Registry: h.registry,
		Environment: (*agentEnvironment)(h),
	}, stored, h.engine.GetTime()))
}

// callAgent runs the call that begin starts, until it ends, ctx is done or the host closes.
func (h *Host) callAgent(ctx context.Context, begin func(*catalog.Agent) *catalog.Call) ([]*catalog.GroupRecord, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var call *catalog.Call
	h.agent.Use(func(agent *catalog.Agent) { call = begin(agent) })
	cause := ErrClosed
	select {
	case <-call.Done:
	case <-h.closed:
	case <-ctx.Done():
		cause = context.Cause(ctx)
	}
	h.agent.Use(func(agent *catalog.Agent) { agent.Cancel(call, cause) })
	return call.Groups, call.Err
}

// limitContext returns a context that ends with ErrTimeout early enough for a return within two election timeouts.
func (h *Host) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, h.config.ElectionTimeout*3/2, ErrTimeout)
}

// agentEnvironment holds the methods through which the catalog agent reaches a Host.
type agentEnvironment Host

// PostEvent implements catalog.Environment.
func (e *agentEnvironment) PostEvent(event loop.Event) {
	if create, isCreation := event.(loop.StoreFirstEntry); isCreation && create.ID != wire.CatalogGroup {
		e.mutex.Lock()
		e.stored[GroupID(create.ID)] = false
		e.mutex.Unlock()
	}
	if discard, isDiscard := event.(loop.DiscardGroup); isDiscard {
		e.mutex.Lock()
		if id := GroupID(discard.ID); !discard.IsUnused || e.groups[id] == nil {
			delete(e.stored, id)
		}
		e.mutex.Unlock()
	}
	e.engine.PostEvent(event)
}

// Submit implements catalog.Environment.
func (e *agentEnvironment) Submit(handle *task.Group, call *request.Request) {
	call.StartedAt = e.engine.GetTime()
	getGroup(handle).post(call)
}

// StartCatalog implements catalog.Environment.
func (e *agentEnvironment) StartCatalog(state *catalog.State) *task.Group {
	group := newGroup((*Host)(e), &GroupConfig{ID: CatalogGroupID})
	group.mailbox.Machine.StateMachine = state
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed.Load() {
		e.catalogRuns = append(e.catalogRuns, group)
		e.engine.PostEvent(loop.StartGroup{Group: group.handle})
	}
	return group.handle
}

// RequestStart implements catalog.Environment.
func (e *agentEnvironment) RequestStart(id wire.GroupID) { (*Host)(e).queueUnknownGroup(GroupID(id)) }

// Redial implements catalog.Environment.
func (e *agentEnvironment) Redial(host wire.HostID) { e.engine.Transport.Redial(host) }

// Disconnect implements catalog.Environment.
func (e *agentEnvironment) Disconnect(host wire.HostID) { e.engine.Transport.Disconnect(host) }

// Wake implements catalog.Environment.
func (e *agentEnvironment) Wake() { e.agent.Wake() }

// GetUnixMicroseconds implements catalog.Environment.
func (e *agentEnvironment) GetUnixMicroseconds() uint64 {
	return uint64(max(0, time.Now().UnixMicro()))
}

// listCatalogRuns returns the runs of the catalog's replica that have not finished stopping.
func (h *Host) listCatalogRuns() []*Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Clone(h.catalogRuns)
}

// convertIDs returns a copy of ids with another element type.
func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}
