package termraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrGroupRunning says that [Host.StartGroup] was called for a group that runs here, or has not finished stopping.
var ErrGroupRunning = host.ErrGroupRunning

// StartGroup starts this host's replica of a group, from its stored data if there is any. It does not wait for a
// leader. A program makes the same call on every start, also on an empty or restored disk.
//
// If [Config].OnUnknownGroup has started the group with another state machine, StartGroup stops that replica first, and
// waits for its state machine. Copies of a state machine that is no pointer count as the same one.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("termraft: %w", err)
	}
	replica, err := h.core.StartReplica(newGroup(h, &config).replica)
	if err != nil {
		return nil, fmt.Errorf("termraft: GroupConfig.ID is %d, but %w", config.ID, err)
	}
	return getGroup(replica), nil
}

// newUnknownReplica returns the replica that Config.OnUnknownGroup configures for group id, or nil.
func (h *Host) newUnknownReplica(id wire.GroupID) (*host.Replica, error) {
	config, shouldStart := h.config.OnUnknownGroup(GroupID(id))
	if !shouldStart {
		return nil, nil
	}
	config.ID = cmp.Or(config.ID, GroupID(id))
	if config.ID != GroupID(id) {
		return nil, fmt.Errorf("GroupConfig.ID is %d, but the call was for group %d", config.ID, id)
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	return newGroup(h, &config).replica, nil
}

// Group returns the running replica of a group.
func (h *Host) Group(id GroupID) (*Group, bool) {
	replica := h.core.GetReplica(wire.GroupID(id))
	if replica == nil {
		return nil, false
	}
	return getGroup(replica), true
}

// Groups returns the running replicas in ascending order of id.
func (h *Host) Groups() []*Group {
	return listGroups(h.core.ListReplicas())
}

// StoredGroups returns, in ascending order, the groups that have data on this host, whether they are running or not.
func (h *Host) StoredGroups() []GroupID {
	return convertIDs[GroupID](h.core.ListStoredGroups())
}

// StartingGroups returns, in ascending order, the stored groups that [Config].OnUnknownGroup has yet to start.
func (h *Host) StartingGroups() []GroupID {
	return convertIDs[GroupID](h.core.ListStartingGroups())
}

// DeleteGroup stops this host's replica of a group and deletes its data. Remove the host from the group first, or the
// group counts it as a lost disk. [Host.DestroyGroup] deletes a group on all hosts.
// If the group is started again, its status is Removed once a member confirms that, and until then it is not ready.
//
// The call returns after [GroupConfig].OnDeleted has, so the caller must hold no lock which that takes.
//
// If ctx ends after the deletion has begun, the error wraps [ErrOutcomeUnknown]. After any other error the data is kept.
func (h *Host) DeleteGroup(ctx context.Context, id GroupID) error {
	if err := cmp.Or(ctx.Err(), checkGroupID(id)); err != nil {
		return wrapError(err, "delete group %d", id)
	}
	if group, isRunning := h.Group(id); isRunning {
		if err := group.replica.StopAndWait(ctx); err != nil {
			return fmt.Errorf("termraft: stop group %d: %w", id, err)
		}
	}
	isOutcomeUnknown, err := h.core.DeleteGroup(ctx, wire.GroupID(id))
	return wrapDeletionError(id, isOutcomeUnknown, err)
}

// DeleteStoppedIfRemoved is [Host.DeleteGroup] for a replica that is not running and has learned that it was removed, such
// as one that [Config].OnUnknownGroup has not started after a restart. For any other it returns false, and changes nothing.
func (h *Host) DeleteStoppedIfRemoved(ctx context.Context, id GroupID) (isDeleted bool, err error) {
	if err := cmp.Or(ctx.Err(), checkGroupID(id)); err != nil {
		return false, wrapDeletionError(id, false, err)
	}
	isOutcomeUnknown, err := h.core.DeleteStoppedIfRemoved(ctx, wire.GroupID(id))
	if errors.Is(err, loop.ErrNotRemoved) {
		return false, nil
	}
	return err == nil, wrapDeletionError(id, isOutcomeUnknown, err)
}

// DeleteIfRemoved is [Host.DeleteGroup] for a replica whose [Status].Removed is set. It fails, and changes nothing, if
// this replica has stopped or has been added again, so it never deletes a later group with the same id. It also fails for
// a destroyed group, whose replicas the hosts delete by themselves.
func (g *Group) DeleteIfRemoved(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return wrapDeletionError(g.ID(), false, err)
	}
	isOutcomeUnknown, err := g.replica.DeleteIfRemoved(ctx)
	return wrapDeletionError(g.ID(), isOutcomeUnknown, err)
}

func wrapDeletionError(id GroupID, isOutcomeUnknown bool, err error) error {
	if isOutcomeUnknown {
		err = joinOutcomeAndCause(request.Unknown, err)
	}
	return wrapError(err, "delete group %d", id)
}

// RebuildReplica replaces the state of this host's running replica of a group with a snapshot from the leader, and
// returns after the Restore. It is the remedy for [ErrDiverged], and for a state machine that has failed on this host
// alone. The replica serves nothing meanwhile, and hands over its leadership, but keeps its log and its vote.
//
// Only ctx bounds the call. If that ends before the snapshot has arrived, the replica stays as it was. id may be
// [CatalogGroupID].
func (h *Host) RebuildReplica(ctx context.Context, id GroupID) error {
	if runs := h.core.ListCatalogRuns(); id == CatalogGroupID && len(runs) > 0 {
		return wrapError(runs[len(runs)-1].Rebuild(ctx), "rebuild group %d", id)
	}
	group, isRunning := h.Group(id)
	if !isRunning {
		return fmt.Errorf("termraft: rebuild group %d: it is not running on host %d: %w", id, h.ID(), ErrClosed)
	}
	return wrapError(group.replica.Rebuild(ctx), "rebuild group %d", id)
}
