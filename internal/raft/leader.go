package raft

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// leadership owns all state that exists only while the replica leads one term. It is dropped whole.
type leadership struct {
	startedAt  time.Duration
	firstIndex uint64 // of this term's first entry
	followers  []*follower
	// committedMembership is the membership at the commit index when followers was last refreshed.
	committedMembership *wire.Membership

	voterCount   int // of the latest membership
	matchChanged bool
	// commitAtTick is the commit index at the previous tick. A follower that has reached it counts as caught up.
	commitAtTick uint64

	reads    readQueue
	transfer transfer
	pinned   bool // a caller chose this leader
	// isRedundant says that the other voters were a healthy majority at the last tick.
	isRedundant bool
}

func (l *leadership) findFollower(host wire.HostID) *follower {
	for _, f := range l.followers {
		if f.link.Host == host {
			return f
		}
	}
	return nil
}

// findVoter returns the follower whose responses count for voter, or nil if its host now has another replica id.
func (l *leadership) findVoter(voter wire.Member) *follower {
	if f := l.findFollower(voter.Host); f != nil && f.replica == voter.Replica {
		return f
	}
	return nil
}

func (r *Replica) becomeLeader() {
	e, c := r.environment, r.campaign
	r.leadership = &leadership{startedAt: e.Now, firstIndex: r.log.last + 1, commitAtTick: r.commit, pinned: c.pinned}
	r.campaign, r.following, r.timer, r.removed = nil, following{}, electionTimer{deadline: Never}, false
	e.LeaderCount++
	e.ElectionsWon++
	if r.log.last == 0 {
		slices.SortFunc(c.granted, func(a, b wire.Member) int { return cmp.Compare(a.Host, b.Host) })
		r.appendMembership(wire.Membership{Lineage: e.DrawID(), Voters: c.granted}, wire.AttemptID{})
		return
	}
	r.refreshFollowers()
	r.appendAsLeader(&wire.Entry{Kind: wire.EntryNoop})
}

func (r *Replica) endLeadership() {
	for _, f := range r.leadership.followers {
		r.clearInflight(f)
	}
	r.leadership, r.LogReads = nil, nil
	r.environment.LeaderCount--
	r.timer = electionTimer{deadline: r.environment.Now + r.environment.ElectionTimeout}
}

// Resign ends the leadership, if there is one, without a write. It names a successor if a follower is ready, and
// otherwise tells the followers to hold an election.
func (r *Replica) Resign() {
	l := r.leadership
	if l == nil {
		return
	}
	if successor := r.selectSuccessor(); successor != nil && successor.next > r.log.last {
		r.sendTimeoutNow(successor)
	} else {
		for _, f := range l.followers {
			SendTo(r, f.link, f.replica, wire.LaneData, wire.Resignation{})
		}
	}
	r.endLeadership()
	r.timer.deadline = r.environment.Now + 2*r.environment.GetHeartbeatInterval()
}

// refreshFollowers keeps one follower for each other host of the latest and of the committed membership, so that a
// removed host learns that its removal has committed.
func (r *Replica) refreshFollowers() {
	e, l := r.environment, r.leadership
	l.committedMembership, l.matchChanged = r.log.getMembershipAt(r.commit), true
	l.voterCount = len(r.membership.Voters)
	hosts := append(r.membership.ListHosts(), l.committedMembership.ListHosts()...)
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool {
		if slices.Contains(hosts, f.link.Host) {
			return false
		}
		r.clearInflight(f)
		r.sendCommitNotice(f)
		SendTo(r, f.link, f.replica, wire.LaneData, wire.ProbeResponse{HoldsGroup: true, RemovedAt: r.membership.Position})
		return true
	})
	for _, host := range hosts {
		if host != e.Host && l.findFollower(host) == nil {
			// Sending the first entry without a probe saves a round trip after every election.
			l.followers = append(l.followers, &follower{
				link: e.GetLink(host), replica: findVoterID(r.membership, host), next: max(r.log.last, l.firstIndex),
				progressAt: e.Now, awaitedCommit: l.firstIndex,
			})
		}
	}
}

// acceptFollower returns the follower that sent a response of the current term, or nil.
func (r *Replica) acceptFollower(from *Link, envelope *wire.Envelope) *follower {
	if r.leadership == nil {
		return nil
	}
	f := r.leadership.findVoter(wire.Member{Host: from.Host, Replica: envelope.From})
	if f == nil || envelope.Term < r.state.Term {
		return nil
	}
	if envelope.Term > r.state.Term {
		r.setTerm(envelope.Term)
		// If the higher term came from a failed campaign, nobody else is about to lead.
		r.timer.deadline = r.environment.Now + r.environment.GetHeartbeatInterval()
		return nil
	}
	f.contactAt = r.environment.Now
	return f
}

// handleIdentity starts over with a host that has a new replica id. Until a promotion lists that id, it is a learner.
func (r *Replica) handleIdentity(from *Link, actual wire.ReplicaID, m wire.Identity) {
	expected := wire.Member{Host: from.Host, Replica: m.Expected}
	if r.campaign != nil {
		r.recordReplacedVoter(expected)
	}
	if r.leadership == nil {
		return
	}
	if f := r.leadership.findVoter(expected); f != nil {
		r.startProbing(f, r.log.last)
		now := r.environment.Now
		*f = follower{
			link: f.link, replica: actual, mode: modeProbe, next: f.next, epoch: f.epoch, contactAt: now, progressAt: now,
		}
	}
}

// CheckAdmission returns the reason why the replica cannot append size bytes as the leader of term, if there is one.
func (r *Replica) CheckAdmission(term uint64, size int) wire.RejectionReason {
	switch {
	case r.leadership == nil || term != r.state.Term || r.leadership.transfer.isHolding:
		return wire.RejectionRetry
	case !r.environment.hasMemoryFor(r.log.tailBytes, size):
		r.log.evict(r.Applied)
		if !r.environment.hasMemoryFor(r.log.tailBytes, size) {
			return wire.RejectionOverloaded
		}
	}
	return wire.RejectionNone
}

// Propose appends an entry that CheckAdmission has allowed. Its Data must be immutable. from is the link to the
// host that forwarded it, or nil.
func (r *Replica) Propose(entry *wire.Entry, from *Link) wire.RejectionReason {
	var origin *follower
	if from != nil {
		origin = r.leadership.findFollower(from.Host)
		if origin == nil || r.leadership.committedMembership != r.membership && !r.membership.HasHost(from.Host) {
			return wire.RejectionRetry // a host that gets no entries could never see the result
		}
	}
	if entry.Kind == wire.EntryMembership {
		if reason := r.proposeChange(entry); reason != wire.RejectionNone {
			return reason
		}
	} else {
		r.appendAsLeader(entry)
	}
	if origin != nil {
		origin.awaitedCommit = r.log.last
	}
	return wire.RejectionNone
}

func (r *Replica) appendAsLeader(entry *wire.Entry) {
	entry.Index, entry.Term = r.log.last+1, r.state.Term
	r.log.append(entry)
}

func (r *Replica) flushLeader() {
	l := r.leadership
	if l.matchChanged {
		l.matchChanged = false
		r.advanceCommit()
	}
	for _, f := range l.followers {
		r.replicate(f)
		if f.sentCommit < min(r.commit, f.awaitedCommit) {
			r.sendCommitNotice(f)
		}
	}
	r.flushReads()
	r.advanceTransfer()
}

// recordMatch notes that some voter has reached index, and reports whether that may advance the commit index.
func (r *Replica) recordMatch(index uint64) bool {
	l := r.leadership
	if index <= r.commit {
		return false
	}
	aheadCount := 0
	if r.log.durable > r.commit {
		aheadCount++
	}
	for _, f := range l.followers {
		if f.match > r.commit {
			aheadCount++
		}
	}
	l.matchChanged = l.matchChanged || aheadCount > l.voterCount/2
	return l.matchChanged
}

func (r *Replica) advanceCommit() {
	l := r.leadership
	index := computeQuorumValue(r.membership, func(voter wire.Member) uint64 {
		if voter == r.getSelf() {
			return r.log.durable
		}
		if f := l.findVoter(voter); f != nil {
			return f.match
		}
		return 0
	})
	// An entry of an earlier term can be on a majority and still be replaced, so it commits only through a later one.
	if index <= r.commit || index < l.firstIndex {
		return
	}
	r.commit = index
	if l.committedMembership != r.membership && r.membership.Position.Index <= index {
		r.refreshFollowers()
	}
	r.leaveJointMembership()
}

// HasCommitNotices reports whether a follower has not been sent the commit index. Followers that wait for a forwarded
// proposal get it at once. The others get it with the next append, or from SendCommitNotices.
func (r *Replica) HasCommitNotices() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, r.needsCommitNotice)
}

// SendCommitNotices sends the commit index to every follower that has not been sent it.
func (r *Replica) SendCommitNotices() {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			if r.needsCommitNotice(f) {
				r.sendCommitNotice(f)
			}
		}
	}
}

func (r *Replica) needsCommitNotice(f *follower) bool {
	return f.sentCommit < r.commit && f.mode == modeReplicate
}

func (r *Replica) sendCommitNotice(f *follower) {
	f.sentCommit = r.commit
	SendTo(r, f.link, f.replica, wire.LaneData, wire.CommitNotice{Commit: r.commit})
}

func (r *Replica) tickLeader() {
	e, l := r.environment, r.leadership
	if e.Now-l.startedAt >= e.ElectionTimeout && e.Now >= e.ResumeAt && !r.hasRecentQuorum() {
		r.Resign()
		return
	}
	healthyCount := 0
	for _, voter := range r.membership.Voters {
		if r.isHealthyVoter(voter) {
			healthyCount++
		}
	}
	hasSpareVoter := healthyCount-1 > len(r.membership.Voters)/2 && !r.membership.IsJoint()
	l.isRedundant = hasSpareVoter || r.hasHealthyQuorum(r.membership, e.Host)
	for _, f := range l.followers {
		redundant := hasSpareVoter || r.hasHealthyQuorum(r.membership, f.link.Host)
		SendTo(r, f.link, f.replica, wire.LaneControl, wire.Heartbeat{
			Commit: r.commit, Round: l.reads.round, Redundant: redundant,
		})
		r.tickReplication(f)
	}
	if !r.canServe() {
		r.StepDown()
	}
	l.commitAtTick = r.commit
}

func (r *Replica) hasRecentQuorum() bool {
	e := r.environment
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		f := r.leadership.findVoter(voter)
		return voter == r.getSelf() || f != nil && e.Now-f.contactAt < e.ElectionTimeout
	})
}

// hasHealthyQuorum reports whether a quorum of membership, not counting the host excluded, is ready to commit.
func (r *Replica) hasHealthyQuorum(membership *wire.Membership, excluded wire.HostID) bool {
	return hasQuorum(membership, func(voter wire.Member) bool { return voter.Host != excluded && r.isHealthyVoter(voter) })
}

func (r *Replica) isHealthyVoter(voter wire.Member) bool {
	if voter == r.getSelf() {
		return !r.environment.Draining && !r.environment.DiskFaulty
	}
	f := r.leadership.findVoter(voter)
	return f != nil && !f.link.Unavailable && r.isCaughtUp(f)
}

func (r *Replica) handleHeartbeatResponse(f *follower, m wire.HeartbeatResponse) {
	f.unfit, f.behind, f.repairIndex = m.Unfit, m.Behind, m.RepairIndex
	f.round = max(f.round, min(m.Round, r.leadership.reads.round))
}
