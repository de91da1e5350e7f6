package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var voterActions = []Action{ActionAddMember, ActionAddNonVoter, ActionRemoveMember, ActionReplaceMember}

// unpinTimeout bounds the work after a change, whose own timeout may have passed.
const unpinTimeout = 3 * time.Second

// changePinnedGroups is changeGroups, but first pins the managed groups that a change of voters names. The cluster would
// otherwise undo the change, or would fill a host that is about to be switched off. A failure leaves no group pinned.
func (h *handler) changePinnedGroups(ctx context.Context, c *change, result *ChangeResult) error {
	managed, err := h.listGroupsToPin(ctx, c)
	if err != nil {
		return err
	}
	if err = h.pinGroups(ctx, c, managed); err == nil && len(managed) > 0 && c.action == ActionReplaceMember {
		err = h.checkPinnedReplacement(ctx, c, managed)
	}
	if err == nil {
		err = h.changeGroups(ctx, c, result)
	}
	var failed []termraft.GroupID
	mayHaveChanged := len(result.Succeeded) > 0
	for _, failure := range result.Failures {
		mayHaveChanged = mayHaveChanged || failure.Pending
		if !failure.Pending {
			failed = append(failed, failure.Groups...)
		}
	}
	voterCounts := map[termraft.GroupID]int{}
	var unchanged []*target
	for _, location := range managed {
		voterCounts[location.ID] = location.VoterCount
		if err != nil || len(failed) > 0 && !mayHaveChanged || slices.Contains(failed, location.ID) {
			unchanged = append(unchanged, &target{id: location.ID})
		} else {
			result.Pinned = append(result.Pinned, location.ID)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unpinTimeout)
	defer cancel()
	changeTargets(unchanged, func(t *target) error {
		return h.host.SetGroupPlacement(ctx, t.id, termraft.Placement{VoterCount: voterCounts[t.id]})
	})
	return reportStillPinned(unchanged, result, err)
}

// changeAndDeferPin is changeGroup, and then defers the pin of a group whose voters may have changed, if c asks for that.
func (h *handler) changeAndDeferPin(ctx context.Context, c *change, t *target) error {
	if !c.defersPins {
		return h.changeGroup(ctx, c, t)
	}
	member, _ := diagnosis.FindMember(new(t.group.Status()), c.host)
	changesVoters := member.Voter != (c.action == ActionAddMember) || h.cancelsPromotion(c, t.id)
	err := h.changeGroup(ctx, c, t)
	if !changesVoters || err != nil && !isChangePending(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unpinTimeout)
	defer cancel()
	var pinErr error
	if t.isPinDeferred, pinErr = host.DeferPin(ctx, h.host, wire.GroupID(t.id)); err == nil && pinErr != nil {
		return fmt.Errorf("%w: the change is committed, but the cluster may undo it: %w", termraft.ErrOutcomeUnknown, pinErr)
	}
	return err
}

// replaceMember makes the check of checkReplacement on the group's own membership, if the catalog has not answered.
func (c *change) replaceMember(ctx context.Context, group *termraft.Group) error {
	if !c.defersPins {
		return group.ReplaceMember(ctx, c.host, c.replacement)
	}
	err := host.ReplaceWithoutVoterLoss(ctx, group, wire.HostID(c.host), wire.HostID(c.replacement))
	if errors.Is(err, host.ErrVoterLoss) {
		return fmt.Errorf("%w: hosts %d and %d are both voters, so %w; if that is intended, run `termraft members remove %[2]d`",
			errRefused, c.host, c.replacement, err)
	}
	return err
}

// reportStillPinned adds the groups whose placement could not be restored to result, or to changeErr if that is set.
func reportStillPinned(unchanged []*target, result *ChangeResult, changeErr error) error {
	for _, t := range unchanged {
		if t.err != nil {
			result.Pinned = append(result.Pinned, t.id)
		}
	}
	slices.Sort(result.Pinned)
	if changeErr != nil && len(result.Pinned) > 0 {
		return fmt.Errorf("%w; %d groups may stay pinned until `termraft groups manage`, such as group %d",
			changeErr, len(result.Pinned), result.Pinned[0])
	}
	return changeErr
}

// listGroupsToPin returns nothing without the catalog: it then sets c.defersPins, and the change proceeds.
func (h *handler) listGroupsToPin(ctx context.Context, c *change) ([]termraft.GroupLocation, error) {
	if !slices.Contains(voterActions, c.action) {
		return nil, nil
	}
	if status := h.host.GetCatalogStatus(); !status.HasManagedReplicas {
		c.defersPins = status.Err != nil // after a restart, only the catalog can tell
		return nil, nil
	}
	_, groupErr := h.findGroups(c.groups)
	if errors.Join(groupErr, h.checkHostKnown(ctx, c.host), h.checkHostKnown(ctx, c.replacement)) != nil {
		return nil, nil // the change reports it
	}
	cluster, err := h.host.DescribeCluster(ctx)
	c.defersPins = cluster.PartialReason != ""
	managed := slices.DeleteFunc(c.selectLocations(cluster.Groups), func(location termraft.GroupLocation) bool {
		return location.VoterCount == 0
	})
	needsPin := func(location termraft.GroupLocation) bool {
		return c.changesVoters(location) || h.cancelsPromotion(c, location.ID)
	}
	if !slices.ContainsFunc(managed, needsPin) {
		return nil, err
	}
	return managed, c.checkReplacement(managed)
}

func (c *change) changesVoters(location termraft.GroupLocation) bool {
	return slices.Contains(location.Voters, c.host) != (c.action == ActionAddMember)
}

// cancelsPromotion reports whether c removes a learner of group id, or makes it a non-voter. That ends the learner's move.
func (h *handler) cancelsPromotion(c *change, id termraft.GroupID) bool {
	group, isRunning := h.host.Group(id)
	if !isRunning || c.action != ActionRemoveMember && c.action != ActionAddNonVoter {
		return false
	}
	status := group.Status()
	member, isMember := diagnosis.FindMember(&status, c.host)
	return isMember && !member.Voter && !member.NonVoter && !status.Removed
}

// checkReplacement refuses a replacement that the cluster has already made a member of one of locations.
func (c *change) checkReplacement(locations []termraft.GroupLocation) error {
	for _, location := range locations {
		members := slices.Concat(location.Voters, location.Others)
		if slices.Contains(location.Voters, c.host) && slices.Contains(members, c.replacement) {
			return fmt.Errorf("%w: the cluster has placed group %d on both hosts, so it would lose a voter; "+
				"run `termraft decommission %d` instead", errRefused, location.ID, c.host)
		}
	}
	return nil
}

// checkPinnedReplacement repeats checkReplacement for pinned, which moves may have changed until they were pinned.
func (h *handler) checkPinnedReplacement(ctx context.Context, c *change, pinned []termraft.GroupLocation) error {
	cluster, err := h.host.DescribeCluster(ctx)
	if err != nil {
		return err
	}
	if cluster.PartialReason != "" {
		return fmt.Errorf("the members of the pinned groups are unknown: %s", cluster.PartialReason)
	}
	isPinned := map[termraft.GroupID]bool{}
	for _, location := range pinned {
		isPinned[location.ID] = true
	}
	return c.checkReplacement(slices.DeleteFunc(cluster.Groups, func(location termraft.GroupLocation) bool {
		return !isPinned[location.ID]
	}))
}

// pinGroups pins locations. If c changes the voters of any, it lets their moves finish, except those that c ends.
func (h *handler) pinGroups(ctx context.Context, c *change, locations []termraft.GroupLocation) error {
	if len(locations) == 0 {
		return nil
	}
	targets := listTargets(locations)
	changeTargets(targets, func(t *target) error { return h.host.PinGroup(ctx, t.id) })
	isPinned := map[termraft.GroupID]bool{}
	for _, t := range targets {
		if t.err != nil {
			return t.err
		}
		isPinned[t.id] = true
	}
	if !slices.ContainsFunc(locations, c.changesVoters) {
		return nil // during a wait for any move, the learner c.host could replace a voter
	}
	const placementInterval = time.Second // each call transfers every record of the catalog
	return waitUntil(ctx, placementInterval, func() bool {
		status, err := h.host.DescribePlacement(ctx)
		return err == nil && !slices.ContainsFunc(status.ActiveMoves, func(move termraft.Move) bool {
			return isPinned[move.Group] && (move.Add != c.host || !h.cancelsPromotion(c, move.Group))
		})
	})
}
