package termraft

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// AddMember adds the replica on host id as a learner, and returns when that is committed. The leader promotes it to
// voter once it has caught up. That host must start the group, and every member needs its address.
//
// Membership calls are idempotent, work on any replica, and have the time bound and the errors of [Group.Propose].
// They take effect one at a time.
func (g *Group) AddMember(ctx context.Context, id HostID) error {
	return g.changeMembership(ctx, g.newChange(wire.ChangeAdd, 0, id))
}

// RemoveMember removes the replica on host id. The removal waits, and times out, while the remaining voters lack a
// healthy majority. The removed replica keeps its data until [Host.DeleteGroup].
func (g *Group) RemoveMember(ctx context.Context, id HostID) error {
	return g.changeMembership(ctx, g.newChange(wire.ChangeRemove, 0, id))
}

// ReplaceMember adds replacement as a learner, and returns when that is committed. Once it has caught up, this or a
// later leader promotes it and removes old in one change.
func (g *Group) ReplaceMember(ctx context.Context, old, replacement HostID) error {
	return g.changeMembership(ctx, g.newChange(wire.ChangeAdd, 0, replacement, old))
}

// AddMember is [Group.AddMember], fenced by the term.
func (t *Term) AddMember(ctx context.Context, id HostID) error {
	return t.changeMembership(ctx, wire.ChangeAdd, id)
}

// RemoveMember is [Group.RemoveMember], fenced by the term.
func (t *Term) RemoveMember(ctx context.Context, id HostID) error {
	return t.changeMembership(ctx, wire.ChangeRemove, id)
}

// ReplaceMember is [Group.ReplaceMember], fenced by the term.
func (t *Term) ReplaceMember(ctx context.Context, old, replacement HostID) error {
	return t.changeMembership(ctx, wire.ChangeAdd, replacement, old)
}

func (t *Term) changeMembership(ctx context.Context, kind wire.ChangeKind, hosts ...HostID) error {
	return t.group.changeMembership(ctx, t.checkActive(t.group.newChange(kind, t.Number(), hosts...)))
}

// newChange returns the proposal of a change whose Host and Replaces are hosts.
func (g *Group) newChange(kind wire.ChangeKind, fence uint64, hosts ...HostID) *Future {
	var ids [2]wire.HostID
	var err error
	for i, host := range hosts {
		if ids[i] = wire.HostID(host); host == 0 {
			err = fmt.Errorf("%w: host id is 0", ErrInvalidChange)
		}
	}
	if err == nil && kind == wire.ChangeAdd && !g.host.hasAddress(hosts[0]) {
		err = fmt.Errorf("%w: host %d has no address; call Host.SetPeerAddress first", ErrInvalidChange, hosts[0])
	}
	change := wire.MembershipChange{Kind: kind, Host: ids[0], Replaces: ids[1]}
	future := g.newProposal(wire.EntryMembership, change.AppendTo(nil), fence)
	if err != nil {
		future.request.Abort(err)
	}
	return future
}

// changeMembership proposes a change. A change of voters is certain once its joint membership has committed, but the
// call uses its remaining time to see that left, so that the status shows the new members.
func (g *Group) changeMembership(ctx context.Context, future *Future) error {
	result, err := g.call(ctx, future)
	if err != nil {
		return err
	}
	engine := g.host.engine
	deadline := time.After(future.request.StartedAt + g.host.config.ElectionTimeout*7/4 - engine.GetTime())
	for {
		view := g.handle.GetView()
		if !view.Membership.IsJoint() || view.Membership.Position.Index != result.Index || view.Removed || view.Stopped {
			return nil
		}
		select {
		case <-view.Superseded:
		case <-deadline:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// promoteMembers is the built-in job that turns caught-up learners, and replicas that have taken a new id, into voters.
func promoteMembers(ctx context.Context, term *Term) error {
	for ctx.Err() == nil {
		view := term.group.handle.GetView()
		if view.HasPromotable {
			if err := term.changeMembership(ctx, wire.ChangePromote); err == nil || errors.Is(err, ErrTimeout) {
				continue
			}
			// The group is overloaded or closing.
			select {
			case <-time.After(term.group.host.config.ElectionTimeout / 10):
			case <-ctx.Done():
			}
			continue
		}
		select {
		case <-view.Superseded:
		case <-ctx.Done():
		}
	}
	return nil
}
