// Package diagnosis derives a replica's lag and its unreachable members from its status, for packages admin and metrics.
package diagnosis

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Replica is a status and what follows from it.
type Replica struct {
	termraft.Status
	// ApplyLag counts the committed entries that the state machine has yet to apply.
	ApplyLag uint64
	// Peers has one element for each of Members. It is nil unless this replica leads.
	Peers []Peer
}

// Peer is what a leader knows about one member.
type Peer struct {
	// IsUnreachable says that the member has not answered for an election timeout.
	IsUnreachable bool
	// Lag counts the committed entries that a reachable member lacks.
	Lag uint64
}

// Inspect reads the published state of group. It does not involve the event loop.
func Inspect(group *termraft.Group, self termraft.HostID, electionTimeout time.Duration) Replica {
	now := time.Now()
	replica := Replica{Status: group.Status()}
	replica.ApplyLag = replica.CommitIndex - replica.AppliedIndex
	if replica.Role != termraft.Leader {
		return replica
	}
	term, isServing := group.CurrentTerm()
	if !isServing || term.Number() != replica.Term {
		return replica
	}
	// Match indexes are sampled together at each tick, so the leader's own is the reference that has their age.
	reference := replica.CommitIndex
	if member, isMember := FindMember(&replica.Status, self); isMember {
		reference = min(reference, member.MatchIndex)
	}
	replica.Peers = make([]Peer, len(replica.Members))
	for i, member := range replica.Members {
		if member.HostID != self && now.Sub(member.LastContact) > electionTimeout {
			replica.Peers[i].IsUnreachable = true
		} else if member.MatchIndex > 0 || now.Sub(term.StartedAt()) >= electionTimeout { // a new leader has yet to learn it
			replica.Peers[i].Lag = reference - min(reference, member.MatchIndex)
		}
	}
	return replica
}

// FindMember returns the member on host.
func FindMember(status *termraft.Status, host termraft.HostID) (termraft.Member, bool) {
	index := slices.IndexFunc(status.Members, func(member termraft.Member) bool { return member.HostID == host })
	if index < 0 {
		return termraft.Member{}, false
	}
	return status.Members[index], true
}

// IsLeaderless reports whether the replica is a member, or waits to become one, and knows no leader.
func (r *Replica) IsLeaderless() bool { return r.Leader == 0 && !r.Removed }

// GetReplicationLag returns the largest lag of a reachable member.
func (r *Replica) GetReplicationLag() (lag uint64) {
	for _, peer := range r.Peers {
		lag = max(lag, peer.Lag)
	}
	return lag
}

func (r *Replica) countVoters() (voterCount, unreachableCount int) {
	for i, peer := range r.Peers {
		if r.Members[i].Voter {
			voterCount++
			if peer.IsUnreachable {
				unreachableCount++
			}
		}
	}
	return voterCount, unreachableCount
}

// IsDegraded reports whether a voter is unreachable.
func (r *Replica) IsDegraded() bool {
	_, unreachableCount := r.countVoters()
	return unreachableCount > 0
}

// IsAtRisk reports whether so many voters are unreachable that one more failure would leave no majority.
func (r *Replica) IsAtRisk() bool {
	voterCount, unreachableCount := r.countVoters()
	return unreachableCount > 0 && voterCount-unreachableCount <= voterCount/2+1
}
