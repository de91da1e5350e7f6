package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// This file spreads the facts that a compaction depends on. Their changes are announced, and a replica that is about to
// compact asks for them, since it may have been down or cut off, or have lost them in a crash.

// retentionFacts is what one run of a replica knows about the other members.
type retentionFacts struct {
	// replicatedIndex is the last index that every member is known to have stored.
	replicatedIndex uint64
	// laggingHosts had stored their logs up to laggingIndexes, as the last leader has reported or this one has seen.
	laggingHosts   []wire.HostID
	laggingIndexes []uint64
	// nextQueryAt is the earliest time of the next query. On a leader, isQueried says that it owes a notice.
	nextQueryAt time.Duration
	isQueried   bool
}

// getStoredIndex returns the last index that host is known to have stored. For a follower, a member that does not lag has
// stored all that is committed.
func (r *replica) getStoredIndex(host wire.HostID) uint64 {
	facts := &r.machine.retention
	if match, _ := r.raft.GetProgress(host); r.raft.IsLeader() && match > 0 {
		return match
	}
	if position := slices.Index(facts.laggingHosts, host); position >= 0 {
		return facts.laggingIndexes[position]
	}
	if r.raft.IsLeader() {
		return 0
	}
	return r.raft.GetCommit()
}

// computeReplicatedIndex returns the last index that the leader r knows every member to have stored.
func (r *replica) computeReplicatedIndex() uint64 {
	index := r.raft.GetCommit()
	for _, link := range r.raft.GetLinks() {
		match, _ := r.raft.GetProgress(link.Host)
		index = min(index, match)
	}
	return index
}

// announceReplicatedIndex is called on the leader of a database.
func (l *Loop) announceReplicatedIndex(r *replica) {
	facts, notice := &r.machine.retention, wire.RetentionNotice{Index: r.computeReplicatedIndex()}
	for _, link := range r.raft.GetLinks() {
		if index := r.getStoredIndex(link.Host); index < r.raft.GetSnapshot().Position.Index && l.environment.IsProtocol6Finalized {
			notice.LaggingHosts, notice.LaggingIndexes = append(notice.LaggingHosts, link.Host), append(notice.LaggingIndexes, index)
		}
	}
	if notice.Index != facts.replicatedIndex || facts.isQueried || !slices.Equal(notice.LaggingHosts, facts.laggingHosts) {
		sendToMembers(r, notice)
	}
	facts.recordProgress(notice)
	r.raft.SetReplicatedIndex(notice.Index)
	facts.isQueried = false
}

func (f *retentionFacts) recordProgress(m wire.RetentionNotice) {
	count := min(len(m.LaggingHosts), len(m.LaggingIndexes))
	f.replicatedIndex, f.laggingHosts, f.laggingIndexes = m.Index, m.LaggingHosts[:count], m.LaggingIndexes[:count]
}

// queryRetention asks all members while a compaction is near. Before protocol version 6 only the leader of a database
// answers, because the index zero resets its own.
func (l *Loop) queryRetention(r *replica) {
	e, s, facts := &l.environment, &r.snapshots, &r.machine.retention
	if s.compaction.dueIndex == 0 && s.candidate == nil || e.Now < facts.nextQueryAt || r.raft.GetLeader() == 0 || r.id == wire.CatalogGroup {
		return
	}
	if r.raft.IsLeader() {
		r.raft.SetReplicatedIndex(r.computeReplicatedIndex())
	}
	facts.nextQueryAt = e.Now + retentionQueryInterval.ToDuration(e.ElectionTimeout)
	if e.IsProtocol6Finalized {
		sendToMembers(r, wire.RetentionNotice{IsQuery: true})
	} else if r.raft.GetLeaderLink() != nil && r.applier.hasDatabase && s.compaction.dueIndex > facts.replicatedIndex {
		raft.SendToLeader(&r.raft, wire.LaneControl, wire.RetentionNotice{})
	}
}

// handleRetentionNotice reports whether r needs its housekeeping. The members' progress matters only to a due compaction,
// and a replica with one is not idle.
func (l *Loop) handleRetentionNotice(r *replica, from *raft.Link, m wire.RetentionNotice) bool {
	facts := &r.machine.retention
	switch {
	case m.Index == wire.ReaderNoticeIndex:
		l.recordReader(r, time.Duration(min(m.ReaderAgeMicroseconds, uint64(l.config.Limits.StreamRetention.Microseconds())))*time.Microsecond)
	case m.IsQuery || r.raft.IsLeader():
		facts.isQueried = r.raft.IsLeader()
		if m.IsQuery && r.raft.IsLeader() && !r.applier.hasDatabase {
			raft.SendTo(&r.raft, from, 0, wire.LaneControl, wire.RetentionNotice{Index: r.computeReplicatedIndex()})
		}
		if m.IsQuery && r.raft.GetHardState().HasReaders {
			age := l.environment.Now - r.snapshots.stream.readerSeenAt
			raft.SendTo(&r.raft, from, 0, wire.LaneControl, wire.RetentionNotice{Index: wire.ReaderNoticeIndex, ReaderAgeMicroseconds: uint64(age.Microseconds())})
		}
	default:
		facts.recordProgress(m)
		r.raft.SetReplicatedIndex(m.Index)
		return false
	}
	return true
}
