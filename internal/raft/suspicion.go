package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// A follower whose leader is suspected keeps following it, but is no longer sticky, and asks for pre-votes. A wrong
// suspicion is therefore harmless unless a majority shares it, and then costs one election.

func (r *Replica) isLeaderSuspected() bool {
	return r.following.leader != nil && r.following.leader.Suspected
}

// ShouldForward reports whether a proposal is to be forwarded now. One that is sent to a suspected leader is lost if the
// route changes, and its call then has no result before the deadline.
func (r *Replica) ShouldForward() bool { return r.CanForward() && !r.isLeaderSuspected() }

// HandleSuspicion reacts to a change of link.Suspected. It reports whether a Flush is due.
func (r *Replica) HandleSuspicion(link *Link) bool {
	r.refreshLeaderContact()
	switch {
	case r.leadership != nil:
		r.leaveFastPath()
		return r.handleFollowerSuspicion(link)
	case r.timer.awaited == link && link.Suspected:
		r.expireLeader()
	case r.following.leader != link:
		return false
	case link.Suspected:
		r.scheduleEarlyPreVote()
		r.reconsiderPreVote()
	default:
		r.campaign = nil
		r.timer = electionTimer{deadline: r.following.contactAt + r.getLeaderTimeout()}
	}
	return true
}

// handleFollowerSuspicion is HandleSuspicion for a leader.
func (r *Replica) handleFollowerSuspicion(link *Link) bool {
	f := r.leadership.findFollower(link.Host)
	if t := &r.leadership.transfer; link.Suspected && t.target == link.Host && !t.pinned && !t.timeoutSent {
		*t = transfer{}
		r.YieldToBetterHost()
		return true
	}
	switch {
	case f == nil:
		return false
	case !link.Suspected && len(f.inflight) > 0:
		f.behind = true // a change of route loses the appends in flight
		r.tickReplication(f)
	case link.Suspected && r.isCommitWaitingFor(f):
		r.recordStall(f)
	default:
		return r.leadership.transfer.deadline != 0
	}
	return true
}

func (r *Replica) isCommitWaitingFor(f *follower) bool {
	return f.match <= r.commit && r.commit < r.log.last
}

// recordStall notes that the entries to f do not pass. It may end the leadership.
func (r *Replica) recordStall(f *follower) {
	f.stallCount++
	if f.hasStalledRepeatedly() && !r.hasQuorumWithoutStalls() {
		r.resignToFollowers()
	}
}

func (f *follower) hasStalledRepeatedly() bool { return f.stallCount >= 2 }

// hasQuorumWithoutStalls does not require that the stalls of different links overlap, since a reconnect ends each at once.
func (r *Replica) hasQuorumWithoutStalls() bool {
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		f := r.leadership.findVoter(voter)
		return voter == r.getSelf() || f != nil && f.link.isAnswering() && !f.hasStalledRepeatedly()
	})
}

// canReachQuorum reports whether this host and the hosts that answer are a quorum.
func (r *Replica) canReachQuorum() bool {
	e := r.environment
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		return voter.Host == e.Host || e.GetLink(voter.Host).isAnswering()
	})
}

// resignToFollowers ends a leadership whose entry has stalled twice, if the followers are a quorum without it. They
// cannot notice that themselves where each new connection passes a probe, but no entry.
func (r *Replica) resignToFollowers() {
	l := r.leadership
	if !hasQuorum(r.membership, func(voter wire.Member) bool {
		f := l.findVoter(voter)
		return f != nil && r.isResponsive(f)
	}) {
		return
	}
	for _, f := range l.followers {
		SendTo(r, f.link, f.replica, wire.LaneControl, wire.Resignation{})
	}
	r.endLeadership()
	r.timer.resignedUntil = r.timer.deadline
}

// maxSuspicionQueries bounds the groups that ask their members about one suspicion. One query reaches all groups of a host.
const maxSuspicionQueries = 256

// scheduleEarlyPreVote queries the members while it waits for its turn. That makes them probe the leader, whose silence
// they cannot notice unless something waits for it.
func (r *Replica) scheduleEarlyPreVote() {
	stagger := r.computeStagger()
	r.timer.deadline = r.environment.Now + stagger
	if leader := r.following.leader; stagger > 0 && leader.MemberQueryCount < maxSuspicionQueries {
		leader.MemberQueryCount++
		r.sendMemberQueries()
	}
}

// startEarlyPreVote asks for pre-votes against a suspected leader. Each attempt is a new campaign, so that the grants
// which elect a leader were all given at about the same time.
func (r *Replica) startEarlyPreVote() {
	e := r.environment
	r.campaign = nil
	if r.canCampaign(causeSuspectedLeader) {
		r.startPreVote()
	}
	r.timer.failedCampaigns++
	backoff := min(e.RetryInterval<<min(r.timer.failedCampaigns/4, 6), maxSuspicionBackoff.ToDuration(e.ElectionTimeout))
	r.timer.deadline = e.Now + max(backoff, e.RetryInterval)
}

// AwaitLeader notes that a call depends on the leader, if that is another replica.
func (r *Replica) AwaitLeader() {
	if r.following.leader != nil {
		r.environment.Await(r.following.leader)
	}
}
