package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetHardState returns the current hard state, which may not be durable yet.
func (r *Replica) GetHardState() wire.HardState { return r.state }

// GetTerm returns the current term.
func (r *Replica) GetTerm() uint64 { return r.state.Term }

// GetCommit returns the commit index.
func (r *Replica) GetCommit() uint64 { return r.commit }

// GetCommitTerm returns the term of the entry at the commit index.
func (r *Replica) GetCommitTerm() uint64 { return r.log.getTerm(r.commit) }

// GetTermAt returns the term of the entry at index, which must be between the base and the last index.
func (r *Replica) GetTermAt(index uint64) uint64 { return r.log.getTerm(index) }

// GetBase returns the position that precedes the first entry of the log.
func (r *Replica) GetBase() wire.Position { return r.log.base }

// GetLastIndex returns the index of the last entry.
func (r *Replica) GetLastIndex() uint64 { return r.log.last }

// GetAppendedBytes returns the total size of the recovered entries and of all entries appended since, but for those
// that a leader has overwritten while they were in memory.
func (r *Replica) GetAppendedBytes() uint64 { return r.log.appendedBytes }

// GetMembership returns the latest membership in the log. It is empty, never nil, if the log is empty.
func (r *Replica) GetMembership() *wire.Membership { return r.membership }

// GetLinks returns the links to the other hosts of the latest membership.
func (r *Replica) GetLinks() []*Link { return r.links }

// IsLeader reports whether the replica leads.
func (r *Replica) IsLeader() bool { return r.leadership != nil }

// IsCampaigning reports whether the replica has no leader, and is asking for pre-votes or votes.
func (r *Replica) IsCampaigning() bool { return r.campaign != nil && r.following.leader == nil }

// IsVoter reports whether the latest membership lists this replica's id.
func (r *Replica) IsVoter() bool { return r.membership.HasVoter(r.getSelf()) }

// IsRemoved reports whether the replica was removed and no leader has contacted it since, or the group was destroyed.
func (r *Replica) IsRemoved() bool {
	return r.state.Removed || r.destroyedAt != 0 && r.destroyedAt <= r.commit
}

// GetCommittedMembership returns the membership at the commit index. It is empty, never nil, if that is zero.
func (r *Replica) GetCommittedMembership() *wire.Membership { return r.log.getMembershipAt(r.commit) }

// GetDurableID returns the replica's id, or zero while its hard state is being written.
func (r *Replica) GetDurableID() wire.ReplicaID {
	if !r.IsStateDurable() {
		return 0
	}
	return r.state.Replica
}

// IsLeaderOverdue reports whether the replica has been without a leader for longer than an election takes.
func (r *Replica) IsLeaderOverdue() bool {
	e, since := r.environment, r.timer.leaderlessSince
	return since != 0 && e.Now-since > leaderOverdueTimeout.ToDuration(e.ElectionTimeout) && !r.state.Removed
}

// IsRecovering reports whether the replica replaces one that lost data, and does not vote yet.
func (r *Replica) IsRecovering() bool {
	if r.log.last == 0 {
		return r.discovery.wasMember
	}
	return findVoterID(r.membership, r.environment.Host) != 0 && !r.IsVoter()
}

// GetLeader returns the host of the leader, or zero if none is known.
func (r *Replica) GetLeader() wire.HostID {
	switch {
	case r.leadership != nil:
		return r.environment.Host
	case r.following.leader != nil:
		return r.following.leader.Host
	}
	return 0
}

// GetLeaderLink returns the link to the leader, or nil unless another replica is known to lead.
func (r *Replica) GetLeaderLink() *Link { return r.following.leader }

// CanForward reports whether the replica follows a leader closely enough to see the result of a forwarded proposal.
// An empty replica does not, because it may yet join another lineage than that leader's.
func (r *Replica) CanForward() bool {
	return r.following.leader != nil && r.log.last > 0 && (r.following.synchronized || r.following.isKeepingUp)
}

// IsServingLeader reports whether the replica leads and has applied the first entry of its term.
func (r *Replica) IsServingLeader() bool {
	return r.leadership != nil && r.applied >= r.leadership.firstIndex && !r.leadership.isDestroying
}

// GetProgress returns the replication state of host and the time of its last message, as far as this replica knows.
func (r *Replica) GetProgress(host wire.HostID) (match uint64, contactAt time.Duration) {
	switch {
	case host == r.environment.Host:
		return r.log.durable, r.environment.Now
	case r.leadership != nil:
		if f := r.leadership.findFollower(host); f != nil {
			return r.getMatchWithPath(f), f.getContactTime()
		}
	case host == r.GetLeader():
		return r.following.leaderCommit, r.following.contactAt
	}
	return 0, 0
}

// LeaderlessReason says why a replica cannot get a leader.
type LeaderlessReason uint8

// The reasons why a replica has no leader.
const (
	LeaderlessNone LeaderlessReason = iota
	// too many voters answer with replica ids that the membership does not list
	LeaderlessLostMajority
	LeaderlessUnaccepted // the replica has a new id, and there is no leader to accept it
	// the replica has no entries, others have, and there is no leader to send them
	LeaderlessEmpty
	// a host leads another lineage, for example after a recovery without this host
	LeaderlessForeignLeader
	LeaderlessLostGroup    // no member has any entry
	LeaderlessHaltedVoters // the voters that have neither halted nor lost their data are no quorum
	LeaderlessNotVoter     // a learner or non-voter cannot campaign, and so cannot find out why there is no leader
)

// GetLeaderlessReason returns what keeps a leaderless replica from getting a leader, if waiting will not remove it.
func (r *Replica) GetLeaderlessReason() LeaderlessReason {
	isOverdue := r.IsLeaderOverdue()
	switch {
	case r.GetLeader() != 0 || r.state.Removed:
		return LeaderlessNone
	case r.timer.foundForeignLeader:
		return LeaderlessForeignLeader
	case r.timer.lostMajority:
		return LeaderlessLostMajority
	case r.timer.needsHaltedVoters:
		return LeaderlessHaltedVoters
	case r.IsLost():
		return LeaderlessLostGroup
	case isOverdue && r.IsRecovering():
		if r.log.last == 0 {
			return LeaderlessEmpty
		}
		return LeaderlessUnaccepted
	case r.log.last == 0 && isOverdue && r.discovery.foundGroup:
		return LeaderlessEmpty
	case r.log.last > 0 && isOverdue && r.membership.HasHost(r.environment.Host) && !r.IsVoter():
		return LeaderlessNotVoter
	}
	return LeaderlessNone
}

// RecordForeignLeader notes that another lineage has a leader, unless this one has too.
func (r *Replica) RecordForeignLeader() { r.timer.foundForeignLeader = r.GetLeader() == 0 }

// GetLeaderTerm returns the term that the replica leads, or zero.
func (r *Replica) GetLeaderTerm() uint64 {
	if r.IsLeader() {
		return r.GetTerm()
	}
	return 0
}

// CountBatches returns the number of sent and received batches that the host holds.
func (e *Environment) CountBatches() int {
	return e.sender.sent.GetLength() + e.receiver.live.GetLength()
}
