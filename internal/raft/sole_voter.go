package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// IsSoleVoter reports whether this replica is a quorum by itself, so that it may hold the only copy of a committed entry.
func (r *Replica) IsSoleVoter() bool {
	return r.membership != nil && len(r.membership.Voters) == 1 &&
		hasQuorum(r.membership, func(voter wire.Member) bool { return voter == r.getSelf() })
}
