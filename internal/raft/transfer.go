package raft

import (
	"cmp"
	"slices"
	"time"

	policy "github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// transfer is a leadership transfer in progress. Proposals continue while the target catches up, and are held only
// once it lacks no more than the latest entries.
type transfer struct {
	deadline    time.Duration // zero if there is no transfer
	target      wire.HostID   // zero selects the best follower
	pinned      bool
	timeoutSent bool
	isHolding   bool // no proposal is admitted
	// delaysPin says that a caller has chosen this leader after TimeoutNow had left. No read is answered until the
	// outcome is known, because that would confirm the pin.
	delaysPin bool
	readRound uint64 // one more than the last round of the reads that precede the transfer, or zero
}

// StepDown starts a transfer to the best follower, if the replica leads and has no transfer in progress.
func (r *Replica) StepDown() { r.startTransfer(0, false) }

// RequestTransfer asks the leader, if one is known, to transfer leadership to target, or to pin it if it is the target.
func (r *Replica) RequestTransfer(target wire.HostID) {
	switch {
	case r.leadership != nil && r.environment.Host == target:
		r.leadership.pinned = true
		if t := &r.leadership.transfer; t.timeoutSent {
			t.delaysPin = true
		} else if t.target != 0 {
			*t = transfer{} // the later request wins
		}
	case r.leadership != nil:
		t := &r.leadership.transfer
		f := r.leadership.findFollower(target)
		if t.target == target {
			t.pinned = true
		} else if !t.timeoutSent && f != nil && r.mayBecomeEligible(f) {
			*t = transfer{} // the later request wins
		}
		r.startTransfer(target, true)
	case r.following.leader != nil:
		SendToLeader(r, wire.LaneControl, wire.TransferRequest{Target: target, LeaderZones: r.discovery.leaderZones})
	}
}

func (r *Replica) handleTransferRequest(m wire.TransferRequest) {
	r.recordLeaderZones(m.LeaderZones)
	r.RequestTransfer(m.Target)
}

// IsPinDelayed reports whether the replica leads, but had told a successor to campaign before a caller chose it.
func (r *Replica) IsPinDelayed() bool { return r.leadership != nil && r.leadership.transfer.delaysPin }

// IsIneligibleSuccessor reports whether host does not lead the group, and is known to refuse a transfer because of its priority.
func (r *Replica) IsIneligibleSuccessor(host wire.HostID) bool {
	if host == r.GetLeader() {
		return false
	}
	if host == r.environment.Host {
		return r.environment.Priority == wire.PriorityIneligible
	}
	return slices.ContainsFunc(r.links, func(link *Link) bool {
		return link.Host == host && link.isAnswering() && link.Priority == wire.PriorityIneligible
	})
}

// GetLeaderCommit returns the leader's commit index, or zero if no leader answers. Unlike the replica's own, it follows
// the group's traffic while the replica catches up.
func (r *Replica) GetLeaderCommit() uint64 {
	switch {
	case r.leadership != nil:
		return r.commit
	case r.following.leader == nil || r.isLeaderSuspected():
		return 0
	}
	return r.following.leaderCommit
}

// GetWeight returns the argument of the last SetWeight.
func (r *Replica) GetWeight() int { return r.weight }

// SetWeight sets the load that the group adds to the host of its leader.
func (r *Replica) SetWeight(weight int) {
	if r.leadership != nil {
		r.environment.Load += weight - r.weight
	}
	r.weight = weight
}

// maxIdleWeight allows for the entries of an election or a promotion.
const maxIdleWeight = policy.IdleWeight + 3

// YieldToBetterHost starts a transfer if the replica leads although it cannot serve, or on a slow host while a
// follower's is better. A slow host keeps a leadership that a caller chose.
func (r *Replica) YieldToBetterHost() {
	switch l := r.leadership; {
	case l == nil || l.transfer.deadline != 0:
	case r.shouldHandOver():
		r.StepDown()
	case r.environment.TicksPerRound > 1 && r.weight <= maxIdleWeight:
		// No call gains from the move of thousands of idle groups, which would make the next host slow.
	case r.environment.Priority == wire.PrioritySlow && !l.pinned:
		successor := r.selectSuccessorAmong(func(f *follower) bool { return r.isCaughtUp(f) && r.acceptsHandover(f) })
		if successor != nil && successor.link.Priority > wire.PrioritySlow && !r.awaitsBetterSuccessor(successor) {
			r.transferTo(successor)
		}
	}
}

// acceptsHandover reports whether the probation of the host of f lets it succeed a slow leader. A normal host also takes a
// group that it withholds, if that would otherwise stay on the slow host.
func (r *Replica) acceptsHandover(f *follower) bool {
	isAlternative := func(other *follower) bool {
		return other.link.Priority > wire.PrioritySlow && !r.isWithheldBy(other) && r.mayBecomeEligible(other) && !other.link.Down
	}
	return !r.isWithheldBy(f) || f.link.Priority == wire.PriorityNormal && !slices.ContainsFunc(r.leadership.followers, isAlternative)
}

// isWithheld reports whether the group is not among those that a host with withheldPermille takes yet. That limits the
// choices of a leader which do not compare loads.
func (r *Replica) isWithheld(withheldPermille uint64) bool {
	return mixBits(uint64(r.group))%1000 < withheldPermille
}

func (r *Replica) isWithheldBy(f *follower) bool { return r.isWithheld(f.link.WithheldPermille) }

// awaitsBetterSuccessor reports whether the term is so young that a follower on a better host may only not have answered
// its first entry yet. The first answer would otherwise choose the successor.
func (r *Replica) awaitsBetterSuccessor(successor *follower) bool {
	isBetter := func(f *follower) bool {
		return f.link.Priority > successor.link.Priority && r.mayBecomeEligible(f) && !f.link.Down
	}
	return r.environment.Now-r.leadership.startedAt < responseTimeout.ToDuration(r.environment.ElectionTimeout) &&
		slices.ContainsFunc(r.leadership.followers, isBetter)
}

// OfferLeadership starts a transfer to the best follower if accept returns true for the group's weight and that host's
// load, and reports whether it did. It offers no leadership that a caller chose, that is recent, or that awaits a
// member. A preferred leader offers it only to another one.
func (r *Replica) OfferLeadership(accept func(weight, recipientLoad int) bool) bool {
	if !r.canOfferLeadership() || r.weight == 0 || slices.ContainsFunc(r.leadership.followers, r.isReturnAwaited) {
		return false
	}
	successor := r.selectHealthySuccessor()
	if successor == nil || r.isPreferredLeader(r.environment.Host) && !r.isPreferredLeader(successor.link.Host) ||
		!accept(r.weight, successor.link.Load) {
		return false
	}
	r.transferTo(successor)
	return true
}

// canOfferLeadership reports whether the replica has a leadership that no caller chose, and that is not recent.
func (r *Replica) canOfferLeadership() bool {
	e, l := r.environment, r.leadership
	return l != nil && !l.pinned && l.transfer.deadline == 0 && e.Now-l.startedAt >= minLeadershipAge.ToDuration(e.ElectionTimeout)
}

// selectHealthySuccessor returns the result of selectSuccessor if that is worth a transfer which nothing forces, or nil.
func (r *Replica) selectHealthySuccessor() *follower {
	e, successor := r.environment, r.selectSuccessor()
	// A host that has just been paused may not have lowered its own priority yet.
	if successor == nil || successor.level != policy.LevelEligible || successor.link.Priority != wire.PriorityNormal ||
		successor.link.WasBrokenSince(e.Now-e.ElectionTimeout) {
		return nil
	}
	return successor
}

func (r *Replica) transferTo(successor *follower) {
	successor.link.Load += r.weight
	r.startTransfer(successor.link.Host, false)
}

// isReturnAwaited reports whether f has failed, or has begun its rebuild, within the last ten election timeouts. Its
// host will probably take leaderships back, so a transfer to another host would have to be followed by a second one.
func (r *Replica) isReturnAwaited(f *follower) bool {
	e := r.environment
	l := r.leadership
	awaitedSince := l.rebuildStartedAt
	if !r.isResponsive(f) {
		awaitedSince = max(f.getContactTime(), l.startedAt)
	} else if id := findVoterID(r.membership, f.link.Host); id == 0 || id == f.replica {
		return false
	}
	return e.Now-awaitedSince < memberReturnTimeout.ToDuration(e.ElectionTimeout)
}

// HasSuccessor reports whether a follower could take over now, or after it has answered the term's first entry and
// applied its backlog.
func (r *Replica) HasSuccessor() bool {
	e, l := r.environment, r.leadership
	return l != nil && slices.ContainsFunc(l.followers, func(f *follower) bool {
		isNew := f.contactAt == 0 && !f.link.Down && e.Now-l.startedAt < responseTimeout.ToDuration(e.ElectionTimeout)
		return r.mayBecomeEligible(f) && (isNew || r.isResponsive(f))
	})
}

func (r *Replica) startTransfer(target wire.HostID, pinned bool) {
	if l := r.leadership; l != nil && l.transfer.deadline == 0 {
		e := r.environment
		l.transfer = transfer{deadline: e.Now + transferTimeout.ToDuration(e.ElectionTimeout), target: target, pinned: pinned}
	}
}

func (r *Replica) advanceTransfer() {
	l := r.leadership
	t := &l.transfer
	if t.deadline == 0 {
		return
	}
	target := l.findFollower(t.target)
	isTargetGone := t.target != 0 && (target == nil || target.link.Down)
	// A target that has begun to drain, has restarted or has rejected an append ignores TimeoutNow.
	if r.environment.Now >= t.deadline || isTargetGone ||
		t.timeoutSent && (!r.isEligible(target) || target.mode != modeReplicate) {
		*t = transfer{}
		// A transfer waits for the term's first commit, which may depend on this disk.
		if r.commit < l.firstIndex && r.environment.DiskFaulty && r.HasSuccessor() {
			r.Resign()
		}
		return
	}
	if t.timeoutSent || r.commit < l.firstIndex {
		return
	}
	if r.hasWorkBeforeTransfer() || r.isAwaitedByRemovedFollower() {
		t.deadline = r.environment.Now + transferTimeout.ToDuration(r.environment.ElectionTimeout)
		return
	}
	if t.target == 0 {
		// Under load a distant voter is never caught up, and it may be the only successor.
		target = cmp.Or(r.selectSuccessor(), r.selectSuccessorAmong(r.isKeepingUp))
	}
	if target == nil || !r.isEligible(target) || !r.isKeepingUp(target) {
		return
	}
	if target.next <= r.log.last {
		t.isHolding = true // further proposals could keep its window full until the deadline
		return
	}
	if !r.hasRecentContact(target) && !r.isLate(target) {
		return // the host has been idle, and the transfer has brought its next heartbeat forward
	}
	// No successor replicates to a removed leader, so it must see the result of all its proposals first. That
	// includes the end of the joint membership that removes it.
	isRemoved := !r.membership.HasHost(r.environment.Host)
	isOutgoing := r.membership.IsJoint() && findHost(r.membership.Voters, r.environment.Host) < 0
	t.isHolding = true
	if isOutgoing || isRemoved && r.commit < r.log.last {
		return
	}
	r.sendTimeoutNow(target)
	if isRemoved {
		r.endLeadership()
		r.setRemoved(true)
	}
}

// hasWorkBeforeTransfer reports whether a term that is only a few round trips old has reads or a promotion in progress.
// A successor starts both from the beginning, so terms that always ended sooner would never finish them.
func (r *Replica) hasWorkBeforeTransfer() bool {
	e := r.environment
	l := r.leadership
	age := e.Now - l.startedAt
	if r.isLastResort() || age >= min(4*e.RetryInterval+e.GetHeartbeatInterval(), e.ElectionTimeout) {
		return false
	}
	l.transfer.readRound = cmp.Or(l.transfer.readRound, l.reads.round+1)
	if len(l.reads.pending) > 0 && l.reads.pending[0].round < l.transfer.readRound {
		return true
	}
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		isAwaiting := r.isAwaitingPromotion(wire.Member{Host: f.link.Host, Replica: f.replica})
		return isAwaiting && f.mode != modeSnapshot && r.isResponsive(f)
	})
}

// sendTimeoutNow follows the last append on the same lane without waiting for its acknowledgement. The target's
// campaign stores those entries together with its term.
func (r *Replica) sendTimeoutNow(target *follower) {
	e := r.environment
	t := &r.leadership.transfer
	if t.target == 0 {
		target.link.Load += r.weight
	}
	t.target = target.link.Host
	t.timeoutSent = true
	t.deadline = e.Now + transferTimeout.ToDuration(e.ElectionTimeout)
	r.sealStream()
	SendTo(r, target.link, target.replica, target.getLane(), wire.TimeoutNow{
		Last: r.getLastPosition(), Pinned: t.pinned, LeaderZones: r.discovery.leaderZones,
	})
	e.Await(target.link)
}

// isEligible reports whether f may be given the leadership now. Every response says whether its state machine can serve,
// so that is known before its first heartbeat response of the term.
func (r *Replica) isEligible(f *follower) bool { return f.canApply && r.mayBecomeEligible(f) }

// mayBecomeEligible also holds for a follower that has not answered yet, or whose state machine has a backlog and has not
// been stuck for long enough to count as faulty.
func (r *Replica) mayBecomeEligible(f *follower) bool {
	return f.level != policy.LevelLastResort && !f.link.Suspected && f.link.Priority != wire.PriorityIneligible &&
		slices.Contains(r.membership.Voters, wire.Member{Host: f.link.Host, Replica: f.replica})
}

// selectSuccessor returns the caught-up voter whose host has the highest priority, is preferred, and has the least load, or nil.
// A late voter is chosen last, because a transfer to a failed host holds proposals until that is suspected.
// A deferred voter is chosen only if there is no other.
func (r *Replica) selectSuccessor() *follower { return r.selectSuccessorAmong(r.isCaughtUp) }

func (r *Replica) selectSuccessorAmong(isCandidate func(*follower) bool) (best *follower) {
	var bestRank successorRank
	for _, f := range r.leadership.followers {
		if rank := r.rankSuccessor(f); r.isEligible(f) && isCandidate(f) &&
			(best == nil || slices.Compare(rank[:], bestRank[:]) < 0) {
			best = f
			bestRank = rank
		}
	}
	return best
}

// successorRank orders the followers lexicographically, the best first.
type successorRank [6]int

func (r *Replica) rankSuccessor(f *follower) successorRank {
	rank := successorRank{0: int(f.level), 2: -int(f.link.Priority), 5: f.link.Load}
	if !r.isPreferredLeader(f.link.Host) {
		rank[4] = 1
	}
	switch {
	case !r.isLate(f):
	case r.environment.Priority == wire.PrioritySlow: // healthy followers look late too, so their priority comes first
		rank[3] = 1
	default:
		rank[1] = 1
	}
	return rank
}

// isLate reports whether f lacks committed entries, has missed a heartbeat, or has left an append unanswered for a
// fifth of a round of heartbeats.
func (r *Replica) isLate(f *follower) bool {
	now := r.environment.Now
	interval := r.environment.GetRoundInterval()
	return f.behind || r.hasMissedHeartbeat(f) || len(f.inflight) > 0 && now-f.progressAt >= interval/5
}

// hasRecentContact reports whether f has answered as recently as a healthy follower of a host that is not idle.
func (r *Replica) hasRecentContact(f *follower) bool {
	return r.environment.Now-f.getContactTime() < 3*r.environment.GetRoundInterval()/2
}

// hasMissedHeartbeat reports whether f has been silent since a heartbeat that is at least half a round old. Silence
// alone proves nothing, because an idle host omits rounds.
func (r *Replica) hasMissedHeartbeat(f *follower) bool {
	e := r.environment
	l := r.leadership
	sentAt, previousSentAt := l.heartbeatAt, l.previousHeartbeatAt
	if f.isSupporting() {
		sentAt, previousSentAt = f.link.exchange.sentAt, f.link.exchange.previousSentAt
	}
	if e.Now-sentAt < e.GetRoundInterval()/2 {
		sentAt = previousSentAt
	}
	return f.getContactTime() < sentAt && !r.hasRecentContact(f)
}
