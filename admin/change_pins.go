package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// placementInterval is long, because each poll transfers every record of the catalog.
const placementInterval = time.Second

// pinRemainingGroups pins those of managed that c has not pinned through their logs, because this host is no member. The
// cluster could otherwise move them to c.host. It pins none if c has failed in all targets, and returns its own failures.
func (h *handler) pinRemainingGroups(
	ctx context.Context, c *change, managed []termraft.GroupLocation, targets []*target, result *ChangeResult,
) (failed []*target) {
	mayHaveChanged := func(t *target) bool { return t.err == nil || isChangePending(t.err) }
	hasVoter := func(location termraft.GroupLocation) bool { return slices.Contains(location.Voters, c.host) }
	if len(managed) == 0 || len(targets) > 0 && !slices.ContainsFunc(targets, mayHaveChanged) ||
		c.action == ActionAddNonVoter && !slices.ContainsFunc(managed, hasVoter) {
		return nil
	}
	isCovered := map[termraft.GroupID]bool{}
	for _, t := range targets {
		isCovered[t.id] = t.err != nil || !t.isRemoved()       // a move may have removed this host before c
		t.losesPlacement = t.losesPlacement && isCovered[t.id] // so that result.Pinned lists it once
	}
	remaining := slices.DeleteFunc(listTargets(managed), func(t *target) bool { return isCovered[t.id] })
	changeTargets(remaining, func(t *target) error { return h.host.PinGroup(ctx, t.id) })
	pinned := map[termraft.GroupID]*target{}
	for _, t := range remaining {
		if t.err == nil {
			pinned[t.id], result.Pinned = t, append(result.Pinned, t.id)
		}
	}
	if len(pinned) > 0 {
		h.waitForMovesToBegin(ctx, c.host, pinned)
	}
	return slices.DeleteFunc(remaining, func(t *target) bool { return t.err == nil })
}

// waitForMovesToBegin waits until no recorded move of pinned, which a pin does not withdraw, has yet to add destination. It
// waits for no promotion, since a removal of destination would then cost a voter. After a timeout, it sets their errors.
func (h *handler) waitForMovesToBegin(ctx context.Context, destination termraft.HostID, pinned map[termraft.GroupID]*target) {
	err := waitUntil(ctx, placementInterval, func() bool {
		status, err := h.host.DescribePlacement(ctx)
		if err != nil {
			return false
		}
		waiting := map[termraft.GroupID]*target{}
		for _, move := range status.ActiveMoves {
			if t := pinned[move.Group]; t != nil && move.Add == destination {
				if location, err := h.host.LocateGroup(ctx, t.id); err != nil || !hasLocatedMember(location, destination) {
					waiting[t.id] = t
				}
			}
		}
		pinned = waiting
		return len(pinned) == 0
	})
	for _, t := range pinned {
		t.err = fmt.Errorf("the cluster may still add host %d to group %d: %w", destination, t.id, err)
	}
}
