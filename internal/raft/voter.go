package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// grant is a vote that is sent once it is durable.
type grant struct {
	candidate *Link
	campaign  uint64
}

// refusedPreVote is a request that was refused only because the leader was not suspected.
type refusedPreVote struct {
	from       *Link
	envelope   wire.Envelope
	request    wire.VoteRequest
	receivedAt time.Duration
}

func (r *Replica) handleVoteRequest(from *Link, envelope *wire.Envelope, m wire.VoteRequest) {
	if r.haltErr != nil {
		SendTo(r, from, envelope.From, wire.LaneControl, wire.VoteResponse{Campaign: m.Campaign, IsHalted: true})
		return
	}
	if m.PreVote && r.log.last > 0 && !r.membership.HasHost(from.Host) {
		// The candidate queries the members only after its campaign has failed, by when its calls have timed out.
		r.HandleMemberQuery(from, envelope)
	}
	granted := r.decideVote(from, envelope, &m)
	if granted && !m.PreVote {
		r.grant = grant{candidate: from, campaign: m.Campaign}
		return
	}
	SendTo(r, from, envelope.From, wire.LaneControl, wire.VoteResponse{Campaign: m.Campaign, Granted: granted})
}

func (r *Replica) decideVote(from *Link, envelope *wire.Envelope, m *wire.VoteRequest) bool {
	e := r.environment
	hasNewerLog := r.getLastPosition().IsNewerThan(m.Last)
	// A candidate to which this replica has granted a pre-vote has raised its term, which ends the leadership anyway.
	wasGrantedPreVote := !m.PreVote && r.following.earlyCandidate == from
	if r.isSticky() && !m.Transfer && !wasGrantedPreVote {
		r.AwaitLeader()
		if m.PreVote {
			r.timer.refused = &refusedPreVote{from: from, envelope: *envelope, request: *m, receivedAt: e.Now}
		}
		return false
	}
	if r.isSticky() && !m.PreVote && envelope.Term <= r.state.Term {
		return false // the winner's first entries overtook its request, which must not force a campaign against it
	}
	if envelope.Term > r.state.Term {
		r.setTerm(envelope.Term)
		r.timer.awaited = nil
		r.timer.deadline = min(r.timer.deadline, e.Now+e.GetHeartbeatInterval()+r.computeStagger())
	}
	if hasNewerLog {
		r.requireCampaign()
		return false
	}
	if envelope.Term < r.state.Term || e.DiskFaulty {
		return false
	}
	if m.PreVote {
		r.following.earlyCandidate = from
		r.yieldTo(from, m)
		return true
	}
	if r.state.Vote != 0 && r.state.Vote != envelope.From || r.leadership != nil {
		return false
	}
	if r.state.Vote == 0 {
		r.state.Vote = envelope.From
		r.stateDirty = true
		r.campaign = nil
		r.timer.awaited = from
		r.timer.deadline = e.Now + e.ElectionTimeout
	}
	return true
}

// reconsiderPreVote answers a recent request again. Followers come to suspect a leader at slightly different times, and
// the first would otherwise wait for its next attempt.
func (r *Replica) reconsiderPreVote() {
	refused := r.timer.refused
	r.timer.refused = nil
	if refused != nil && r.environment.Now-refused.receivedAt < r.environment.RetryInterval {
		r.handleVoteRequest(refused.from, &refused.envelope, refused.request)
	}
}

// isSticky reports whether the replica has a leader that it believes to be alive.
func (r *Replica) isSticky() bool {
	r.refreshLeaderContact()
	e := r.environment
	return r.leadership != nil || r.following.leader != nil && !r.following.leader.Suspected &&
		(e.Now-r.following.contactAt < stickyLeaderTimeout.ToDuration(r.getLeaderTimeout()) || e.Now < e.ResumeAt)
}

// requireCampaign lets the newest log win: a replica that blocks a candidate must campaign itself, or the group stalls.
func (r *Replica) requireCampaign() {
	r.timer.mustCampaign = true
	if r.campaign != nil || r.leadership != nil || r.timer.awaited != nil {
		return
	}
	delay := r.computeStagger() / 2
	if r.isLastResort() {
		delay += r.environment.GetHeartbeatInterval()
	}
	if !r.isLeaderSuspected() {
		r.following.leader = nil
	}
	r.timer.deadline = min(r.timer.deadline, r.environment.Now+delay)
}

// yieldTo postpones the replica's own campaign after it has granted a pre-vote. It yields once per campaign, so that
// a candidate that cannot win does not hold it back for ever.
func (r *Replica) yieldTo(candidate *Link, m *wire.VoteRequest) {
	e := r.environment
	c := r.campaign
	isBetter := m.Last.IsNewerThan(r.getLastPosition()) || r.isOutrankedBy(candidate)
	if r.timer.yielded || c != nil && (!c.request.PreVote || !isBetter) {
		return
	}
	r.campaign = nil
	r.timer.yielded = true
	r.timer.deadline = max(r.timer.deadline, e.Now+2*r.getStaggerStep()+r.computeStagger())
}

func (r *Replica) sendGrant() {
	if r.grant.candidate != nil {
		response := wire.VoteResponse{Campaign: r.grant.campaign, Granted: true}
		SendTo(r, r.grant.candidate, r.state.Vote, wire.LaneControl, response)
		r.grant = grant{}
	}
}
