package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// DiskSpace limits the commands that a host's replicas append. See journal/full-disk.md.
type DiskSpace struct {
	// IsLimited says that the size of the volume is known. IsFull says that the host refuses commands.
	IsLimited, IsFull bool
	// AvailableBytes is the space for commands, and may be negative. A follower may exceed it by FollowerOvercommitBytes to
	// store the last entries of a leader that refuses commands, or to learn the results of its own proposals.
	AvailableBytes, FollowerOvercommitBytes int64
	// HeadroomBytes and IsScarce are those of task.SpaceReport.
	HeadroomBytes int64
	IsScarce      bool
	// AwaitsResults says that the recipient of the message being processed has proposals without a result.
	AwaitsResults bool
	// DelegatedCount is the part of Environment.ForwardedCount that was sent as a wire.Delegation.
	DelegatedCount int

	fullUntil     time.Duration
	fullLinkCount int
}

// IsNearlyFull reports whether less than twice the headroom is available.
func (s *DiskSpace) IsNearlyFull() bool { return s.IsLimited && s.AvailableBytes < 2*s.HeadroomBytes }

// hasSpaceFor counts all entries in memory as unwritten, which is an upper bound that needs no accounting.
func (e *Environment) hasSpaceFor(byteCount int64) bool {
	return !e.Space.IsLimited || int64(e.MemoryBytes+e.receiver.unwrittenBytes)+byteCount <= e.Space.AvailableBytes
}

// requireSpace reports whether size bytes fit. If not, the disk counts as full for at least one election timeout.
func (e *Environment) requireSpace(size int) bool {
	if e.hasSpaceFor(int64(size)) {
		return true
	}
	e.Space.IsFull = true
	e.Space.fullUntil = e.Now + e.ElectionTimeout
	return false
}

// UpdateDiskFull recomputes Space.IsFull after time has passed or Space has changed.
func (e *Environment) UpdateDiskFull() {
	e.Space.IsFull = !e.requireSpace(1) || e.Now < e.Space.fullUntil
}

// SetPeerDiskFull records whether the host of link refuses commands.
func (e *Environment) SetPeerDiskFull(link *Link, isFull bool) {
	if isFull && !link.isDiskFull {
		e.Space.fullLinkCount++
	} else if !isFull && link.isDiskFull {
		e.Space.fullLinkCount--
	}
	link.isDiskFull = isFull
}

// NeedsAvailableSpace reports whether a full disk refuses an entry of kind. All others may use the host's reserve.
func (r *Replica) NeedsAvailableSpace(kind wire.EntryKind) bool {
	return kind != wire.EntryNoop && kind != wire.EntryMembership && r.group != wire.CatalogGroup
}

// CheckSpace returns the reason why the leader has no disk space for size bytes of entries of kind, if there is one.
func (r *Replica) CheckSpace(kind wire.EntryKind, size int) wire.RejectionReason {
	switch {
	case !r.NeedsAvailableSpace(kind):
		return wire.RejectionNone
	case r.isLogAtLimit():
		return wire.RejectionDiskFull
	case r.environment.requireSpace(size) && !r.isRefusingCommands():
		return wire.RejectionNone
	case r.hasQuorumWithSpace() && r.selectSuccessor() != nil: // the next Tick hands over
		return wire.RejectionRetry
	}
	return wire.RejectionDiskFull
}

// SetSnapshotTooLarge records whether the replica's snapshot does not fit on the disk, even with the reserve.
func (r *Replica) SetSnapshotTooLarge(isTooLarge bool) { r.isSnapshotTooLarge = isTooLarge }

// isLogAtLimit reports whether the log cannot be compacted, and must leave the remaining space to the other groups.
func (r *Replica) isLogAtLimit() bool {
	return r.isSnapshotTooLarge && r.environment.Space.IsNearlyFull()
}

// isRefusingCommands reports whether the leader's disk is full, or whether full disks leave it without a majority.
func (r *Replica) isRefusingCommands() bool {
	space := &r.environment.Space
	return space.IsFull || space.fullLinkCount > 0 && r.dependsOnFullFollower()
}

func (r *Replica) dependsOnFullFollower() bool {
	isFull := func(f *follower) bool { return f.link.isDiskFull }
	return slices.ContainsFunc(r.leadership.followers, isFull) && !r.hasQuorumWithSpace()
}

func (r *Replica) hasQuorumWithSpace() bool {
	e := r.environment
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		if voter == r.getSelf() {
			return !e.Space.IsFull
		}
		f := r.leadership.findVoter(voter)
		return f != nil && !f.link.isDiskFull && !f.link.Down &&
			e.Now-max(f.getContactTime(), r.leadership.startedAt) < e.ElectionTimeout
	})
}

// canStoreMembership also holds for a caught-up voter with a full disk, so that a group can be moved off such hosts.
// A draining voter counts only if the other voters have no healthy quorum, because otherwise it may stop at any time.
func (r *Replica) canStoreMembership(voter wire.Member) bool {
	isNeeded := !hasQuorum(r.membership, r.isHealthyVoter)
	if e := r.environment; voter == r.getSelf() && (e.Space.IsFull || isNeeded) {
		return !e.DiskFaulty && r.canApply()
	}
	f := r.leadership.findVoter(voter)
	return r.isHealthyVoter(voter) || f != nil && (f.link.isDiskFull || isNeeded && f.canStoreWhileIneligible) && r.isServing(f)
}

// hasSpaceForAppend reports whether the follower can store size bytes, which are the new entries of m or, if m is a
// match search, the entries that it has refused.
func (r *Replica) hasSpaceForAppend(m *wire.Append, size int) bool {
	e := r.environment
	if e.hasSpaceFor(int64(size)) || r.group == wire.CatalogGroup {
		return true
	}
	needsSpace := func(entry wire.Entry) bool { return r.NeedsAvailableSpace(entry.Kind) }
	if len(m.Entries) > 0 && !slices.ContainsFunc(m.Entries, needsSpace) {
		return true
	}
	// A term's first entry and a membership change commit only after the commands that precede them.
	isNeeded := m.RefusesCommands || e.Space.AwaitsResults && !e.hasOnlyDelegatedAttempts()
	return e.requireSpace(size) || isNeeded && e.hasSpaceFor(int64(size)-e.Space.FollowerOvercommitBytes)
}

// LacksSpaceFor reports whether this host could not store an entry of kind, and so could not see it committed.
func (r *Replica) LacksSpaceFor(kind wire.EntryKind) bool {
	return (r.environment.Space.IsFull || r.isLogAtLimit() && r.IsLeader()) && r.NeedsAvailableSpace(kind)
}

// ShouldDelegate reports whether commands are to be forwarded now as a wire.Delegation, which needs no current log.
func (r *Replica) ShouldDelegate() bool {
	return r.LacksSpaceFor(wire.EntryCommand) && r.environment.IsProtocol6Finalized && r.following.leader != nil &&
		r.log.last > 0 && !r.isLeaderSuspected()
}

// IsStalledBefore reports whether this follower lacks the entry at index, and refuses entries or is far behind.
func (r *Replica) IsStalledBefore(index uint64) bool {
	f := &r.following
	return index > r.log.last && r.leadership == nil && (f.refusedBytes > 0 || !f.synchronized && !f.isKeepingUp)
}

// hasOnlyDelegatedAttempts reports whether the host has forwarded commands, and its leaders report all their commits.
func (e *Environment) hasOnlyDelegatedAttempts() bool {
	return e.Space.DelegatedCount > 0 && e.Space.DelegatedCount == e.ForwardedCount
}
