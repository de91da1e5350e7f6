package termraft

import (
	"cmp"
	"context"
	"errors"
	"maps"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrHostNotFound says that the catalog has no host with that id.
var ErrHostNotFound = errors.New("the catalog has no such host")

// DescribeHost asks the catalog for the record of one host, and returns within two election timeouts. If the catalog
// does not answer, it returns the record that this host last received, if any.
func (h *Host) DescribeHost(ctx context.Context, id HostID) (ClusterHost, error) {
	ctx, cancel := h.limitContext(ctx)
	defer cancel()
	_, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.FetchHosts(wire.HostID(id)) })
	var record catalogstate.HostRecord
	var isKnown bool
	if err == nil || errors.Is(err, ErrTimeout) {
		h.agent.Use(func(agent *catalog.Agent) { record, isKnown = agent.FindHostRecord(wire.HostID(id)) })
	}
	if !isKnown {
		return ClusterHost{}, wrapError(cmp.Or(err, ErrHostNotFound), "describe host %d", id)
	}
	return h.describeHostRecord(record), nil
}

// describeHostRecord omits the addresses with which a copy of a cluster would send its clients to the original.
func (h *Host) describeHostRecord(record catalogstate.HostRecord) ClusterHost {
	if h.registry.MayLeadToOriginal(record.ID, record.Address) {
		record.Address = ""
		record.Metadata = nil
	}
	return ClusterHost{
		ID: HostID(record.ID), State: HostState(record.State), Address: record.Address, Zone: record.Zone,
		Metadata: maps.Clone(record.Metadata), MaxProtocolVersion: record.MaxProtocolVersion,
	}
}
