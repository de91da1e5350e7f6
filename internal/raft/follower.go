package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// following is a follower's state within one term.
type following struct {
	leader        *Link // nil while no leader is known, or while it is suspected
	leaderID      wire.ReplicaID
	leaderHost    wire.HostID // of leaderID; unlike leader, it outlasts a suspicion
	contactAt     time.Duration
	frameSequence uint64 // of the latest frame in which the leader asserted this leadership
	// awaitsHeartbeat says that the leader may still rely on a support that this replica has dropped, and omit the group.
	awaitsHeartbeat bool
	// removalSequence is that of the latest frame in which the replica with leaderID has told this one of its removal, or zero.
	removalSequence uint64
	epoch           uint64 // of the latest Append, which a record does not repeat

	// verified is the last index known to match the leader's log, and acknowledged the last one reported as durable.
	verified, acknowledged uint64
	// responseDue says that the leader expects an AppendResponse even if acknowledged does not advance.
	responseDue bool
	// hasRequestedRepair says that the last HeartbeatResponse had a RepairIndex.
	hasRequestedRepair bool
	// refusedBytes is the size of the last append, if that exceeded the memory limit or the disk space.
	refusedBytes int

	leaderCommit, leaderCommitAtTick uint64
	// synchronized says that the log has the entries that the leader had committed recently.
	synchronized bool
	// isKeepingUp says that the log is less than half an election timeout behind, as it is on a slow link. lagIndex is
	// the leader's commit index at lagSince.
	isKeepingUp bool
	lagIndex    uint64
	lagSince    time.Duration

	earlyCandidate *Link               // the last host that got a pre-vote against the leader
	lineage        uint64              // of the leader with leaderID
	offer          *wire.SnapshotOffer // the latest one that the loop was asked to fetch
}

// acceptLeader reports whether a message comes from the leader of the current or a later term, and follows it if so.
func (r *Replica) acceptLeader(from *Link, envelope *wire.Envelope) bool {
	if envelope.Term < r.state.Term {
		SendTo(r, from, envelope.From, wire.LaneControl, wire.HeartbeatResponse{})
		return false
	}
	if envelope.Term > r.state.Term {
		r.setTerm(envelope.Term)
	}
	f := &r.following
	e := r.environment
	if f.leader != from || f.leaderID != envelope.From {
		if r.state.Removed && f.leaderID == envelope.From && f.removalSequence != 0 && e.FrameSequence <= f.removalSequence {
			return false // the notice has overtaken this message
		}
		if !r.assertSoleLeader(from, envelope) {
			return false
		}
		if f.leaderID != 0 && f.leaderID != envelope.From {
			*f = following{} // an empty replica accepts any lineage, and each has its own leader of this term
		}
		f.lineage = envelope.Lineage
		f.leader = from
		f.leaderHost = from.Host
		r.stability.recordLeader(envelope.Term)
		f.frameSequence = 0
		r.campaign = nil
		r.timer = electionTimer{}
		r.setRemoved(false)
		r.endRetention()
		if from.Suspected {
			r.scheduleEarlyPreVote()
		}
	}
	f.leaderID = envelope.From
	f.frameSequence = max(f.frameSequence, e.FrameSequence)
	r.recordLeaderContact(e.Now)
	return true
}

func (r *Replica) recordLeaderContact(contactAt time.Duration) {
	f := &r.following
	f.contactAt = max(f.contactAt, contactAt)
	if f.leader != nil && !f.leader.Suspected {
		r.timer.deadline = f.contactAt + r.getLeaderTimeout()
	}
}

// getLeaderTimeout returns the silence after which the replica gives up its leader. Heartbeats follow the leader's election timeout.
// Only the replies to this host's exchanges, which stand for them after an announcement, follow its own.
func (r *Replica) getLeaderTimeout() time.Duration {
	if r.hasAnnouncedLeader() {
		return r.environment.ElectionTimeout
	}
	return max(r.environment.ElectionTimeout, r.following.leader.ElectionTimeout)
}

// handleAppend reports false if the message is one that no correct leader sends.
func (r *Replica) handleAppend(m *wire.Append) bool {
	if !r.isWellFormed(m) {
		return false
	}
	r.leaveFastPath()
	f := &r.following
	f.epoch = max(f.epoch, m.Epoch)
	if !r.assertTermStarts(m.Starts) || r.getRequiredSnapshotIndex() != 0 {
		return true
	}
	if !r.log.contains(m.Previous) {
		if !r.assertCompatible(m.Previous) {
			return true
		}
		if m.Previous.Index > r.commit { // otherwise the entry has been compacted
			r.rejectAppend(m, false)
			return true
		}
	}
	entries := m.Entries
	for len(entries) > 0 && (entries[0].Index <= r.commit || r.log.contains(entries[0].Position())) {
		if !r.assertCompatible(entries[0].Position()) {
			return true
		}
		entries = entries[1:]
	}
	if len(entries) > 0 && entries[0].Index <= f.verified {
		return false
	}
	// An empty append is refused as long as the append before it would be, or the leader would send its whole window
	// again.
	if len(entries) > 0 {
		f.refusedBytes = wire.SumSizes(entries)
	}
	if f.refusedBytes > 0 && (!r.hasMemoryForAppend(f.refusedBytes) || !r.hasSpaceForAppend(m, f.refusedBytes)) {
		r.rejectAppend(m, true)
		r.followCommit(m.Commit)
		f.synchronized = false
		return true
	}
	f.refusedBytes = 0
	if len(entries) > 0 && !r.appendAsFollower(entries) {
		return true
	}
	f.verified = max(f.verified, m.Previous.Index+uint64(len(m.Entries)))
	f.responseDue = true
	r.followCommit(m.Commit)
	return true
}

// appendAsFollower replaces the log from the first of entries on. It reports false if an assertion has failed.
func (r *Replica) appendAsFollower(entries []wire.Entry) bool {
	if entries[0].Index <= r.log.last && !r.truncateLog(entries[0].Index-1) {
		return false
	}
	r.environment.RetainData(entries)
	for i := range entries {
		entry := &entries[i]
		r.log.append(entry)
		if entry.Kind == wire.EntryMembership {
			r.refreshMembership()
		} else if entry.Kind == wire.EntryNoop && !r.observeNoop(entry) {
			return false
		}
	}
	return true
}

func (r *Replica) isWellFormed(m *wire.Append) bool {
	previous := m.Previous
	for i := range m.Entries {
		entry := &m.Entries[i]
		if entry.Index != previous.Index+1 || entry.Term < max(previous.Term, 1) || entry.Term > r.state.Term {
			return false
		}
		previous = entry.Position()
		if entry.Kind == wire.EntryMembership {
			decoder := wire.NewDecoder(entry.Data)
			if wire.DecodeMembership(&decoder).Position != previous || decoder.Err() != nil {
				return false
			}
		}
	}
	return true
}

// hasMemoryForAppend applies the memory limit. A replica that can free nothing by waiting is exempt: its entries are
// uncommitted, and may stay so until it accepts an entry of the leader's term.
func (r *Replica) hasMemoryForAppend(size int) bool {
	return r.hasMemoryFor(size) ||
		r.applied >= r.commit && r.log.durable == r.log.last
}

func (r *Replica) rejectAppend(m *wire.Append, busy bool) {
	hint := m.Previous
	if !busy {
		hint = r.log.findPossibleMatch(m.Previous)
	}
	r.following.synchronized = false
	r.following.isKeepingUp = false
	SendToLeader(r, wire.LaneData, wire.AppendRejection{Epoch: m.Epoch, Hint: hint, Busy: busy})
}

// followCommit advances the commit index over the entries that are known to match the leader's.
func (r *Replica) followCommit(leaderCommit uint64) {
	r.expandRecords(leaderCommit)
	r.recordLeaderCommit(leaderCommit)
}

func (r *Replica) recordLeaderCommit(leaderCommit uint64) {
	f := &r.following
	if r.applyTarget == 0 || r.applyTargetLineage != f.lineage {
		r.applyTarget = leaderCommit
		r.applyTargetLineage = f.lineage
	}
	// Only this leader creates entries of this term, so a log that ends with one is a prefix of the leader's log.
	if f.verified < r.log.last && r.log.getTerm(r.log.last) == r.state.Term {
		f.verified = r.log.last
	}
	f.verified = max(f.verified, r.commit)
	f.leaderCommit = max(f.leaderCommit, leaderCommit)
	r.raiseCommit(min(f.leaderCommit, f.verified))
	if f.verified >= f.leaderCommit {
		f.synchronized = true
	}
}

func (r *Replica) handleCommitNotice(m wire.CommitNotice) {
	if r.assertTermStarts(m.Starts) {
		r.followCommit(m.Commit)
	}
}

func (r *Replica) handleHeartbeat(m wire.Heartbeat) {
	if !r.assertTermStarts(m.Starts) || !r.assertNoConflict(m.ConflictIndex) {
		return
	}
	r.followCommit(m.Commit)
	lane := wire.LaneControl
	if m.ForRead {
		lane = wire.LaneData
	} else {
		r.following.awaitsHeartbeat = false
	}
	if m.IsAnnouncement {
		r.acceptLeaderAnnouncement()
	}
	r.sendHeartbeatResponse(lane, m.Round)
}

func (r *Replica) sendHeartbeatResponse(lane wire.Lane, round uint64) {
	r.following.hasRequestedRepair = r.getReportedRepairIndex() != 0
	SendToLeader(r, lane, wire.HeartbeatResponse{
		Round: round, RepairIndex: max(r.getReportedRepairIndex(), r.getRequiredSnapshotIndex()), LeadershipIneligible: r.isReportedIneligible(),
		Behind:   !r.following.synchronized,
		CanApply: r.canApply(), Applied: r.applied, Stable: r.isStable(),
		CanStoreWhileIneligible: r.environment.Priority == wire.PriorityIneligible && !r.environment.DiskFaulty,
		IsAnnouncement:          lane == wire.LaneControl && r.announceSupport(),
	})
}

// maxIndex is beyond any real log, and leaves room for arithmetic.
const maxIndex = 1 << 62

// handleSnapshotOffer reports false if the message is one that no correct leader sends.
func (r *Replica) handleSnapshotOffer(m wire.SnapshotOffer) bool {
	position := m.Snapshot.Position
	if !r.isValidSnapshotPosition(position) {
		return false
	}
	r.leaveFastPath()
	if !r.assertTermStarts(m.Starts) || !r.assertCompatible(position) || m.GetLeastIndex() < r.getRequiredSnapshotIndex() {
		return true
	}
	isCovered := position.Index <= r.commit || r.log.contains(position)
	if isCovered {
		r.following.verified = max(r.following.verified, position.Index)
		r.following.responseDue = true
		r.followCommit(position.Index)
	}
	if !isCovered || r.repairIndex != 0 && m.GetLeastIndex() >= r.repairIndex {
		r.offer = &m
		r.offerSource = r.following.leader
		r.following.offer = &m
	}
	return true
}

func (r *Replica) tickFollower() {
	r.adoptBypassed()
	r.refreshLeaderContact()
	f := &r.following
	if f.verified < f.leaderCommitAtTick {
		f.synchronized = false
	}
	f.leaderCommitAtTick = f.leaderCommit
	now := r.environment.Now
	isOverdue := now-f.lagSince > maxFollowerLag.ToDuration(r.environment.ElectionTimeout)
	if f.verified >= f.lagIndex {
		f.isKeepingUp = !isOverdue && f.lagIndex != 0 && f.refusedBytes == 0
		f.lagIndex = f.leaderCommit
		f.lagSince = now
	} else if isOverdue {
		f.isKeepingUp = false
	}
	if f.leader != nil && f.leader.HeartbeatSequence > f.frameSequence && !r.hasAnnouncedLeader() && !f.awaitsHeartbeat {
		// The leader's host has since listed the groups that it leads, and this one was absent.
		r.expireLeader()
	}
}

// flushFollower sends the votes and acknowledgements that have become durable.
func (r *Replica) flushFollower() {
	if !r.IsStateDurable() {
		return
	}
	r.sendGrant()
	f := &r.following
	if r.getReportedRepairIndex() != 0 && f.leader != nil && !f.hasRequestedRepair {
		r.sendHeartbeatResponse(wire.LaneData, 0) // the term may end before its first heartbeat
	}
	match := r.getMatch()
	isComplete := f.responseDue && match >= f.verified
	if f.leader != nil && (match > f.acknowledged || isComplete) {
		f.responseDue = f.responseDue && !isComplete
		r.sendAppendResponse(match)
	}
}

// getMatch returns the last durable entry that is known to match the leader's log.
func (r *Replica) getMatch() uint64 { return min(max(r.following.verified, r.commit), r.log.durable) }

func (r *Replica) sendAppendResponse(match uint64) {
	r.following.acknowledged = match
	response := wire.AppendResponse{
		Match: match, CanApply: r.canApply(), Stable: r.isStable(), IsUnsealed: r.environment.HasUnsealedWrite(),
	}
	if match >= r.log.base.Index {
		response.Term = r.log.getTerm(match)
	}
	SendToLeader(r, wire.LaneData, response)
}
