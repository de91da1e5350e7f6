package termraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// WaitReady returns once this host has joined its cluster, and every group that lists it as a member runs here, is a
// voter, and has applied everything that was committed before the call. Groups that the program has stopped are left
// out. So is the catalog while it has no leader. A rolling restart waits for WaitReady before it stops the next host.
//
// A host that has lost data learns its groups from the catalog, so it is not ready before the catalog has answered.
func (h *Host) WaitReady(ctx context.Context) error {
	var synchronization sync.WaitGroup
	synchronization.Go(func() { h.synchronizeCatalog(ctx) })
	defer synchronization.Wait()
	var reason error
	ready := make(map[*Group]bool)
	err := h.waitUntil(ctx, h.config.ElectionTimeout/20, func() bool {
		if reason = h.checkGroupsReady(ctx, ready); reason == nil {
			synchronization.Wait()
		}
		if reason = cmp.Or(h.checkGroupsRunning(), reason); reason == nil {
			reason = h.checkGroupsReady(ctx, ready) // groups may have started meanwhile
		}
		return reason == nil
	})
	if err == nil && h.isClosed.Load() {
		return ErrClosed
	}
	if err != nil {
		return fmt.Errorf("termraft: %w: %w", reason, err)
	}
	return nil
}

// checkGroupsRunning returns an error if a group that lists this host has not been started.
func (h *Host) checkGroupsRunning() (err error) {
	var missing []wire.GroupID
	h.agent.Use(func(agent *catalog.Agent) { missing, err = agent.ListMissingGroups() })
	missing = slices.DeleteFunc(missing, func(id wire.GroupID) bool { return h.isStartedOrStopped(GroupID(id)) })
	if len(missing) > 0 {
		return fmt.Errorf("%d groups are not ready, because they list host %d and do not run on it, such as group %d",
			len(missing), h.ID(), missing[0])
	}
	return err
}

// checkGroupsReady returns an error if a running group is not ready. It adds the others to ready, and skips those.
func (h *Host) checkGroupsReady(ctx context.Context, ready map[*Group]bool) error {
	groups := slices.DeleteFunc(h.listCheckedGroups(), func(group *Group) bool { return ready[group] })
	unready := filterUnready(ctx, groups)
	for _, group := range groups {
		ready[group] = true
	}
	for _, group := range unready {
		ready[group] = false
	}
	if len(unready) == 0 {
		return nil
	}
	err := fmt.Errorf("%d groups are not ready, such as group %d", len(unready), unready[0].ID())
	if cause := unready[0].Status().Err; cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return err
}

// listCheckedGroups returns the running groups, and the replica of the catalog if that has a leader.
func (h *Host) listCheckedGroups() []*Group {
	isLeaderless := func(group *Group) bool { return group.handle.GetView().Leader == 0 }
	return append(h.Groups(), slices.DeleteFunc(h.listCatalogRuns(), isLeaderless)...)
}

// filterUnready returns the groups that are not caught-up voters.
func filterUnready(ctx context.Context, groups []*Group) []*Group {
	var unready []*Group
	var barriers []*Future
	for _, group := range groups {
		switch view := group.handle.GetView(); {
		case view.Stopped || view.Removed:
		case view.IsVoter && !view.Membership.IsJoint() && view.Leader != 0 && view.Err == nil:
			barriers = append(barriers, group.ReadBarrierAsync())
		default:
			unready = append(unready, group)
		}
	}
	for _, barrier := range barriers {
		_, err := barrier.waitContext(ctx)
		if view := barrier.group.handle.GetView(); err != nil || !view.IsVoter {
			unready = append(unready, barrier.group)
		}
	}
	return unready
}

// CheckSafeToStop returns nil if every group here has a majority of reachable, caught-up voters on other hosts that
// are not draining. Only voters that answer their leader during the call count, and a group gets up to one election
// timeout for that. The call reserves nothing, so stop one host at a time. The catalog counts as group 0 while it has
// a leader. A group also fails the check while this host relays a connection between two of its voters.
func (h *Host) CheckSafeToStop(ctx context.Context) error {
	var checks []*Future
	for _, group := range h.listCheckedGroups() {
		if isMember(group) {
			checks = append(checks, group.submit(group.newFuture(request.KindCheckRedundancy)))
		}
	}
	checkContext, cancel := context.WithTimeout(ctx, h.config.ElectionTimeout)
	defer cancel()
	var unsafeIDs []GroupID
	for _, check := range checks {
		_, err := check.waitContext(checkContext)
		if err == nil { // the tunnel of a probe closes within the wait
			err = h.waitUntil(checkContext, time.Millisecond, func() bool { return !h.isRelayForVoters(check.group) })
		}
		if err != nil && isMember(check.group) {
			unsafeIDs = append(unsafeIDs, check.group.ID())
		}
	}
	switch {
	case h.isClosed.Load():
		return ErrClosed
	case len(unsafeIDs) == 0:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case unsafeIDs[0] == CatalogGroupID: // it is checked last
		return fmt.Errorf("termraft: the catalog (group 0) has no healthy majority without host %d", h.config.HostID)
	}
	unsafeIDs = slices.DeleteFunc(unsafeIDs, func(id GroupID) bool { return id == CatalogGroupID })
	return fmt.Errorf("termraft: %d groups have no healthy majority without host %d, such as %v",
		len(unsafeIDs), h.config.HostID, unsafeIDs[:min(len(unsafeIDs), 10)])
}

// isMember reports whether group is running, and is not known to have been removed.
func isMember(group *Group) bool {
	view := group.handle.GetView()
	return !view.Stopped && !view.Removed
}

// Drain hands over every leadership that another voter can take, and makes the host avoid leadership until
// [Host.Undrain]. Its replicas still vote, replicate and forward proposals. If ctx is done first, draining continues.
// If Undrain is called first, Drain returns nil.
func (h *Host) Drain(ctx context.Context) error {
	done := make(chan struct{})
	if !h.engine.PostCommand(loop.SetDraining{Draining: true, Done: done}) {
		return ErrClosed
	}
	<-done
	return h.waitUntil(ctx, time.Millisecond, func() bool {
		return h.engine.Stats.Handovers.Load() == 0 || !h.engine.Stats.IsDraining.Load()
	})
}

// Undrain lets the host lead again.
func (h *Host) Undrain() { h.engine.PostEvent(loop.SetDraining{}) }

// waitUntil polls isDone until it returns true, ctx is done, or the host has closed.
func (h *Host) waitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for !isDone() {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		case <-h.closed:
			return ErrClosed
		}
	}
	return nil
}

// Close hands over every leadership, lets the calls in progress finish, stops all groups and releases the data
// directory. It returns within about five election timeouts. If a job, a state machine or the disk is stuck, it returns
// an error, and two of those five last at least a second each. It may be called repeatedly.
func (h *Host) Close() error { return h.close() }

func (h *Host) shutDown() error {
	timeout := h.config.ElectionTimeout
	runBounded(timeout, h.Drain)
	h.mutex.Lock()
	h.isClosed.Store(true)
	h.mutex.Unlock()
	runBounded(2*timeout, func(ctx context.Context) error {
		return h.waitUntil(ctx, time.Millisecond, func() bool { return h.quota.Bytes.Load() == 0 })
	})
	// The successors may still need this host's votes, which leave once they are durable.
	runBounded(timeout/10, func(ctx context.Context) error {
		return h.waitUntil(ctx, time.Millisecond, func() bool { return !h.engine.Stats.IsWriting.Load() })
	})
	groups := append(h.Groups(), h.listCatalogRuns()...)
	for _, group := range groups {
		group.beginStop()
	}
	grace := h.config.getGracePeriod()
	err := h.engine.Close(grace, func() {
		for _, group := range groups {
			<-group.machineDone
		}
	})
	h.agent.Wait()
	h.unregisterDecommissionCheck()
	close(h.closed)
	h.pool.Close()
	deadline := time.After(grace)
	for _, group := range groups {
		select {
		case <-group.done:
		case <-deadline:
			err = errors.Join(err, fmt.Errorf("group %d has not stopped", group.ID()))
			return fmt.Errorf("termraft: close: %w", err)
		}
	}
	if err != nil {
		return fmt.Errorf("termraft: close: %w", err)
	}
	return nil
}

// runBounded runs a step of the shutdown that is given up, without an error, after timeout.
func runBounded(timeout time.Duration, step func(ctx context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_ = step(ctx)
}
