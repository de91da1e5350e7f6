package raft

import (
	"math"
	"slices"
	"time"

	policy "github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Never is the deadline of a timer that is not set.
const Never = time.Duration(math.MaxInt64)

// Replica is the protocol state of one group on one host.
//
// It leads if leadership is set, campaigns if campaign is set, and follows otherwise. input.go has what the loop
// reports besides messages, timers and writes, and output.go what it takes besides messages and writes.
type Replica struct {
	// The fields that every append touches come first: with thousands of groups, cache misses are the loop's main cost.
	environment *Environment
	group       wire.GroupID
	lineage     uint64 // of membership
	leadership  *leadership
	campaign    *campaign
	commit      uint64
	destroyedAt uint64 // the index of membership if it is Destroyed, or zero
	// membership caches the log's latest membership.
	membership *wire.Membership

	state wire.HardState
	// stateDirty and stateWriting say that state has changes that are not yet submitted, or not yet synced.
	stateDirty, stateWriting bool
	stateSlot                writeSlot // of stateWriting
	commitDirty              bool      // the commit index must be stored even without entries
	grant                    grant     // a vote that waits for its write
	following                following
	// slot is the index of the replica's hotState, and bypassed the result of TakeBypassed.
	isOnFastPath bool
	slot         int32
	bypassed     uint64
	timer        electionTimer
	log          log

	// applied is the last index that the state machine has applied.
	applied uint64
	// applyTarget is the first commit index that a leader of applyTargetLineage has sent since Start.
	applyTarget, applyTargetLineage uint64
	stability                       *stability // nil on the host of a voter

	checked      checkedState
	announcement leaderAnnouncement
	// isRunning says that links count as shared.
	isRunning bool
	haltErr   error
	// logReads lists the entries that the loop should read from disk and pass to HandleLogRead.
	logReads []LogRead
	// offer is a snapshot that the loop should fetch from offerSource.
	offer *wire.SnapshotOffer
	// snapshotRequested says that a follower needs a newer snapshot than the stored one.
	snapshotRequested bool

	// isSoleVoter says that this host alone is one half of membership. awaitsSeal says that a commit waits for its seal.
	isSoleVoter, awaitsSeal bool

	faults    policy.ReplicaFaults
	startedAt time.Duration // of the last Start
	// isSnapshotTooLarge is the value of SetSnapshotTooLarge.
	isSnapshotTooLarge bool
	// repairIndex, if not zero, says that stored data up to this index is unreadable.
	repairIndex uint64
	// isRepairOptional says that the data is intact, and that repairIndex is from RequestSnapshot.
	isRepairOptional bool
	// requiredSnapshotIndex is the argument of RequireSnapshot.
	requiredSnapshotIndex uint64
	// abstainUntil keeps the replica from campaigning, because it could not replicate its log.
	abstainUntil time.Duration
	// offerSource is the host that has offered offer.
	offerSource *Link
	// confirmedRead is the latest confirmation of a RequestRead call.
	confirmedRead ConfirmedRead
	// confirmedRedundancy is the id of the latest RequestRedundancyCheck call that has passed.
	confirmedRedundancy wire.AttemptID
	// termStarts holds the known starts of the latest terms of the log, in ascending order.
	termStarts []wire.TermStart
	// replicatedIndex is the last argument of SetReplicatedIndex.
	replicatedIndex uint64
	// reportedIDs holds the last id that each learner and non-voter has reported, because no membership lists those.
	reportedIDs map[wire.HostID]wire.ReplicaID

	links     []*Link       // to the other hosts of membership
	snapshot  wire.Snapshot // the latest durable one
	weight    int           // see SetWeight
	discovery discovery
	offers    offers
}

// NewReplica returns a stopped replica with the stored state. A replica without an id gets a new one.
func NewReplica(environment *Environment, stored *wire.StoredGroup) *Replica {
	r := &Replica{
		environment: environment, group: stored.ID, state: stored.HardState, log: newLog(environment, stored),
		commit: max(stored.CommitIndex, stored.Snapshot.Position.Index), snapshot: stored.Snapshot,
		termStarts: slices.Clone(stored.SnapshotStarts),
	}
	r.timer.deadline = Never
	if r.state.Replica == 0 {
		r.ReplaceID(false)
	}
	r.refreshMembership()
	return r
}

// Start arms the election timer.
func (r *Replica) Start() {
	r.assignSlot()
	r.setRunning(true)
	r.startedAt = r.environment.Now
	r.bypassed = 0
	r.discovery = discovery{}
	r.stability = nil
	r.refreshStability()
	r.timer.leaderlessSince = 0
	r.expireLeader()
}

func (r *Replica) setRunning(isRunning bool) {
	r.countLinks(-1)
	r.isRunning = isRunning
	r.countLinks(1)
}

func (r *Replica) countLinks(delta int) {
	if r.isRunning {
		r.environment.countSharedLinks(r.links, delta)
	}
}

// MarkStateDirty makes the next write store the hard state.
func (r *Replica) MarkStateDirty() { r.stateDirty = true }

// Stop gives up any leadership or campaign. The replica must get no messages or ticks until the next Start.
func (r *Replica) Stop() {
	r.Resign()
	r.becomeFollower()
	r.dropLeaderAnnouncement()
	r.setRunning(false)
	r.following = following{}
	r.grant = grant{}
	r.timer.deadline = Never
	r.SetApplied(0)
	r.faults = policy.ReplicaFaults{}
	r.repairIndex = 0
	r.offer = nil
	r.logReads = nil
	r.applyTarget = 0
	r.checked.applied = 0
	r.haltErr = nil
}

// Delete drops the log of a stopped replica, and leaves a tombstone with a new id.
func (r *Replica) Delete() {
	r.log.truncate(r.log.getFirstInMemory() - 1)
	r.setSoleVoter(false)
	*r = *NewReplica(r.environment, &wire.StoredGroup{
		ID: r.group, HardState: wire.HardState{Term: r.state.Term, Tombstone: true},
	})
}

// ReplaceID makes the replica a new member, because it may have lost votes or entries. Its log remains a valid prefix
// of some leader's log, so it is kept. If adoptable is set, the old id is recorded for adoption.
func (r *Replica) ReplaceID(adoptable bool) {
	r.leaveFastPath()
	r.Resign()
	r.campaign = nil
	r.grant = grant{}
	switch {
	case !adoptable:
		r.state.PreviousReplica = 0
	case r.state.PreviousReplica == 0 || r.IsVoter():
		r.state.PreviousReplica = r.state.Replica
	}
	r.state.Replica = wire.ReplicaID(r.environment.DrawID())
	r.stateDirty = true
}

// Tick runs once per round of heartbeats, unless CanSleep. It reports whether a Flush is due.
func (r *Replica) Tick() bool {
	r.reviewAnnouncement()
	if r.leadership != nil {
		r.tickLeader()
	} else {
		r.tickFollower()
		r.tickStability()
	}
	return !r.isSteady()
}

// isSteady reports whether the replica is in a state in which heartbeats and their responses give Flush nothing to do.
func (r *Replica) isSteady() bool {
	l := r.leadership
	if l == nil {
		return r.following.leader != nil && !r.following.leader.Suspected || r.IsDormant()
	}
	needsMatchOrOffer := func(f *follower) bool { return f.mode != modeReplicate && r.isResponsive(f) }
	return !r.awaitsResponses() && !r.snapshotRequested && !slices.ContainsFunc(l.followers, needsMatchOrOffer)
}

// awaitsResponses reports whether a read, a redundancy check or a transfer of the leader is in progress.
func (r *Replica) awaitsResponses() bool {
	l := r.leadership
	return len(l.reads.pending)+len(l.checks) > 0 || l.transfer.deadline != 0
}

// Flush sends what the calls since the last Flush have made due. Deferring it batches entries and acknowledgements.
func (r *Replica) Flush() {
	if r.haltErr != nil || !r.assertFastPath() || !r.assertMonotonic() {
		return
	}
	r.checkFastPath()
	if r.campaign != nil {
		r.advanceCampaign()
	}
	if r.leadership != nil {
		r.flushLeader()
	} else {
		r.flushFollower()
	}
}

func (r *Replica) requestFlush() { r.environment.FlushDue = append(r.environment.FlushDue, r.group) }

// setTerm moves to a higher term, as a follower with no vote and no leader.
func (r *Replica) setTerm(term uint64) {
	r.becomeFollower()
	r.state.Term = term
	r.state.Vote = 0
	r.stateDirty = true
	r.following = following{}
	r.grant = grant{}
}

// becomeFollower ends any campaign or leadership. The vote stays, so a leadership never resumes in its term.
func (r *Replica) becomeFollower() {
	r.leaveFastPath()
	if r.leadership != nil {
		r.endLeadership()
	}
	r.campaign = nil
}

// IsStateDurable reports whether every change of the hard state has been synced.
func (r *Replica) IsStateDurable() bool { return !r.stateDirty && !r.stateWriting }

func (r *Replica) getSelf() wire.Member {
	return wire.Member{Host: r.environment.Host, Replica: r.state.Replica}
}

// refreshMembership must follow every change of the log that may add or drop a membership entry.
func (r *Replica) refreshMembership() {
	if r.membership == r.log.getMembership() {
		return
	}
	r.membership = r.log.getMembership()
	isSole := func(voters []wire.Member) bool { return len(voters) == 1 && voters[0].Host == r.environment.Host }
	r.setSoleVoter(isSole(r.membership.Voters) || isSole(r.membership.Outgoing))
	r.refreshStability()
	r.pruneReportedIDs()
	r.countLinks(-1)
	r.links = r.links[:0]
	r.lineage = r.membership.Lineage
	r.destroyedAt = 0
	if r.membership.Destroyed {
		r.destroyedAt = r.membership.Position.Index
	}
	for _, host := range r.membership.ListHosts() {
		if host != r.environment.Host {
			r.links = append(r.links, r.environment.GetLink(host))
		}
	}
	r.countLinks(1)
	if r.leadership != nil {
		r.refreshFollowers()
	}
}

// SendTo sends a message from r to the replica with id to, on the host of link.
func SendTo[B wire.Body](r *Replica, link *Link, to wire.ReplicaID, lane wire.Lane, body B) {
	envelope := wire.Envelope{
		Group: r.group, Term: r.state.Term, From: r.state.Replica, To: to, Lineage: r.lineage,
	}
	Send(r.environment, link, lane, &envelope, body)
}

// SendToLeader sends a message to the leader, which must be known and be another replica.
func SendToLeader[B wire.Body](r *Replica, lane wire.Lane, body B) {
	SendTo(r, r.following.leader, r.following.leaderID, lane, body)
}
