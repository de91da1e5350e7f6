package raft

import (
	"slices"

	policy "github.com/lorimer-scheduling/termraft/internal/leadership"
)

// Package leadership decides who may lead. This file collects the facts for it, and holds the questions that the
// protocol asks about the result.

// SetFaults records the faults of the running replica. Stop clears them.
func (r *Replica) SetFaults(faults policy.ReplicaFaults) { r.faults = faults }

// SetApplyFault is SetFaults for a fault of the state machine that has just occurred.
func (r *Replica) SetApplyFault() { r.faults.HasApplyFault = true }

// HasApplyFault reports whether the state machine has halted, is stuck or cannot be restored.
func (r *Replica) HasApplyFault() bool { return r.faults.HasApplyFault }

// GetEligibility returns the replica's current right to lead.
func (r *Replica) GetEligibility() policy.Eligibility {
	e := r.environment
	facts := policy.Facts{
		ReplicaFaults: r.faults, HostPriority: e.Priority, HasDiskFault: e.DiskFaulty,
		IsNonVoter:            !slices.Contains(r.membership.Voters, r.getSelf()),
		IsRecoveryUnconfirmed: r.leadership == nil && r.isRecoveryUnconfirmed(),
		FailedUntil:           max(r.abstainUntil, r.timer.resignedUntil),
	}
	if r.IsReplaying() {
		facts.BacklogTimeouts = float64(e.Now-r.startedAt) / float64(e.ElectionTimeout)
	}
	return policy.Evaluate(&facts)
}

// isReportedIneligible returns wire.HeartbeatResponse.LeadershipIneligible. The leader gets the other facts from CanApply,
// from its membership, and from the priority in each frame. A fact that reaches it in none of these ways must be passed
// here too, or the leader keeps sending TimeoutNow to a replica that ignores it, and holds its proposals meanwhile.
func (r *Replica) isReportedIneligible() bool {
	return policy.Evaluate(&policy.Facts{ReplicaFaults: r.faults}).Level != policy.LevelEligible
}

func (r *Replica) isLastResort() bool { return r.GetEligibility().Level == policy.LevelLastResort }

// campaignCause is the occasion of a campaign.
type campaignCause uint8

const (
	causeNoLeader campaignCause = iota
	causeSuspectedLeader
	causeTransfer
)

// canCampaign reports whether the replica may begin a campaign for cause.
func (r *Replica) canCampaign(cause campaignCause) bool {
	eligibility := r.GetEligibility()
	canServe := eligibility.Level != policy.LevelLastResort
	switch {
	case cause == causeTransfer: // the leader has just replicated to it, whatever failed before
		return canServe
	case r.environment.Now < eligibility.BarredUntil:
		return false
	case cause == causeSuspectedLeader:
		return (canServe || r.timer.mustCampaign) && r.canReachQuorum()
	}
	return r.timer.mustCampaign || r.IsVoter() && !r.state.Removed
}

// shouldHandOver reports whether the leader should give way to a follower.
func (r *Replica) shouldHandOver() bool {
	level := r.GetEligibility().Level
	if level != policy.LevelDeferred {
		return level == policy.LevelLastResort
	}
	successor := r.selectSuccessor()
	return successor != nil && successor.level == policy.LevelEligible
}
