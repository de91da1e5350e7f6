package termraft

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/host"
)

// callAgent runs the call that begin starts, until it ends, ctx is done or the host closes.
func (h *Host) callAgent(ctx context.Context, begin host.AgentCall) ([]*catalogstate.GroupRecord, error) {
	return h.core.CallAgent(ctx, begin)
}

// limitContext returns a context that ends with ErrTimeout early enough for a return within two election timeouts.
func (h *Host) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, agentCallTimeout.ToDuration(h.config.ElectionTimeout), ErrTimeout)
}

// listCatalogRuns returns the runs of the catalog's replica that have not finished stopping.
func (h *Host) listCatalogRuns() []*Group { return listGroups(h.core.ListCatalogRuns()) }

// convertIDs returns a copy of ids with another element type.
func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}
