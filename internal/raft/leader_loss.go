package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// LeaderLoss is the reason why a replica has stopped following its last leader. It is only for the log.
type LeaderLoss uint8

// The reasons. Those from LeaderLossHostDown on are failures.
const (
	LeaderLossNone LeaderLoss = iota // the replica has had no leader since its start
	LeaderLossRequestedTransfer
	LeaderLossIneligibleHost
	LeaderLossSlowHost
	LeaderLossHandover
	LeaderLossNewerTerm
	LeaderLossResignation // also seen by a third replica, if it precedes the vote request of a handover
	LeaderLossHostDown
	LeaderLossSuspicion
	LeaderLossTimeout
	LeaderLossOwnResignation
	LeaderLossCount
)

// ExplainLeaderLoss returns why leader, which led term at the previous Flush, no longer does.
func (r *Replica) ExplainLeaderLoss(leader wire.HostID, term uint64) LeaderLoss {
	e := r.environment
	if r.state.Removed {
		return LeaderLossNone
	}
	if leader == e.Host {
		if r.state.Term > term {
			return LeaderLossNewerTerm
		}
		return LeaderLossOwnResignation
	}
	switch link := e.GetLink(leader); {
	case r.campaign != nil && r.campaign.request.Transfer:
		return r.explainTransfer(link)
	case link.Down:
		return LeaderLossHostDown
	case link.Suspected:
		return LeaderLossSuspicion
	case r.state.Term > term:
		return LeaderLossNewerTerm
	case r.following.contactAt != 0 && e.Now-r.following.contactAt >= e.ElectionTimeout:
		return LeaderLossTimeout
	}
	return LeaderLossResignation
}

func (r *Replica) explainTransfer(leader *Link) LeaderLoss {
	switch {
	case r.campaign.pinned:
		return LeaderLossRequestedTransfer
	case leader.Priority == wire.PriorityIneligible:
		return LeaderLossIneligibleHost
	case leader.Priority == wire.PrioritySlow:
		return LeaderLossSlowHost
	}
	return LeaderLossHandover
}
