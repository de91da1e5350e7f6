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

// readPlacements returns the managed groups that c names, and sets losesPlacement and isPinned of targets, unless the catalog
// is unavailable. It refuses the whole of a replacement that would fail in a managed group, so that no group is pinned for it.
func (h *handler) readPlacements(
	ctx context.Context, c *change, targets []*target, result *ChangeResult,
) (managed []termraft.GroupLocation, err error) {
	status := h.host.GetCatalogStatus()
	needsCatalog := c.isAllGroups || c.action == ActionReplaceMember || slices.ContainsFunc(targets, (*target).isRemoved)
	var cluster termraft.ClusterStatus
	switch {
	case status.HasManagedReplicas || needsCatalog && status.Err == nil:
		cluster, err = h.host.DescribeCluster(ctx)
	case needsCatalog:
		cluster.PartialReason = formatError(status.Err)
	default:
		return nil, nil
	}
	if err != nil || cluster.PartialReason != "" {
		if c.isAllGroups {
			result.PinError = cluster.PartialReason
		}
		return nil, err
	}
	isManaged := map[termraft.GroupID]bool{}
	for _, location := range c.selectLocations(cluster.Groups) {
		if location.VoterCount == 0 {
			continue
		}
		if slices.Contains(location.Voters, c.host) && hasLocatedMember(location, c.replacement) {
			return nil, fmt.Errorf("%w: the cluster has placed group %d on both hosts, so it would lose a voter; "+
				"run `termraft decommission %d` instead", errRefused, location.ID, c.host)
		}
		isManaged[location.ID], managed = true, append(managed, location)
	}
	for _, t := range targets {
		member, isMember := diagnosis.FindMember(new(t.group.Status()), c.host)
		keepsPlacement := c.action == ActionAddNonVoter && (!isMember || member.NonVoter)
		t.losesPlacement, t.isPinned = isManaged[t.id] && !keepsPlacement, !isManaged[t.id]
	}
	return managed, nil
}

func hasLocatedMember(location termraft.GroupLocation, id termraft.HostID) bool {
	return slices.Contains(location.Voters, id) || slices.Contains(location.Others, id)
}

func (t *target) isRemoved() bool { return t.group.Status().Removed }

// replaceMember lets the replacement be a voter already only if the group is pinned, since the cluster may otherwise have
// made it one. With "groups=all", the pin may be that of a request to another host, and so proves nothing.
func (c *change) replaceMember(ctx context.Context, t *target) error {
	if t.isPinned && !c.isAllGroups {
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
