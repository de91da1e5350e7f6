package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// offers controls whether a leader offers its snapshot.
type offers struct {
	neededAt time.Duration // the last time that a follower needed the snapshot
	// requiresRelease says that an unconfirmed snapshot is offered only while isReleased is set.
	requiresRelease bool
	// These describe the stored snapshot.
	isConfirmed, isReleased bool
	// allowsStreams says that a checkpoint may be offered; see SetStreamsAllowed.
	allowsStreams bool
}

// prepareOffer records that a follower needs the snapshot, and reports whether it can be offered now.
func (r *Replica) prepareOffer() bool {
	r.offers.neededAt = r.environment.Now
	if r.snapshot.IsCheckpoint {
		r.snapshotRequested = true
	}
	return r.CanSendSnapshot() && (!r.offers.requiresRelease || r.IsSnapshotConfirmed() || r.offers.isReleased)
}

// describeOffer returns the stored snapshot without the provenance that is local to this replica.
func (r *Replica) describeOffer() wire.Snapshot {
	snapshot := r.snapshot
	snapshot.StagedID, snapshot.DatabaseTagID = 0, 0
	snapshot.Provenance = wire.Provenance{IsConfirmed: r.IsSnapshotConfirmed() && r.environment.IsProtocol6Finalized}
	return snapshot
}

// CanSendSnapshot reports whether another replica may restore the stored snapshot.
func (r *Replica) CanSendSnapshot() bool {
	return r.snapshot.HasState() && (!r.state.Diverged || r.snapshot.FollowsDivergence)
}

// IsSnapshotConfirmed reports whether the stored snapshot was confirmed before it was stored, or by ConfirmSnapshot.
func (r *Replica) IsSnapshotConfirmed() bool { return r.snapshot.IsConfirmed || r.offers.isConfirmed }

// ConfirmSnapshot records, in memory, that a majority's hash covers the stored snapshot.
func (r *Replica) ConfirmSnapshot() { r.offers.isConfirmed = true }

// RequireSnapshotRelease sets whether the offers of an unconfirmed snapshot wait for SetSnapshotReleased.
func (r *Replica) RequireSnapshotRelease(isRequired bool) {
	r.offers.requiresRelease, r.offers.isReleased = isRequired, false
}

// SetSnapshotReleased sets whether the stored snapshot is offered although it is unconfirmed.
func (r *Replica) SetSnapshotReleased(isReleased bool) { r.offers.isReleased = isReleased }

// IsSnapshotNeeded reports whether a follower has needed the snapshot within the last election timeout.
func (r *Replica) IsSnapshotNeeded() bool {
	return r.offers.neededAt != 0 && r.environment.Now-r.offers.neededAt < r.environment.ElectionTimeout
}

func (r *Replica) isCaughtUpVoter(voter wire.Member) bool {
	f := r.leadership.findVoter(voter)
	return voter == r.getSelf() || f != nil && r.isCaughtUp(f) && !f.link.isDiskFull
}

// LacksCaughtUpQuorum reports whether the replica leads, and has no healthy majority until another one has caught up. A brief
// lag does not count, and neither does the time that the followers take to store the term's first entry.
func (r *Replica) LacksCaughtUpQuorum() bool {
	e, l := r.environment, r.leadership
	isHealthy := func(voter wire.Member) bool {
		f := l.findVoter(voter)
		return r.isCaughtUpVoter(voter) || f != nil && r.isReplicatingFrom(f, l.commitSamples[0]) && !f.link.isDiskFull
	}
	return l != nil && e.Now-l.startedAt >= maxFollowerLag.ToDuration(e.ElectionTimeout) && !hasQuorum(r.membership, isHealthy)
}

// ListCaughtUpQuorum returns the hosts of a leader and of its caught-up voters, or nil if they cannot commit by themselves.
func (r *Replica) ListCaughtUpQuorum() (hosts []wire.HostID) {
	if r.leadership == nil || !hasQuorum(r.membership, r.isCaughtUpVoter) {
		return nil
	}
	for _, voter := range r.membership.Voters {
		if r.isCaughtUpVoter(voter) {
			hosts = append(hosts, voter.Host)
		}
	}
	return hosts
}

// HasRequestedRepair reports whether the replica on host has asked this leader for a snapshot to replace its data.
func (r *Replica) HasRequestedRepair(host wire.HostID) bool {
	if r.leadership == nil {
		return false
	}
	f := r.leadership.findFollower(host)
	return f != nil && f.isDamaged
}

// GetDatabaseLimit returns wire.HardState.DatabaseLimit, which may not be durable yet.
func (r *Replica) GetDatabaseLimit() uint64 { return r.state.DatabaseLimit }

// SetDatabaseLimit sets wire.HardState.DatabaseLimit.
func (r *Replica) SetDatabaseLimit(index uint64) {
	r.stateDirty = r.stateDirty || r.state.DatabaseLimit != index
	r.state.DatabaseLimit = index
}

// SetDatabaseLost sets wire.HardState.DatabaseLost.
func (r *Replica) SetDatabaseLost(isLost bool) {
	r.stateDirty = r.stateDirty || r.state.DatabaseLost != isLost
	r.state.DatabaseLost = isLost
}

// SetDiverged sets wire.HardState.Diverged.
func (r *Replica) SetDiverged(hasDiverged bool) {
	r.stateDirty = r.stateDirty || r.state.Diverged != hasDiverged
	r.state.Diverged = hasDiverged
}

// SetHasReaders stores wire.HardState.HasReaders.
func (r *Replica) SetHasReaders(hasReaders bool) {
	r.stateDirty = r.stateDirty || r.state.HasReaders != hasReaders
	r.state.HasReaders = hasReaders
}

// GetDurableIndex returns the index of the last entry that is synced on this host.
func (r *Replica) GetDurableIndex() uint64 { return r.log.durable }

// RestoreCommit raises a leader's commit index to index, which was committed before the replica started. Only a leader
// is certain to hold the committed entries: another replica's log may have been rolled back.
func (r *Replica) RestoreCommit(index uint64) {
	if r.leadership != nil && index <= r.log.last {
		r.commit = max(r.commit, index)
	}
}
