package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/divergence"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// WaitReady implements termraft.Host.WaitReady.
func (h *Host) WaitReady(ctx context.Context) error {
	var synchronization sync.WaitGroup
	synchronization.Go(func() { h.synchronizeRegistration(ctx) })
	defer synchronization.Wait()
	var reason error
	barriers := make(readinessBarriers)
	contactDeadline := time.Now().Add(leaderContactTimeout.ToDuration(h.config.ElectionTimeout))
	err := h.WaitUntil(ctx, statusPollInterval.ToDuration(h.config.ElectionTimeout), func() bool {
		if reason = h.checkGroupsReady(ctx, barriers, contactDeadline); reason == nil {
			synchronization.Wait()
		}
		if reason = cmp.Or(h.checkGroupsRunning(), reason); reason == nil {
			reason = h.checkGroupsReady(ctx, barriers, contactDeadline) // groups may have started meanwhile
		}
		return reason == nil
	})
	if err == nil && h.isClosed.Load() {
		return request.ErrClosed
	}
	if err != nil {
		return fmt.Errorf("termraft: %w: %w", reason, err)
	}
	return nil
}

// synchronizeRegistration gives up after one election timeout, because a restart does not need the catalog.
func (h *Host) synchronizeRegistration(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, h.config.ElectionTimeout)
	defer cancel()
	_, _ = h.CallAgent(ctx, (*catalog.Agent).SynchronizeRegistration)
}

// checkGroupsRunning returns an error if a group that lists this host has not been started.
func (h *Host) checkGroupsRunning() (err error) {
	var missing, rejoining []wire.GroupID
	h.Agent.Use(func(agent *catalog.Agent) {
		missing, err = agent.ListMissingGroups()
		rejoining = agent.ListRejoiningGroups()
		if err == nil && agent.IsAwaitedByCatalog() {
			err = errors.New("the catalog (group 0) is not ready, because it is still adding voters")
		}
	})
	missing = slices.DeleteFunc(missing, func(id wire.GroupID) bool { return h.isStartedOrStopped(id) })
	for _, id := range rejoining {
		if replica := h.GetReplica(id); replica != nil && !replica.IsMember() || !h.isStartedOrStopped(id) {
			return fmt.Errorf("group %d is not ready, because it has added host %d again, whose replica is still removed",
				id, h.config.HostID)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%d groups are not ready, because they list host %d and do not run on it, such as group %d",
			len(missing), h.config.HostID, missing[0])
	}
	return err
}

// checkGroupsReady returns an error if a running group is not ready. From contactDeadline on, it leaves out the groups
// that do not list this host.
func (h *Host) checkGroupsReady(ctx context.Context, barriers readinessBarriers, contactDeadline time.Time) error {
	window := &callWindow{slotTimeout: barrierSlotTimeout.ToDuration(h.config.ElectionTimeout)}
	unready := barriers.filterUnready(ctx, h.listCheckedGroups(), window)
	if len(unready) > 0 && !time.Now().Before(contactDeadline) {
		h.Agent.Use(func(agent *catalog.Agent) {
			unready = slices.DeleteFunc(unready, func(replica *Replica) bool { return agent.IsWaitingToJoin(replica.Handle.ID) })
		})
	}
	if len(unready) == 0 {
		return nil
	}
	err := fmt.Errorf("%d groups are not ready, such as group %d", len(unready), unready[0].Handle.ID)
	if cause := unready[0].Handle.GetView().Err; cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	if !unready[0].isStateConfirmed() {
		return fmt.Errorf("%w, whose state hash no majority of the voters has confirmed", err)
	}
	return err
}

// listCheckedGroups returns the running groups, and the replica of the catalog if that has a leader.
func (h *Host) listCheckedGroups() []*Replica {
	isLeaderless := func(replica *Replica) bool { return replica.Handle.GetView().Leader == 0 }
	return append(h.ListReplicas(), slices.DeleteFunc(h.ListCatalogRuns(), isLeaderless)...)
}

// hasFinalRole reports whether the replica awaits no promotion in view.
func (r *Replica) hasFinalRole(view *task.View) bool {
	return view.IsVoter || slices.Contains(view.Membership.NonVoters, r.host.config.HostID)
}

// isStateConfirmed reports whether the replica's hash needs no further verdict.
func (r *Replica) isStateConfirmed() bool {
	return !r.Handle.HasHash || divergence.Confirmation(r.Handle.HashConfirmation.Load()) == divergence.ConfirmationComplete
}

// readinessBarriers holds the latest read barrier of each replica. One that has succeeded is not repeated.
type readinessBarriers map[*Replica]pendingCall

// filterUnready returns the groups that are not caught-up voters or non-voters, those without a barrier first. It waits
// for the barriers only if every group has one, so that a slow barrier does not delay the start of the others.
func (barriers readinessBarriers) filterUnready(ctx context.Context, replicas []*Replica, window *callWindow) (unready []*Replica) {
	var started []pendingCall
	for _, replica := range replicas {
		barrier, isStarted := barriers[replica]
		switch view := replica.Handle.GetView(); {
		case view.Stopped || view.Removed || view.IsSpareCopy:
		case isStarted:
			started = append(started, barrier)
		case replica.hasFinalRole(view) && !view.Membership.IsJoint() && view.Leader != 0 && view.Err == nil:
			barriers[replica] = window.beginCall(ctx, func() pendingCall { return replica.beginCall(request.KindRead, 0) })
			started = append(started, barriers[replica])
		default:
			unready = append(unready, replica)
		}
	}
	shouldWait := len(unready) == 0
	for _, barrier := range started {
		replica := barrier.replica
		if !shouldWait && !barrier.request.IsDone() {
			unready = append(unready, replica)
		} else if barrier.waitForResult(ctx).Err != nil || !replica.hasFinalRole(replica.Handle.GetView()) {
			delete(barriers, replica)
			unready = append(unready, replica)
		} else if !replica.isStateConfirmed() {
			unready = append(unready, replica)
		}
	}
	return unready
}

// CheckSafeToStop implements termraft.Host.CheckSafeToStop.
func (h *Host) CheckSafeToStop(ctx context.Context) error {
	if ids := h.listUnstartedGroups(true); len(ids) > 0 && !h.isClosed.Load() {
		return fmt.Errorf("termraft: %d groups cannot be checked, because host %d stores them and they do not run, such as group %d",
			len(ids), h.config.HostID, ids[0])
	}
	var checks []pendingCall
	for _, replica := range h.listCheckedGroups() {
		if replica.IsMember() {
			checks = append(checks, replica.beginCall(request.KindCheckRedundancy, 0))
		}
	}
	checkContext, cancel := context.WithTimeout(ctx, h.config.ElectionTimeout)
	defer cancel()
	var unsafeIDs []wire.GroupID
	for _, check := range checks {
		err := check.waitForResult(checkContext).Err
		if err == nil { // the tunnel of a probe closes within the wait
			err = h.WaitUntil(checkContext, time.Millisecond, func() bool { return !h.isRelayForVoters(check.replica) })
		}
		if err != nil && check.replica.IsMember() {
			unsafeIDs = append(unsafeIDs, check.replica.Handle.ID)
		}
	}
	switch {
	case h.isClosed.Load():
		return request.ErrClosed
	case len(unsafeIDs) == 0:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case unsafeIDs[0] == wire.CatalogGroup: // it is checked last
		return fmt.Errorf("termraft: the catalog (group 0) has no healthy majority without host %d", h.config.HostID)
	}
	unsafeIDs = slices.DeleteFunc(unsafeIDs, func(id wire.GroupID) bool { return id == wire.CatalogGroup })
	return fmt.Errorf("termraft: %d groups have no healthy majority without host %d, such as %v",
		len(unsafeIDs), h.config.HostID, unsafeIDs[:min(len(unsafeIDs), 10)])
}

// IsMember reports whether the replica is running, and is not known to have been removed.
func (r *Replica) IsMember() bool {
	view := r.Handle.GetView()
	return !view.Stopped && !view.Removed
}

// isRelayForVoters reports whether this host tunnels a connection between two voters of replica's group. A leader does
// not say which voters it has counted for a redundancy check, so any such tunnel may be part of the majority.
func (h *Host) isRelayForVoters(replica *Replica) bool {
	membership := replica.Handle.GetView().Membership
	voters := slices.Concat(membership.Voters, membership.Outgoing)
	isVoter := func(host wire.HostID) bool {
		return slices.ContainsFunc(voters, func(voter wire.Member) bool { return voter.Host == host })
	}
	return slices.ContainsFunc(h.Engine.Transport.ListTunnels(), func(tunnel transport.Tunnel) bool {
		return isVoter(tunnel.From) && isVoter(tunnel.To)
	})
}
