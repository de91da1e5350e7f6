package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

const (
	// maxConcurrentChanges bounds the groups whose change is in progress.
	maxConcurrentChanges = 256
	completionInterval   = 50 * time.Millisecond
)

var errNotRemoved = errors.New("may still be a member; remove it first, or set force")

var errUnknownHost = errors.New("is unknown")

var errIncomplete = errors.New("the change is committed and has not completed; " +
	"a new member must be running, and every member needs its address")

// target is a group that a change applies to. group is nil if it is stored and not running.
type target struct {
	id    termraft.GroupID
	group *termraft.Group
	err   error
	// isUnchanged says that "groups=all" finds nothing to do in the group. A change of members still pins it.
	isUnchanged bool
	// These say that the change pins a managed group, or that the group was pinned before. Neither is set without the catalog.
	losesPlacement, isPinned bool
}

func (h *handler) changeGroups(ctx context.Context, c *change, result *ChangeResult) error {
	targets, err := h.selectTargets(c)
	if err != nil {
		return err
	}
	h.confirmSelection(ctx, c, targets)
	if err := errors.Join(h.checkHostKnown(ctx, c.host), h.checkHostKnown(ctx, c.replacement)); err != nil {
		targets = slices.DeleteFunc(targets, func(t *target) bool { return t.isUnchanged && t.err == nil })
		if len(targets) == 0 || !errors.Is(err, errUnknownHost) {
			return classifyHostError(err)
		}
		for _, t := range targets {
			t.err = err
		}
		result.addTargets(targets)
		return nil
	}
	reducedTargets := c.listTargetsLeftWithOneVoter(targets)
	earlierRemovals := c.listEarlierRemovals(targets, h.host.ID())
	var managed []termraft.GroupLocation
	if c.changesMembers() {
		if managed, err = h.readPlacements(ctx, c, targets, result); err != nil {
			return err
		}
	}
	changeTargets(targets, func(t *target) error {
		// A leader that no transfer has chosen would lose its group to the balancer.
		needsPin := c.action == ActionTransfer && t.group.Status().Leader == c.host
		if t.err != nil || t.isUnchanged && !c.changesMembers() && !needsPin {
			return t.err
		}
		return h.changeGroup(ctx, c, t)
	})
	h.confirmRemovals(ctx, earlierRemovals)
	targets = append(targets, h.pinRemainingGroups(ctx, c, managed, targets, result)...)
	// "groups=all" selects every stopped replica for a deletion, since only the attempt shows whether it is removed.
	targets = slices.DeleteFunc(targets, func(t *target) bool {
		return c.isAllGroups && t.group == nil && errors.Is(t.err, errNotRemoved)
	})
	if c.shouldWait {
		incomplete := slices.Clone(targets)
		_ = waitUntil(ctx, completionInterval, func() bool { // a timeout leaves targets in incomplete
			incomplete = slices.DeleteFunc(incomplete, func(t *target) bool {
				return t.err != nil || t.isUnchanged || c.isComplete(new(t.group.Status()), h.host.ID())
			})
			return len(incomplete) == 0
		})
		for _, t := range incomplete {
			t.err = errIncomplete
		}
	}
	result.addTargets(targets)
	slices.Sort(result.Pinned)
	for _, t := range reducedTargets {
		if t.err == nil {
			result.SingleVoter = append(result.SingleVoter, t.id)
		}
	}
	return nil
}

// listTargetsLeftWithOneVoter returns the targets from which c would take one of two voters.
func (c *change) listTargetsLeftWithOneVoter(targets []*target) []*target {
	if c.action != ActionRemoveMember && c.action != ActionAddNonVoter && c.action != ActionReplaceMember {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(targets), func(t *target) bool {
		var voters []termraft.HostID
		for _, member := range t.group.Status().Members {
			if member.Voter {
				voters = append(voters, member.HostID)
			}
		}
		gainsVoter := c.replacement != 0 && !slices.Contains(voters, c.replacement)
		return len(voters) != 2 || !slices.Contains(voters, c.host) || gainsVoter
	})
}

// changeTargets calls changeTarget concurrently, and stores each result in its target.
func changeTargets(targets []*target, changeTarget func(*target) error) {
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentChanges)
	for _, t := range targets {
		tasks.Go(func() error {
			t.err = changeTarget(t)
			return nil
		})
	}
	_ = tasks.Wait() // each target holds its own error
}

// checkHostKnown refuses an id other than zero that is not in the address book, in a group or in the catalog. The
// library's changes are idempotent, so they succeed for a mistyped id. A removed member stays in the catalog, so a
// finished change can be repeated. The catalog is asked last, so that a change of members works without it.
func (h *handler) checkHostKnown(ctx context.Context, id termraft.HostID) error {
	hasMember := func(group *termraft.Group) bool {
		_, isMember := diagnosis.FindMember(new(group.Status()), id)
		return isMember
	}
	if id == 0 || id == h.host.ID() || h.host.Info().Peers[id] != "" || slices.ContainsFunc(h.host.Groups(), hasMember) {
		return nil
	}
	cluster, err := h.host.DescribeCluster(ctx)
	if err != nil || slices.ContainsFunc(cluster.Hosts, func(host termraft.ClusterHost) bool { return host.ID == id }) {
		return err
	}
	if cluster.PartialReason != "" {
		return fmt.Errorf("only the catalog can tell whether host %d exists: %s", id, cluster.PartialReason)
	}
	return fmt.Errorf("host %d %w: host %d finds it in no group, nor in its address book or the catalog",
		id, errUnknownHost, h.host.ID())
}

// classifyHostError separates an unknown host from a checkHostKnown that has ended without a result.
func classifyHostError(err error) error {
	if errors.Is(err, errUnknownHost) {
		return fmt.Errorf("%w: %w", errNotFound, err)
	}
	return err
}

// isChangePending reports whether a change that has failed with err may still take effect.
func isChangePending(err error) bool {
	return errors.Is(err, errIncomplete) || errors.Is(err, termraft.ErrOutcomeUnknown) || errors.Is(err, termraft.ErrApplyTimeout)
}

// addTargets merges the failures whose messages differ only in the group id.
func (r *ChangeResult) addTargets(targets []*target) {
	indexByMessage := map[string]int{}
	for _, t := range targets {
		if t.losesPlacement && (t.err == nil || isChangePending(t.err)) {
			r.Pinned = append(r.Pinned, t.id)
		}
		if t.err == nil && t.isUnchanged {
			r.Unchanged = append(r.Unchanged, t.id)
			continue
		}
		if t.err == nil {
			r.Succeeded = append(r.Succeeded, t.id)
			continue
		}
		message := strings.ReplaceAll(formatError(t.err), fmt.Sprint("group ", t.id), "the group")
		index, isKnown := indexByMessage[message]
		if !isKnown {
			index, indexByMessage[message] = len(r.Failures), len(r.Failures)
			r.Failures = append(r.Failures, Failure{Error: message, Pending: isChangePending(t.err)})
		}
		r.Failures[index].Groups = append(r.Failures[index].Groups, t.id)
	}
}

func (h *handler) findGroups(ids []termraft.GroupID) (targets []*target, err error) {
	for _, id := range ids {
		group, isRunning := h.host.Group(id)
		if !isRunning {
			return nil, fmt.Errorf("%w: group %d is not running on host %d", errNotFound, id, h.host.ID())
		}
		targets = append(targets, &target{id: id, group: group})
	}
	return targets, nil
}

func (h *handler) selectTargets(c *change) (targets []*target, err error) {
	switch {
	case c.isAllGroups:
		for _, group := range h.host.Groups() {
			status := group.Status()
			isApplicable := c.isApplicable(&status, h.host.ID())
			if isApplicable || !status.Removed && (c.changesMembers() || c.action == ActionTransfer) {
				targets = append(targets, &target{id: group.ID(), group: group, isUnchanged: !isApplicable})
			}
		}
		if c.action == ActionDeleteGroup {
			targets = append(targets, h.listStoppedTargets()...)
		}
		return targets, nil
	case c.action != ActionDeleteGroup:
		return h.findGroups(c.groups)
	}
	stored := h.host.StoredGroups()
	for _, id := range c.groups {
		if _, isStored := slices.BinarySearch(stored, id); !isStored {
			return nil, fmt.Errorf("%w: group %d has no data on host %d", errNotFound, id, h.host.ID())
		}
		group, _ := h.host.Group(id)
		targets = append(targets, &target{id: id, group: group})
	}
	return targets, nil
}

func (h *handler) listStoppedTargets() (targets []*target) {
	for _, id := range h.host.StoredGroups() {
		if _, isRunning := h.host.Group(id); !isRunning {
			targets = append(targets, &target{id: id})
		}
	}
	return targets
}

// isApplicable reports whether "groups=all" includes the group.
func (c *change) isApplicable(status *termraft.Status, self termraft.HostID) bool {
	if c.action == ActionDeleteGroup || status.Removed {
		return c.action == ActionDeleteGroup && status.Removed && !errors.Is(status.Err, termraft.ErrClosed)
	}
	member, isMember := diagnosis.FindMember(status, c.host)
	// A replica without entries does not know its members, so it must try the change rather than omit the group.
	mayBeMember := isMember || len(status.Members) == 0
	switch c.action {
	case ActionTransfer:
		return member.Voter && status.Leader != c.host
	case ActionStepDown:
		return status.Leader == self
	case ActionRebuildReplica:
		return errors.Is(status.Err, termraft.ErrDiverged)
	case ActionAddMember, ActionAddNonVoter:
		return !c.isComplete(status, self)
	case ActionRemoveMember, ActionReplaceMember:
		// An earlier request may have left a change that no longer lists c.host and is not yet committed.
		_, hasReplacement := diagnosis.FindMember(status, c.replacement)
		return mayBeMember || status.ChangingMembers && (hasReplacement || c.action == ActionRemoveMember)
	}
	return true
}

// isComplete reports whether a committed change of members has finished, including the promotion of a new member.
func (c *change) isComplete(status *termraft.Status, self termraft.HostID) bool {
	if status.Removed {
		return c.action != ActionAddMember && c.action != ActionAddNonVoter && c.host == self
	}
	member, isMember := diagnosis.FindMember(status, c.host)
	switch c.action {
	case ActionAddMember:
		return member.Voter && !status.ChangingMembers
	case ActionAddNonVoter:
		return member.NonVoter && !status.ChangingMembers
	}
	replacement, _ := diagnosis.FindMember(status, c.replacement)
	isReplaced := replacement.Voter || replacement.NonVoter
	return !isMember && (c.action == ActionRemoveMember || isReplaced) && !status.ChangingMembers
}

func (h *handler) deleteGroup(ctx context.Context, c *change, t *target) error {
	switch {
	case c.force:
		return h.host.DeleteGroup(ctx, t.id)
	case t.group == nil:
		if isDeleted, err := h.host.DeleteStoppedIfRemoved(ctx, t.id); isDeleted || err != nil {
			return err
		}
	case t.group.Status().Removed:
		return t.group.DeleteIfRemoved(ctx)
	}
	return fmt.Errorf("host %d %w", h.host.ID(), errNotRemoved)
}

func (h *handler) changeGroup(ctx context.Context, c *change, t *target) (err error) {
	switch c.action {
	case ActionTransfer:
		return t.group.TransferLeadership(ctx, c.host)
	case ActionRebuildReplica:
		return h.host.RebuildReplica(ctx, t.id)
	case ActionStepDown:
		if leader := t.group.Status().Leader; leader != h.host.ID() {
			return fmt.Errorf("host %d does not lead the group; it knows host %d as the leader", h.host.ID(), leader)
		}
		return t.group.StepDown(ctx)
	case ActionAddMember:
		return t.group.AddMember(ctx, c.host)
	case ActionAddNonVoter:
		return t.group.AddNonVoter(ctx, c.host)
	case ActionRemoveMember:
		err = t.group.RemoveMember(ctx, c.host)
	case ActionReplaceMember:
		err = c.replaceMember(ctx, t)
	case ActionSnapshot:
		_, err = t.group.Snapshot(ctx)
		return err
	default:
		return h.deleteGroup(ctx, c, t)
	}
	// A host that removes itself can learn of its removal before it has applied the change. And "groups=all" can select a
	// replica that has yet to learn that a request to another host has replaced it.
	isRemoved := errors.Is(err, termraft.ErrRemoved) || t.group.Status().Removed
	if isRemoved && c.host == h.host.ID() && (c.action == ActionRemoveMember || c.isAllGroups) {
		return nil
	}
	return err
}
