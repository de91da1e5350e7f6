package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

func (c *change) changesMembers() bool {
	return slices.Contains([]Action{ActionAddMember, ActionAddNonVoter, ActionRemoveMember, ActionReplaceMember}, c.action)
}

// confirmSelection checks again, after a read barrier, each of targets to which c seems not to apply. The local replica
// may be cut off, and lack a later membership.
func (h *handler) confirmSelection(ctx context.Context, c *change, targets []*target) {
	changeTargets(targets, func(t *target) error {
		if !t.isUnchanged {
			return nil
		}
		err := t.group.ReadBarrier(ctx)
		t.isUnchanged = !c.isApplicable(new(t.group.Status()), h.host.ID())
		return err
	})
}

// readPlacements sets isManaged and isPinned of targets, unless the catalog is unavailable. It refuses the whole of a
// replacement that would fail in a managed group, so that no group is pinned for it.
func (h *handler) readPlacements(ctx context.Context, c *change, targets []*target) error {
	status := h.host.GetCatalogStatus()
	if !status.HasManagedReplicas && (c.action != ActionReplaceMember || status.Err != nil) {
		return nil
	}
	cluster, err := h.host.DescribeCluster(ctx)
	if err != nil || cluster.PartialReason != "" {
		return err
	}
	isManaged := map[termraft.GroupID]bool{}
	for _, location := range c.selectLocations(cluster.Groups) {
		isManaged[location.ID] = location.VoterCount > 0
		members := slices.Concat(location.Voters, location.Others)
		if isManaged[location.ID] && slices.Contains(location.Voters, c.host) && slices.Contains(members, c.replacement) {
			return fmt.Errorf("%w: the cluster has placed group %d on both hosts, so it would lose a voter; "+
				"run `termraft decommission %d` instead", errRefused, location.ID, c.host)
		}
	}
	for _, t := range targets {
		t.isManaged, t.isPinned = isManaged[t.id], !isManaged[t.id]
	}
	return nil
}

// replaceMember lets the replacement be a voter already only if the group is pinned, since the cluster may otherwise have
// made it one.
func (c *change) replaceMember(ctx context.Context, t *target) error {
	if t.isPinned && !t.isUnchanged {
		return t.group.ReplaceMember(ctx, c.host, c.replacement)
	}
	hasMember := func() bool {
		status := t.group.Status()
		_, hasOld := diagnosis.FindMember(&status, c.host)
		_, hasReplacement := diagnosis.FindMember(&status, c.replacement)
		return hasOld || hasReplacement
	}
	if !c.isAllGroups && !hasMember() {
		if err := t.group.ReadBarrier(ctx); err != nil {
			return err
		}
		if !hasMember() {
			return fmt.Errorf("%w: neither host %d nor host %d is a member", termraft.ErrInvalidChange, c.host, c.replacement)
		}
	}
	return t.group.MoveMember(ctx, c.host, c.replacement)
}
