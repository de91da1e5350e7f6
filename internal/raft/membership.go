package raft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxRemovedHosts bounds wire.Membership.RemovedHosts.
const maxRemovedHosts = 16

// canChangeMembership reports whether the leader has committed in its own term and finished the previous change.
func (r *Replica) canChangeMembership() bool {
	return r.commit >= max(r.leadership.firstIndex, r.membership.Position.Index) && !r.membership.IsJoint()
}

// CheckChange returns the reason why Propose would reject the encoded MembershipChange in data, if there is one.
func (r *Replica) CheckChange(data []byte) wire.RejectionReason {
	_, reason := r.planChange(data)
	return reason
}

// planChange returns the membership that results from the encoded MembershipChange in data. A change of voters enters
// joint consensus.
func (r *Replica) planChange(data []byte) (wire.Membership, wire.RejectionReason) {
	if !r.canChangeMembership() {
		return wire.Membership{}, wire.RejectionRetry
	}
	decoder := wire.NewDecoder(data)
	next, isValid := r.computeMembership(wire.DecodeMembershipChange(&decoder))
	if !isValid || decoder.Err() != nil {
		return next, wire.RejectionInvalid
	}
	if !slices.Equal(next.Voters, r.membership.Voters) {
		// A joint membership whose new voters have no quorum could never be left.
		if !hasQuorum(&next, r.canStoreMembership) {
			return next, wire.RejectionRetry
		}
		next.Outgoing = r.membership.Voters
	}
	return next, wire.RejectionNone
}

// proposeChange appends the membership that results from the MembershipChange in entry, or an empty entry if the
// change is already in effect and is not manual.
func (r *Replica) proposeChange(entry *wire.Entry) wire.RejectionReason {
	next, reason := r.planChange(entry.Data)
	switch {
	case reason != wire.RejectionNone:
	case slices.Equal(next.Voters, r.membership.Voters) && slices.Equal(next.Learners, r.membership.Learners) &&
		slices.Equal(next.NonVoters, r.membership.NonVoters) && !next.Destroyed &&
		next.PinnedAt == r.membership.PinnedAt && next.NonVoterAddedAt == r.membership.NonVoterAddedAt:
		r.appendAsLeader(&wire.Entry{Kind: wire.EntryNoop, Origin: entry.Origin})
	default:
		r.appendMembership(next, entry.Origin)
	}
	return reason
}

func (r *Replica) cloneMembership() wire.Membership {
	return wire.Membership{
		Lineage: r.membership.Lineage, RecoveredAfter: r.membership.RecoveredAfter,
		Voters: slices.Clone(r.membership.Voters), Learners: slices.Clone(r.membership.Learners),
		NonVoters: slices.Clone(r.membership.NonVoters),
		PinnedAt:  r.membership.PinnedAt, RemovedHosts: slices.Clone(r.membership.RemovedHosts),
		ManualLearners: slices.Clone(r.membership.ManualLearners), NonVoterAddedAt: r.membership.NonVoterAddedAt,
	}
}

func (r *Replica) computeMembership(change wire.MembershipChange) (next wire.Membership, isValid bool) {
	next = r.cloneMembership()
	switch change.Kind {
	case wire.ChangeAdd:
		isValid = addHost(&next, change.Host, change.Replaces)
	case wire.ChangeRemove:
		removeHost(&next, change.Host)
		isValid = true
	case wire.ChangeAddNonVoter:
		addNonVoter(&next, change.Host)
		isValid = change.Host != 0
	case wire.ChangeDestroy:
		next.Destroyed = true
		isValid = true
	case wire.ChangePromote:
		for _, member := range r.listPromotable() {
			promote(&next, member)
		}
		isValid = true
	}
	if change.IsManual {
		r.recordManualChange(&next, change)
	} else { // so that a move off a host is not taken for its manual removal
		next.RemovedHosts = slices.DeleteFunc(next.RemovedHosts, func(host wire.HostID) bool {
			return host == change.Host || host == change.Replaces
		})
	}
	next.ManualLearners = slices.DeleteFunc(next.ManualLearners, func(host wire.HostID) bool { return findLearner(&next, host) < 0 })
	isCurrent := change.BaseIndex == 0 || change.BaseIndex == r.membership.Position.Index
	return next, isValid && isCurrent && len(next.Voters) > 0
}

// recordManualChange sets the fields of next that keep the placement job from undoing change.
func (r *Replica) recordManualChange(next *wire.Membership, change wire.MembershipChange) {
	if change.Kind == wire.ChangeAddNonVoter && findHost(r.membership.Voters, change.Host) < 0 && findLearner(r.membership, change.Host) < 0 {
		next.NonVoterAddedAt = r.getNextPosition()
		return
	}
	next.PinnedAt = r.getNextPosition()
	removed := change.Host
	if change.Kind == wire.ChangeAdd {
		removed = change.Replaces
		if !slices.Contains(next.ManualLearners, change.Host) {
			next.ManualLearners = append(next.ManualLearners, change.Host)
		}
	}
	hosts := slices.DeleteFunc(next.RemovedHosts, func(host wire.HostID) bool { return host == change.Host || host == removed })
	if removed != 0 {
		hosts = append(hosts, removed)
	}
	next.RemovedHosts = hosts[max(0, len(hosts)-maxRemovedHosts):]
}

func (r *Replica) getNextPosition() wire.Position {
	return wire.Position{Index: r.log.last + 1, Term: r.state.Term}
}

func findLearner(membership *wire.Membership, host wire.HostID) int {
	return slices.IndexFunc(membership.Learners, func(learner wire.Learner) bool { return learner.Host == host })
}

func addHost(membership *wire.Membership, host, replaces wire.HostID) (isValid bool) {
	isOtherReplacement := func(learner wire.Learner) bool { return learner.Replaces == replaces && learner.Host != host }
	switch {
	case host == 0 || host == replaces:
		return false
	case replaces != 0 && !membership.HasHost(replaces):
		return membership.HasHost(host) // the replacement has finished
	case findHost(membership.Voters, host) >= 0:
		removeHost(membership, replaces)
		cancelReplacement(membership, host)
		return true
	case replaces != 0 && slices.ContainsFunc(membership.Learners, isOtherReplacement):
		return false // one learner replaces a voter, and a second would become an additional voter
	case slices.Contains(membership.NonVoters, replaces):
		removeHost(membership, replaces)
		if !membership.HasHost(host) {
			addNonVoter(membership, host)
		}
		return true
	}
	removeNonVoter(membership, host)
	if i := findLearner(membership, replaces); i >= 0 {
		// A learner is dropped at once, and passes on the replacement that it was to make.
		replaces = membership.Learners[i].Replaces
		membership.Learners = slices.Delete(membership.Learners, i, i+1)
	}
	if i := findLearner(membership, host); i < 0 {
		membership.Learners = append(membership.Learners, wire.Learner{Host: host, Replaces: replaces})
	} else if replaces != 0 {
		if pending := membership.Learners[i].Replaces; pending != 0 && pending != replaces {
			return false // a learner replaces one voter, and an earlier call has been promised that one
		}
		membership.Learners[i].Replaces = replaces
	}
	return true
}

func addNonVoter(membership *wire.Membership, host wire.HostID) {
	if !slices.Contains(membership.NonVoters, host) {
		removeHost(membership, host)
		membership.NonVoters = append(membership.NonVoters, host)
	}
}

func removeNonVoter(membership *wire.Membership, host wire.HostID) {
	membership.NonVoters = slices.DeleteFunc(membership.NonVoters, func(h wire.HostID) bool { return h == host })
}

func removeHost(membership *wire.Membership, host wire.HostID) {
	removeNonVoter(membership, host)
	membership.Voters = slices.DeleteFunc(membership.Voters, func(m wire.Member) bool { return m.Host == host })
	membership.Learners = slices.DeleteFunc(membership.Learners, func(l wire.Learner) bool { return l.Host == host })
	cancelReplacement(membership, host)
}

// cancelReplacement keeps the promotion of any learner from removing host.
func cancelReplacement(membership *wire.Membership, host wire.HostID) {
	for i := range membership.Learners {
		if membership.Learners[i].Replaces == host {
			membership.Learners[i].Replaces = 0
		}
	}
}

// promote makes member a voter, instead of the learner or the earlier replica on its host.
func promote(membership *wire.Membership, member wire.Member) {
	if i := findHost(membership.Voters, member.Host); i >= 0 {
		membership.Voters[i] = member
	} else if i := findLearner(membership, member.Host); i >= 0 {
		removeHost(membership, membership.Learners[i].Replaces)
		removeHost(membership, member.Host)
		membership.Voters = append(membership.Voters, member)
	}
}

// isAwaitingPromotion reports whether member is a learner, or the new replica on the host of a voter.
func (r *Replica) isAwaitingPromotion(member wire.Member) bool {
	m := r.membership
	return !m.HasVoter(member) && (findVoterID(m, member.Host) != 0 || findLearner(m, member.Host) >= 0)
}

// listPromotable returns the caught-up replicas that await their promotion, and may have it now.
func (r *Replica) listPromotable() []wire.Member {
	var members []wire.Member
	consider := func(member wire.Member, isReady bool) {
		if isReady && r.isAwaitingPromotion(member) {
			members = append(members, member)
		}
	}
	consider(r.getSelf(), r.canApply())
	for _, f := range r.leadership.followers {
		isReady := r.isServing(f) && f.match >= r.membership.Position.Index && !r.mayHideBacklog(f)
		consider(wire.Member{Host: f.link.Host, Replica: f.replica}, isReady)
	}
	if len(members) == 0 || !r.hasQuorumSinceReplacement() {
		return nil
	}
	return r.selectSafePromotions(members)
}

// hasQuorumSinceReplacement reports whether a quorum has answered since the leader last found a replaced replica id. If a
// majority returns with new ids at once, their promotion could not commit, and its joint membership would need both their
// old and their new ids, so that no adoption could restore a quorum.
func (r *Replica) hasQuorumSinceReplacement() bool {
	l := r.leadership
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		f := l.findVoter(voter)
		return voter == r.getSelf() || f != nil && f.contactAt > l.rebuildStartedAt
	})
}

// HasPromotable reports whether a ChangePromote would change the membership now.
func (r *Replica) HasPromotable() bool {
	return r.leadership != nil && r.canChangeMembership() && len(r.listPromotable()) > 0
}

// leaveJointMembership finishes a change of voters once its joint membership has committed.
func (r *Replica) leaveJointMembership() {
	if r.membership.IsJoint() && r.membership.Position.Index <= r.commit {
		next := *r.membership
		next.Outgoing = nil
		r.appendMembership(next, wire.AttemptID{})
	}
}

// HasFinishedChange reports whether the group no longer needs the voters that the committed entry at index has removed,
// or whether this replica was removed and cannot learn more.
func (r *Replica) HasFinishedChange(index uint64) bool {
	latest := r.membership.Position.Index
	switch {
	case r.state.Removed || latest < index: // the latter: the change was in effect already
		return true
	case r.membership.IsJoint():
		return latest > index // a later change has begun
	}
	return r.commit >= latest
}

func (r *Replica) appendMembership(membership wire.Membership, origin wire.AttemptID) {
	membership.Position = r.getNextPosition()
	r.appendAsLeader(&wire.Entry{Kind: wire.EntryMembership, Origin: origin, Data: membership.AppendTo(nil)})
	r.refreshMembership()
	for _, f := range r.leadership.followers {
		f.awaitedCommit = r.log.last
	}
}

// HasUnpromotedMember reports whether the replica leads a group in which some host does not vote yet.
func (r *Replica) HasUnpromotedMember() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return r.isAwaitingPromotion(wire.Member{Host: f.link.Host, Replica: f.replica})
	})
}
