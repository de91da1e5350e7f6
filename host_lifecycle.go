package termraft

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// WaitReady returns once this host has joined its cluster, and every group that lists it as a member runs here, is a
// voter or a permanent non-voter, and has applied everything that was committed before the call. Groups that the
// program has stopped are left out. So is the catalog while it has no leader. A rolling restart waits for WaitReady
// before it stops the next host.
//
// A started group that has never listed this host is left out too, after one election timeout without a message from
// it. To wait until the host is added to such a group, use [Group.Watch].
//
// A replica with a [StateHasher] is ready only once a majority of the voters has confirmed its hash, unless too few of
// them compute one.
//
// A host that has lost data learns its groups from the catalog, so it is not ready before the catalog has answered.
func (h *Host) WaitReady(ctx context.Context) error {
	return h.core.WaitReady(ctx)
}

// CheckSafeToStop returns nil if every group here has a majority of reachable, caught-up voters on other hosts that
// are not draining. Only voters that answer their leader during the call count, and a group gets up to one election
// timeout for that. The call reserves nothing, so stop one host at a time. The catalog counts as group 0 while it has
// a leader. A group also fails the check while this host relays a connection between two of its voters, or
// stores a replica that the program has yet to start.
func (h *Host) CheckSafeToStop(ctx context.Context) error {
	return h.core.CheckSafeToStop(ctx)
}

// Drain hands over every leadership that another voter can take, and makes the host avoid leadership until
// [Host.Undrain]. Its replicas still vote, replicate and forward proposals. If ctx is done first, draining continues.
// If Undrain is called first, Drain returns nil.
func (h *Host) Drain(ctx context.Context) error {
	return h.core.Drain(ctx)
}

// Undrain lets the host lead again.
func (h *Host) Undrain() { h.core.Undrain() }

// Close hands over every leadership, lets the calls in progress finish, stops all groups and releases the data
// directory. It returns within about five election timeouts. If a job, a state machine or the disk is stuck, it returns
// an error, and two of those five last at least a second each. It may be called repeatedly.
func (h *Host) Close() error {
	defer guard.FlushLogger(h.config.Logger)
	return h.core.Close()
}
