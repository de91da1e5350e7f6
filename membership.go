package termraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// AddMember adds the replica on host id as a learner, and returns when that is committed. The leader promotes it to
// voter once it has caught up. If the promotion makes a majority harder to reach, the learner must first work for two
// election timeouts without interruption. That host must start the group. A non-voter becomes a learner. A voter that a
// learner was due to replace stays, and that learner becomes an additional voter.
//
// Membership calls are idempotent, work on any replica, and have the time bound and the errors of [Group.Propose].
// They take effect one at a time. Each pins the group, even if it changes no member, so that the cluster does not undo
// it: a managed group is no longer repaired or balanced until [Host.ManageGroup]. Until an upgrade is finalized, they fail
// with [ErrUpgradeNotFinalized] for a group that is managed or is moving.
func (g *Group) AddMember(ctx context.Context, id HostID) error {
	return g.changeMembership(ctx, g.newChange(ctx, wire.ChangeAdd, id))
}

// AddNonVoter makes the replica on host id a permanent non-voter: it receives and applies the log, serves reads and
// forwards proposals, and counts for no majority. A voter is demoted, under the conditions of [Group.RemoveMember]. A
// learner's promotion is canceled, with any replacement that it was due to make. In any other case, a managed group stays managed.
func (g *Group) AddNonVoter(ctx context.Context, id HostID) error {
	return g.changeMembership(ctx, g.newChange(ctx, wire.ChangeAddNonVoter, id))
}

// RemoveMember removes the replica on host id. The removal waits, and times out, while the remaining voters lack a
// healthy majority. Once the call has returned nil, the group no longer needs that host, whose replica keeps its data
// until [Host.DeleteGroup].
func (g *Group) RemoveMember(ctx context.Context, id HostID) error {
	return g.changeMembership(ctx, g.newChange(ctx, wire.ChangeRemove, id))
}

// ReplaceMember adds replacement as a learner, and returns when that is committed. Once it has caught up, this or a
// later leader promotes it and removes old in one change. It fails with [ErrInvalidChange] if replacement is already
// due to replace another voter, or if another learner is due to replace old; replace that learner instead. If old is a
// non-voter, it is removed at once, and a new member becomes a non-voter. If replacement is a voter already, the call
// only removes old.
func (g *Group) ReplaceMember(ctx context.Context, old, replacement HostID) error {
	return g.changeMembership(ctx, g.newChange(ctx, wire.ChangeAdd, replacement, old))
}

// MoveMember is [Group.ReplaceMember], but never leaves the group with fewer voters: it fails with [ErrInvalidChange] if
// old and replacement both vote, which the cluster's own moves can cause at any time. If old is no member, it only pins the
// group. After a concurrent change it makes another attempt, which has its own time bound.
func (g *Group) MoveMember(ctx context.Context, old, replacement HostID) error {
	// The change is conditional on the checked membership, and the check is repeated if the leader has another one.
	for {
		checked := g.handle.GetView().Membership
		// Outgoing does not count: both hosts vote during the last step of this replacement, which the caller may be repeating.
		isVoter := func(id HostID) bool {
			return slices.ContainsFunc(checked.Voters, func(voter wire.Member) bool { return HostID(voter.Host) == id })
		}
		err := fmt.Errorf("%w: host %d does not know the members of group %d", ErrInvalidChange, g.host.ID(), g.ID())
		if index := checked.Position.Index; isVoter(old) && isVoter(replacement) {
			err = fmt.Errorf("%w: hosts %d and %d are both voters, so the group would lose a voter; "+
				"if that is intended, run `termraft members remove %[2]d` (Group.RemoveMember)", ErrInvalidChange, old, replacement)
		} else if checked.HasHost(wire.HostID(old)) {
			err = g.changeMembership(ctx, g.newConditionalChange(ctx, wire.ChangeAdd, index, replacement, old))
		} else if index != 0 {
			err = g.changeMembership(ctx, g.newConditionalChange(ctx, wire.ChangeRemove, index, old))
		}
		if !errors.Is(err, ErrInvalidChange) {
			return err
		}
		if barrierErr := g.ReadBarrier(ctx); barrierErr != nil { // the refusal is not final, so only its text is kept
			return fmt.Errorf("%w; by a membership that no majority has confirmed: %s", barrierErr, err.Error())
		} else if g.handle.GetView().Membership.Position == checked.Position {
			return err
		}
	}
}

// AddMember is [Group.AddMember], fenced by the term.
func (t *Term) AddMember(ctx context.Context, id HostID) error {
	return t.group.AddMember(ctx, id)
}

// AddNonVoter is [Group.AddNonVoter], fenced by the term.
func (t *Term) AddNonVoter(ctx context.Context, id HostID) error {
	return t.group.AddNonVoter(ctx, id)
}

// RemoveMember is [Group.RemoveMember], fenced by the term.
func (t *Term) RemoveMember(ctx context.Context, id HostID) error {
	return t.group.RemoveMember(ctx, id)
}

// ReplaceMember is [Group.ReplaceMember], fenced by the term.
func (t *Term) ReplaceMember(ctx context.Context, old, replacement HostID) error {
	return t.group.ReplaceMember(ctx, old, replacement)
}

// newChange returns the proposal of a change. hosts holds its Host and then its Replaces, as far as kind uses them.
func (g *Group) newChange(ctx context.Context, kind wire.ChangeKind, hosts ...HostID) *request.Request {
	return g.newConditionalChange(ctx, kind, 0, hosts...)
}

// newConditionalChange is newChange with a wire.MembershipChange.BaseIndex.
func (g *Group) newConditionalChange(ctx context.Context, kind wire.ChangeKind, baseIndex uint64, hosts ...HostID) *request.Request {
	var ids [2]wire.HostID
	var err error
	for i, id := range hosts {
		ids[i] = wire.HostID(id)
		if id == 0 {
			err = fmt.Errorf("%w: host id is 0", ErrInvalidChange)
		}
	}
	change := wire.MembershipChange{Kind: kind, Host: ids[0], Replaces: ids[1], BaseIndex: baseIndex}
	call := g.newProposal(wire.EntryMembership, nil) // its deadline includes the lookups below
	needsAddress := kind == wire.ChangeAdd || kind == wire.ChangeAddNonVoter
	if err == nil && needsAddress && !g.host.findAddress(ctx, hosts[0]) {
		err = g.host.newNoAddressError(hosts[0])
	}
	if err == nil && kind != wire.ChangePromote {
		change.IsManual, err = g.canPinWithChange(ctx)
	}
	call.Data = change.AppendTo(nil)
	if err != nil {
		call.Abort(err)
	}
	return call
}

// canPinWithChange reports whether a change may set wire.MembershipChange.IsManual. It fails if it may not, and the
// cluster could undo the change.
func (g *Group) canPinWithChange(ctx context.Context) (canPin bool, err error) {
	if !g.host.registry.IsProtocol6Finalized() {
		ctx, cancel := g.host.limitContext(ctx)
		defer cancel()
		_, err = g.host.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
			return agent.CheckManualChange(wire.GroupID(g.ID()))
		})
	}
	return g.host.registry.IsProtocol6Finalized(), err
}

func (h *Host) newNoAddressError(id HostID) error {
	if h.registry.IsDecommissioned(wire.HostID(id)) {
		return fmt.Errorf("%w: host %d is decommissioned; its id cannot be used again", ErrInvalidChange, id)
	}
	return fmt.Errorf("%w: host %d has no address; start it, or call Host.SetPeerAddress first", ErrInvalidChange, id)
}

// changeMembership proposes a change. A change of voters is certain once its joint membership has committed, but the
// old voters are needed until the next membership has too, so the call waits for that, within the same deadline.
func (g *Group) changeMembership(ctx context.Context, change *request.Request) error {
	startedAt, requested := change.StartedAt, wire.DecodeMembershipChange(new(wire.NewDecoder(change.Data)))
	result, err := g.call(ctx, change)
	if err != nil {
		return g.explainRefusal(err, requested)
	}
	if requested.Kind == wire.ChangeAdd || requested.Kind == wire.ChangeAddNonVoter {
		g.host.agent.Use(func(agent *catalog.Agent) { agent.InviteHost(requested.Host) })
	}
	wait := g.newRequest(request.KindWaitChange)
	wait.StartedAt, wait.Argument = startedAt, result.Index
	g.replica.Post(wait) // without admission, because a closing host lets the calls in progress finish
	if cause := g.waitForResult(ctx, wait).Err; cause != nil {
		return fmt.Errorf("%w: the change has not finished: %w", ErrApplyTimeout, cause)
	}
	return nil
}

// explainRefusal adds to err the pending replacement that conflicts with change, if this replica knows of one.
func (g *Group) explainRefusal(err error, change wire.MembershipChange) error {
	if !errors.Is(err, ErrInvalidChange) || change.Replaces == 0 {
		return err
	}
	for _, learner := range g.handle.GetView().Membership.Learners {
		if learner.Replaces == change.Replaces && learner.Host != change.Host {
			return fmt.Errorf("%w: host %d is already due to replace host %d; to use host %d instead, run "+
				"`termraft members replace %[2]d %[4]d` (Group.ReplaceMember)", err, learner.Host, change.Replaces, change.Host)
		}
	}
	return err
}

// startPromotion starts the promotion job if a member is ready for it. Most terms never need it.
func (g *Group) startPromotion() {
	if !g.handle.GetView().HasPromotable {
		return
	}
	if term, isServing := g.CurrentTerm(); isServing && g.promotionTerm.Swap(term.Number()) != term.Number() {
		term.Go("termraft member promotion", func(ctx context.Context) error {
			promoteMembers(ctx, term)
			// promoteMembers sees no promotable member; a learner then becomes ready; its view calls startPromotion, which
			// finds promotionTerm still set and starts no job. So this job checks once more after it has cleared the term.
			g.promotionTerm.CompareAndSwap(term.Number(), 0)
			g.startPromotion()
			return nil
		})
	}
}

// promoteMembers is the built-in job that turns caught-up learners, and replicas that have taken a new id, into voters.
func promoteMembers(ctx context.Context, term *Term) {
	for ctx.Err() == nil && term.group.handle.GetView().HasPromotable {
		if err := term.group.changeMembership(ctx, term.group.newChange(ctx, wire.ChangePromote)); err != nil && !errors.Is(err, ErrTimeout) {
			// The group is overloaded or closing.
			select {
			case <-time.After(promotionRetryDelay.ToDuration(term.group.host.config.ElectionTimeout)):
			case <-ctx.Done():
			}
		}
	}
}
