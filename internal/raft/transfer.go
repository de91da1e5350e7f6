package raft

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// transfer is a leadership transfer in progress. Proposals continue while the target catches up, and are held only
// from the TimeoutNow message on.
type transfer struct {
	deadline    time.Duration // zero if there is no transfer
	target      wire.HostID   // zero selects the best follower
	pinned      bool
	timeoutSent bool
	isHolding   bool // no proposal is admitted
}

// StepDown starts a transfer to the best follower, if the replica leads and has no transfer in progress.
func (r *Replica) StepDown() { r.startTransfer(0, false) }

// RequestTransfer asks the leader, if one is known, to transfer leadership to target.
func (r *Replica) RequestTransfer(target wire.HostID) {
	switch {
	case r.GetLeader() == target:
		if r.leadership != nil {
			r.leadership.pinned = true
		}
	case r.leadership != nil:
		r.startTransfer(target, true)
	case r.following.leader != nil:
		SendToLeader(r, wire.LaneControl, wire.TransferRequest{Target: target})
	}
}

// Rebalance starts a transfer if this host is slow, or if a follower's host leads at least two groups fewer than
// leaderCount, and reports whether it did. It leaves alone a leadership that a caller chose, and on a host that is not
// slow one that is recent or that awaits a member.
func (r *Replica) Rebalance(leaderCount int) bool {
	e, l := r.environment, r.leadership
	if l == nil || l.pinned || l.transfer.deadline != 0 || !e.Slow && e.Now-l.startedAt < 3*e.ElectionTimeout {
		return false
	}
	if !e.Slow && (r.group == wire.CatalogGroup || slices.ContainsFunc(l.followers, r.isReturnAwaited)) {
		return false
	}
	successor := r.selectSuccessor()
	if successor == nil || successor.link.Slow || !e.Slow && successor.link.LeaderCount+1 >= leaderCount {
		return false
	}
	if successor.jobsUnfit && !e.Slow {
		return false
	}
	successor.link.LeaderCount++
	r.startTransfer(successor.link.Host, false)
	return true
}

// isReturnAwaited reports whether f has failed, or has begun its rebuild, within the last ten election timeouts. Its
// host will probably take leaderships back, so a transfer to another host would have to be followed by a second one.
func (r *Replica) isReturnAwaited(f *follower) bool {
	e, l := r.environment, r.leadership
	awaitedSince := l.rebuildStartedAt
	if !r.isResponsive(f) {
		awaitedSince = max(f.contactAt, l.startedAt)
	} else if id := findVoterID(r.membership, f.link.Host); id == 0 || id == f.replica {
		return false
	}
	return e.Now-awaitedSince < 10*e.ElectionTimeout
}

// HasSuccessor reports whether a follower could take over now, or after it has answered the term's first entry.
func (r *Replica) HasSuccessor() bool {
	l := r.leadership
	return l != nil && slices.ContainsFunc(l.followers, func(f *follower) bool {
		isNew := f.contactAt == 0 && !f.link.Down && r.environment.Now-l.startedAt < r.environment.ElectionTimeout/2
		return r.isEligible(f) && (isNew || r.isResponsive(f))
	})
}

func (r *Replica) startTransfer(target wire.HostID, pinned bool) {
	if l := r.leadership; l != nil && l.transfer.deadline == 0 {
		l.transfer = transfer{
			deadline: r.environment.Now + r.environment.ElectionTimeout/2, target: target, pinned: pinned,
		}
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
		return
	}
	if t.timeoutSent || r.commit < l.firstIndex {
		return
	}
	if t.target == 0 {
		target = r.selectSuccessor()
	}
	if target == nil || !r.isEligible(target) || !r.isCaughtUp(target) || target.next <= r.log.last {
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

// sendTimeoutNow follows the last append on the same lane without waiting for its acknowledgement. The target's
// campaign stores those entries together with its term.
func (r *Replica) sendTimeoutNow(target *follower) {
	e, t := r.environment, &r.leadership.transfer
	if t.target == 0 {
		target.link.LeaderCount++
	}
	t.target, t.timeoutSent, t.deadline = target.link.Host, true, e.Now+e.ElectionTimeout/2
	SendTo(r, target.link, target.replica, wire.LaneData, wire.TimeoutNow{
		Last: r.log.getLastPosition(), Pinned: t.pinned,
	})
}

func (r *Replica) isEligible(f *follower) bool {
	return !f.unfit && !f.link.Unavailable &&
		slices.Contains(r.membership.Voters, wire.Member{Host: f.link.Host, Replica: f.replica})
}

// selectSuccessor returns the caught-up voter whose host leads the fewest groups, or nil. A slow host is chosen later.
// A late voter is chosen last, because a transfer to a failed host holds proposals until it times out.
// A voter whose jobs fail is chosen only if there is no other.
func (r *Replica) selectSuccessor() (best *follower) {
	bestRank := 0
	for _, f := range r.leadership.followers {
		rank := 0
		if r.isLate(f) {
			rank = 2
		} else if f.link.Slow {
			rank = 1
		}
		if f.jobsUnfit {
			rank += 3
		}
		if r.isEligible(f) && r.isCaughtUp(f) &&
			(best == nil || cmp.Or(rank-bestRank, cmp.Compare(f.link.LeaderCount, best.link.LeaderCount)) < 0) {
			best, bestRank = f, rank
		}
	}
	return best
}

// isLate reports whether f lacks committed entries, has missed a heartbeat, or has left an append unanswered for a
// fifth of a round of heartbeats.
func (r *Replica) isLate(f *follower) bool {
	now, interval := r.environment.Now, r.environment.GetRoundInterval()
	return f.behind || r.hasMissedHeartbeat(f) || len(f.inflight) > 0 && now-f.progressAt >= interval/5
}

// hasRecentContact reports whether f has answered as recently as a healthy follower of a host that is not idle.
func (r *Replica) hasRecentContact(f *follower) bool {
	return r.environment.Now-f.contactAt < 3*r.environment.GetRoundInterval()/2
}

// hasMissedHeartbeat reports whether f has been silent since a heartbeat that is at least half a round old. Silence
// alone proves nothing, because an idle host omits rounds.
func (r *Replica) hasMissedHeartbeat(f *follower) bool {
	e, l := r.environment, r.leadership
	sentAt := l.heartbeatAt
	if e.Now-sentAt < e.GetRoundInterval()/2 {
		sentAt = l.previousHeartbeatAt
	}
	return f.contactAt < sentAt && !r.hasRecentContact(f)
}
