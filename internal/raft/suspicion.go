package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// A follower whose leader is suspected keeps following it, but is no longer sticky, and asks for pre-votes. A wrong
// suspicion is therefore harmless unless a majority shares it, and then costs one election.

func (r *Replica) isLeaderSuspected() bool {
	return r.following.leader != nil && r.following.leader.Suspected
}

// HandleSuspicion reacts to a change of link.Suspected. It reports whether a Flush is due.
func (r *Replica) HandleSuspicion(link *Link) bool {
	switch {
	case r.leadership != nil:
		return r.leadership.transfer.deadline != 0
	case r.timer.awaited == link && link.Suspected:
		r.expireLeader()
	case r.following.leader != link:
		return false
	case link.Suspected:
		r.scheduleChallenge()
	default:
		r.campaign = nil
		r.timer = electionTimer{deadline: r.following.contactAt + r.environment.ElectionTimeout}
	}
	return true
}

// scheduleChallenge queries the members while it waits for its turn. That makes them probe the leader, whose silence
// they cannot notice unless something waits for it.
func (r *Replica) scheduleChallenge() {
	stagger := r.computeStagger()
	r.timer.deadline = r.environment.Now + stagger
	if stagger > 0 {
		r.sendMemberQueries()
	}
}

// challengeLeader asks for pre-votes against a suspected leader. Each attempt is a new campaign, so that the grants
// which elect a leader were all given at about the same time.
func (r *Replica) challengeLeader() {
	e := r.environment
	r.campaign = nil
	canReachQuorum := hasQuorum(r.membership, func(voter wire.Member) bool {
		return voter.Host == e.Host || e.GetLink(voter.Host).isAnswering()
	})
	if canReachQuorum && (r.canServe() || r.timer.mustCampaign) && !e.DiskFaulty && e.Now >= r.abstainUntil {
		r.startPreVote()
	}
	r.timer.failedCampaigns++
	backoff := min(e.RetryInterval<<min(r.timer.failedCampaigns/4, 6), e.ElectionTimeout/4)
	r.timer.deadline = e.Now + max(backoff, e.RetryInterval)
}

// AwaitLeader notes that a call depends on the leader, if that is another replica.
func (r *Replica) AwaitLeader() {
	if r.following.leader != nil {
		r.environment.Await(r.following.leader)
	}
}
