package raft

import (
	"cmp"
	"time"

	policy "github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// electionTimer decides when a replica that does not lead acts next. It is reset whenever a leader is found.
type electionTimer struct {
	deadline time.Duration
	// leaderlessSince is when the replica started or lost its last leader.
	leaderlessSince time.Duration
	// failedCampaigns counts the campaigns since the last known leader. It scales the backoff.
	failedCampaigns uint
	// yielded says that the replica has postponed its campaign for another candidate since it last started one.
	yielded bool
	// mustCampaign says that the replica refused a vote because its log is newer, so it campaigns whatever its role.
	mustCampaign bool
	// awaited is the candidate that got this replica's vote.
	awaited *Link
	refused *refusedPreVote // the latest
	// resignedUntil delays the campaigns of a leader that has resigned because its entries did not arrive.
	resignedUntil time.Duration
	// callReportedAt is the time of the last query of sendWaitingCallQueries, or zero.
	callReportedAt time.Duration
	// awaitedUntil is the end of IsCampaignAwaited.
	awaitedUntil time.Duration
	// lostMajority says that the last campaign found too many replaced replica ids to reach a quorum.
	lostMajority bool
	// needsHaltedVoters says that a campaign found no quorum without the voters that have halted.
	needsHaltedVoters bool
	// foundForeignLeader says that a host leads a group with this id and another lineage.
	foundForeignLeader bool
}

// GetDeadline returns the time at which the loop must call HandleDeadline.
func (r *Replica) GetDeadline() time.Duration { return max(r.timer.deadline, r.environment.ResumeAt) }

// HandleDeadline runs the election timer, whose deadline has passed.
func (r *Replica) HandleDeadline() {
	e := r.environment
	r.refreshLeaderContact()
	switch {
	case r.timer.deadline > e.Now:
	case r.isLeaderSuspected() && e.Now < r.following.contactAt+e.ElectionTimeout:
		r.startEarlyPreVote()
	case r.following.leader != nil || r.timer.awaited != nil:
		r.expireLeader()
	case r.campaign != nil && e.Now < r.campaign.expiresAt:
		r.sendVoteRequests(true)
	default:
		r.attemptElection()
	}
}

func (r *Replica) attemptElection() {
	e := r.environment
	if r.campaign != nil {
		r.timer.failedCampaigns++
	}
	if r.IsRetained() || !r.state.Removed && (r.campaign != nil || r.IsLeaderOverdue() || !r.IsVoter()) {
		r.sendMemberQueries()
	}
	if r.canCampaign(causeNoLeader) {
		r.startPreVote()
		return
	}
	r.campaign = nil
	r.timer.deadline = e.Now + e.ElectionTimeout
	if e.Now < r.GetEligibility().BarredUntil {
		r.timer.deadline = e.Now + e.GetHeartbeatInterval()
	}
}

// HandleHostTermination expires the election timer if the replica is waiting for the host of link, which is down or has
// restarted. Pre-vote makes a wrong report harmless. A leader does not hand over to that host before it has answered a
// heartbeat again.
func (r *Replica) HandleHostTermination(link *Link) {
	if r.leadership != nil {
		if f := r.leadership.findFollower(link.Host); f != nil {
			f.level = policy.LevelLastResort
			f.canApply = false
		}
	}
	if r.following.leader == link || r.timer.awaited == link {
		r.expireLeader()
	}
}

// expireLeader clears stickiness and schedules a campaign.
func (r *Replica) expireLeader() {
	r.refreshLeaderContact()
	e := r.environment
	r.timer.leaderlessSince = cmp.Or(r.timer.leaderlessSince, e.Now)
	r.timer.deadline = e.Now + r.computeStagger()
	if r.log.last > 0 && r.IsVoter() && r.GetEligibility().Level != policy.LevelEligible {
		r.timer.deadline += deferredCampaignDelay.ToDuration(e.ElectionTimeout)
	}
	if r.following.leader != nil {
		r.campaign = nil // a challenge, whose backoff must not carry over
		r.timer.failedCampaigns = 0
	}
	r.following.leader = nil
	r.timer.awaited = nil
}

// computeStagger returns how long this replica lets others campaign first. The order differs by group and term, so
// that split votes are rare and the groups of a failed host spread out.
func (r *Replica) computeStagger() time.Duration {
	rank := 0
	for _, link := range r.links {
		if link != r.following.leader && link.getPriority() != wire.PriorityIneligible && r.isOutrankedBy(link) &&
			findHost(r.membership.Voters, link.Host) >= 0 {
			rank++
		}
	}
	return time.Duration(rank) * r.getStaggerStep()
}

func (r *Replica) getStaggerStep() time.Duration {
	return staggerStep.ToDuration(r.environment.ElectionTimeout)
}

// isOutrankedBy reports whether the replica on the host of link campaigns before this one.
func (r *Replica) isOutrankedBy(link *Link) bool {
	if link.Priority != r.environment.Priority {
		return link.Priority > r.environment.Priority
	}
	if isWithheld := r.isWithheld(link.WithheldPermille); isWithheld != r.isWithheld(r.environment.WithheldPermille) {
		return !isWithheld
	}
	if isPreferred := r.isPreferredLeader(link.Host); isPreferred != r.isPreferredLeader(r.environment.Host) {
		return isPreferred
	}
	seed := mixBits(uint64(r.group)) + r.state.Term
	return mixBits(mixBits(seed)+uint64(link.Host)) < mixBits(mixBits(seed)+uint64(r.environment.Host))
}

// mixBits is a bijective hash of value.
func mixBits(value uint64) uint64 {
	for range 2 {
		value = (value ^ value>>31) * 0x9e3779b97f4a7c15
	}
	return value ^ value>>29
}
