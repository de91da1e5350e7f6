package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StoreFirstEntry makes membership, which the catalog has recorded, the first entry of the log. It does nothing unless
// the log is empty and membership names this replica's id: a replica that has lost its log has another id, so no
// replica can begin the group twice.
func (r *Replica) StoreFirstEntry(membership *wire.Membership, isRunning bool) {
	if r.canBeginLog(membership) {
		r.beginLog([]wire.Entry{{
			Index: 1, Term: membership.Position.Term, Kind: wire.EntryMembership, Data: membership.AppendTo(nil),
		}}, isRunning)
	}
}

func (r *Replica) canBeginLog(membership *wire.Membership) bool {
	return r.log.last == 0 && membership.HasVoter(r.getSelf())
}

func (r *Replica) beginLog(entries []wire.Entry, isRunning bool) {
	if term := entries[len(entries)-1].Term; term > r.state.Term {
		r.setTerm(term)
	}
	for i := range entries {
		r.log.append(&entries[i])
	}
	r.refreshMembership()
	r.setRemoved(false)
	r.following = following{} // an empty replica follows any lineage
	r.applyTarget = 0
	r.discovery = discovery{}
	if isRunning {
		now := r.environment.Now
		r.timer = electionTimer{leaderlessSince: now, deadline: now + r.computeFirstCampaignDelay()}
	}
}

// IsDormant reports whether the replica has no log, no leader and no host to ask for one. Its timers then have nothing
// to do, until it gets a first entry, a hint or a message.
func (r *Replica) IsDormant() bool {
	return r.log.last == 0 && r.following.leader == nil && len(r.discovery.hint.Hosts) == 0
}

// computeFirstCampaignDelay rotates the order of the voters by group, so that leaders start evenly spread. The steps
// are long, because the voters get the first entry at different times.
func (r *Replica) computeFirstCampaignDelay() time.Duration {
	voters := r.membership.Voters
	rank := (findHost(voters, r.environment.Host) + len(voters) - int(uint64(r.group)%uint64(len(voters)))) %
		len(voters)
	return time.Duration(rank) * r.environment.ElectionTimeout
}

// RestoreID gives a replica that has just been deleted the id and the vote of its previous state.
func (r *Replica) RestoreID(previous *wire.HardState) {
	r.state.Replica = previous.Replica
	r.state.Vote = previous.Vote
}
