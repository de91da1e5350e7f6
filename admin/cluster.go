package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/lorimer-scheduling/termraft"
)

// clusterCalls holds the library call of each action that concerns the cluster, not the groups that run on this host.
var clusterCalls = map[Action]func(ctx context.Context, host *termraft.Host, c *change) error{
	ActionInitCluster: func(ctx context.Context, host *termraft.Host, _ *change) error {
		return host.InitCluster(ctx)
	},
	ActionCreateGroup: createGroup,
	ActionDestroyGroup: func(ctx context.Context, host *termraft.Host, c *change) error {
		if c.force {
			return host.ForceDestroyGroup(ctx, c.group)
		}
		return host.DestroyGroup(ctx, c.group)
	},
	ActionDeclareHostLost: func(ctx context.Context, host *termraft.Host, c *change) error {
		return host.DeclareHostLost(ctx, c.host)
	},
	ActionDecommissionHost: func(ctx context.Context, host *termraft.Host, c *change) error {
		return host.DecommissionHost(ctx, c.host)
	},
	ActionRecommissionHost: func(ctx context.Context, host *termraft.Host, c *change) error {
		return host.RecommissionHost(ctx, c.host)
	},
	ActionConfirmRepair: func(ctx context.Context, host *termraft.Host, _ *change) error {
		return host.ConfirmRepair(ctx)
	},
	ActionVacateHost: func(ctx context.Context, host *termraft.Host, c *change) error {
		return host.VacateHost(ctx, c.host)
	},
	ActionRemovePeerAddress: func(_ context.Context, host *termraft.Host, c *change) error {
		return host.RemovePeerAddress(c.host)
	},
	ActionRebuildCatalog: func(ctx context.Context, host *termraft.Host, c *change) error {
		return host.RebuildCatalogWithOptions(ctx,
			termraft.CatalogRebuildOptions{LostHosts: c.lostHosts, FinalizeUpgrade: c.finalizesUpgrade})
	},
	ActionRebuildCatalogReplica: func(ctx context.Context, host *termraft.Host, _ *change) error {
		return host.RebuildReplica(ctx, termraft.CatalogGroupID)
	},
	ActionFinalizeUpgrade: func(ctx context.Context, host *termraft.Host, _ *change) error {
		return host.FinalizeUpgrade(ctx)
	},
}

func (h *handler) changeCluster(ctx context.Context, c *change) error {
	if err := h.checkHostKnown(ctx, c.host); err != nil {
		return classifyHostError(err)
	}
	return classifyClusterError(clusterCalls[c.action](ctx, h.host, c))
}

// classifyClusterError separates a refusal, which is final, from a call that has ended without a result.
func classifyClusterError(err error) error {
	switch {
	case err == nil, errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled),
		errors.Is(err, termraft.ErrTimeout), errors.Is(err, termraft.ErrClosed):
		return err
	case errors.Is(err, termraft.ErrGroupNotFound):
		return fmt.Errorf("%w: %w", errNotFound, err)
	}
	return fmt.Errorf("%w: %w", errRefused, err)
}

func (h *handler) serveCluster(writer http.ResponseWriter, request *http.Request) error {
	if err := parseParameters(request).err; err != nil {
		return err
	}
	cluster, err := h.host.DescribeCluster(request.Context())
	if err == nil {
		writeJSON(writer, http.StatusOK, cluster)
	}
	return err
}

func (h *handler) serveLocation(writer http.ResponseWriter, request *http.Request) error {
	p := parseParameters(request, "group")
	id := p.getRequiredGroup()
	if p.err != nil {
		return p.err
	}
	location, err := h.host.LocateGroup(request.Context(), id)
	if err == nil {
		writeJSON(writer, http.StatusOK, location)
	}
	return classifyClusterError(err)
}
