package raft

import (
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

// Rebalance starts a transfer if a follower's host leads at least two groups fewer than this one, and reports whether
// it did. It leaves alone a leadership that is recent or that a caller chose.
func (r *Replica) Rebalance() bool {
	e, l := r.environment, r.leadership
	if l == nil || l.pinned || l.transfer.deadline != 0 || e.Now-l.startedAt < 3*e.ElectionTimeout {
		return false
	}
	successor := r.selectSuccessor()
	if successor == nil || successor.link.LeaderCount+1 >= e.LeaderCount {
		return false
	}
	r.startTransfer(successor.link.Host, false)
	return true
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
		l.transfer = transfer{deadline: r.environment.Now + r.environment.ElectionTimeout/2, target: target, pinned: pinned}
	}
}

func (r *Replica) advanceTransfer() {
	l := r.leadership
	t := &l.transfer
	if t.deadline == 0 {
		return
	}
	target := l.findFollower(t.target)
	if r.environment.Now >= t.deadline || t.target != 0 && (target == nil || target.link.Down) {
		*t = transfer{}
		return
	}
	if t.timeoutSent || r.commit < l.firstIndex {
		return
	}
	if t.target == 0 {
		target = r.selectSuccessor()
	}
	if target != nil && r.isEligible(target) && r.isCaughtUp(target) && target.next > r.log.last {
		r.sendTimeoutNow(target)
	}
}

// sendTimeoutNow follows the last append on the same lane without waiting for its acknowledgement. The target's
// campaign stores those entries together with its term.
func (r *Replica) sendTimeoutNow(target *follower) {
	e, t := r.environment, &r.leadership.transfer
	t.target, t.timeoutSent, t.deadline = target.link.Host, true, e.Now+e.ElectionTimeout/2
	target.link.LeaderCount++
	SendTo(r, target.link, target.replica, wire.LaneData, wire.TimeoutNow{
		Last: r.log.getLastPosition(), Pinned: t.pinned,
	})
}

func (r *Replica) isEligible(f *follower) bool {
	return !f.unfit && !f.link.Unavailable &&
		slices.Contains(r.membership.Voters, wire.Member{Host: f.link.Host, Replica: f.replica})
}

// selectSuccessor returns the caught-up voter whose host leads the fewest groups, or nil. A voter that has missed a
// heartbeat is chosen last, because a transfer to a failed host holds proposals until it times out.
func (r *Replica) selectSuccessor() *follower {
	isRecent := func(f *follower) bool {
		return r.environment.Now-f.contactAt < 3*r.environment.GetHeartbeatInterval()/2
	}
	var best *follower
	for _, f := range r.leadership.followers {
		if !r.isEligible(f) || !r.isCaughtUp(f) {
			continue
		}
		if best == nil || isRecent(f) && !isRecent(best) ||
			isRecent(f) == isRecent(best) && f.link.LeaderCount < best.link.LeaderCount {
			best = f
		}
	}
	return best
}
