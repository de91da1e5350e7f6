package sim

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupRecord is the checker's record of one group id, across all hosts and restarts.
type groupRecord struct {
	id            wire.GroupID
	initialVoters []wire.HostID
	hosts         []*host // that start the group
	// startsOnDemand says that no program lists initial voters, or starts the group before the agent asks for it.
	startsOnDemand bool
	// requestedVoters holds every list of voters with which the group may be created.
	requestedVoters [][]wire.HostID
	operation       groupOperation
	// moves holds every move that a catalog has committed.
	moves []catalogstate.RecordedMove
	pins  pinHistory

	// The embedded record is that of the current lineage. The lineage zero stands for an empty log.
	*lineageRecord
	lineages []*lineageRecord

	// campaigns holds the voters that have granted each campaign that is not a pre-vote, and votes what each replica
	// granted in each term.
	campaigns map[uint64][]wire.Member
	votes     map[termKey]wire.ReplicaID
	// durableVotes and durableIndexes hold what each replica has ever synced: its vote in a term, and its last index
	// among the entries of a term. durableVotes and sealedIndexes count only sealed writes.
	durableVotes                  map[termKey]wire.ReplicaID
	durableIndexes, sealedIndexes map[termKey]uint64
	// acknowledgedIndexes holds the last index that each replica has acknowledged to the leader of a term.
	acknowledgedIndexes map[termKey]uint64
}

type termKey struct {
	replica wire.ReplicaID
	term    uint64
}

func newGroupRecord(id wire.GroupID, initialVoters []wire.HostID) *groupRecord {
	g := &groupRecord{
		id: id, initialVoters: initialVoters, requestedVoters: [][]wire.HostID{initialVoters},
		campaigns: map[uint64][]wire.Member{}, votes: map[termKey]wire.ReplicaID{},
		durableVotes: map[termKey]wire.ReplicaID{}, durableIndexes: map[termKey]uint64{},
		acknowledgedIndexes: map[termKey]uint64{}, sealedIndexes: map[termKey]uint64{},
	}
	g.lineageRecord = g.getLineage(0)
	return g
}

// getLeaderTermAt returns the term of the entry at index in the log of the leader of leaderTerm.
func (l *lineageRecord) getLeaderTermAt(leaderTerm, index uint64) uint64 {
	key := wire.Position{Index: index, Term: leaderTerm}
	if term, exists := l.electedTerms[key]; exists {
		return term
	}
	if _, isSent := l.entries[key]; isSent || index > l.getCommit() {
		return leaderTerm
	}
	return l.committedTerms[index-1]
}

func (r *replica) getRaft() *raft.Replica { return r.process.loop.GetReplica(r.record.id) }

func getTermAt(protocol *raft.Replica, index uint64) uint64 {
	return protocol.DescribeSnapshot(index).Position.Term
}

// HandleView implements task.Driver. It checks each new leadership.
func (r *replica) HandleView() {
	w, g, id, view := r.process.host.world, r.record, r.process.host.id, r.handle.GetView()
	if w.trace != nil {
		w.log("h%d g%d view %+v %+v", id, g.id, view.State, *view.Membership)
	}
	if view.Stopped && r.process.replicas[g.id] == r {
		r.process.replicas[g.id] = nil
	}
	// The simulator injects only rollbacks that a peer can detect, so only a superseded lineage or a lost host may halt.
	if protocol := r.getRaft(); protocol != nil && protocol.GetHaltError() != nil && !view.Stopped &&
		!r.isHaltExpected && !w.hosts[id-1].isHaltedAsLost(protocol.GetHaltError()) && !w.mayBeSuperseded(r.lineage) {
		w.fail("assertion", "group %d: host %d halts: %v", g.id, id, protocol.GetHaltError())
	}
	if !view.IsLeader {
		r.leadingTerm = 0
		return
	}
	if r.leadingTerm != view.Term {
		r.leadingTerm, r.electedAt, r.acknowledged = view.Term, w.now, map[wire.HostID]uint64{}
		w.count("election")
		r.checkElection()
		w.fireTrigger(triggerElection, r.process.host)
	}
	if view.IsServing && r.servingTerm != view.Term {
		r.servingTerm = view.Term
		r.checkCommit()
		if applied := r.handle.AppliedIndex.Load(); applied == 0 || r.lineage.committedTerms[applied-1] < view.Term {
			w.fail("P3", "group %d: jobs of term %d start on host %d at applied index %d", g.id, view.Term, id, applied)
		}
	}
}

func (r *replica) checkElection() {
	w, g, id, protocol, term := r.process.host.world, r.record, r.process.host.id, r.getRaft(), r.leadingTerm
	l := r.lineage
	if earlier, exists := l.leaders[term]; exists {
		w.fail("election safety", "group %d term %d: host %d leads after host %d", g.id, term, id, earlier)
	}
	l.leaders[term] = id
	for index := protocol.GetCommit() + 1; index <= protocol.GetLastIndex(); index++ {
		l.electedTerms[wire.Position{Index: index, Term: term}] = getTermAt(protocol, index)
	}
	self := wire.Member{Host: id, Replica: protocol.GetHardState().Replica}
	if g.durableVotes[termKey{self.Replica, term}] != self.Replica {
		w.fail("durable vote", "group %d: host %d leads term %d before its own vote is synced", g.id, id, term)
	}
	r.process.host.recordVote(g, self.Replica, term, self.Replica)
	if commit := l.getCommit(); commit > protocol.GetBase().Index && l.committedTerms[commit-1] < term &&
		(commit > protocol.GetLastIndex() || getTermAt(protocol, commit) != l.committedTerms[commit-1]) {
		w.fail("P2", "group %d: host %d leads term %d without committed entry %d", g.id, id, term, commit)
	}
	hasGranted := func(voter wire.Member) bool {
		return voter == self || slices.Contains(g.campaigns[r.campaign], voter) &&
			g.votes[termKey{voter.Replica, term}] == self.Replica
	}
	membership := protocol.GetMembership()
	if !hasQuorum(membership, hasGranted) {
		w.fail("election quorum", "group %d: host %d leads term %d without a quorum of %+v",
			g.id, id, term, *membership)
	}
}

// checkLog checks that only committed entries are compacted, and that the membership's entry is still in the log.
func (r *replica) checkLog() {
	protocol := r.getRaft()
	if protocol == nil {
		return
	}
	if protocol.GetCommit() < protocol.GetBase().Index {
		r.process.host.world.fail("P2", "group %d: host %d has compacted past its commit index",
			r.record.id, r.process.host.id)
	}
	if position := protocol.GetMembership().Position; position.Index > protocol.GetLastIndex() ||
		position.Index > protocol.GetBase().Index && getTermAt(protocol, position.Index) != position.Term {
		r.process.host.world.fail("membership change", "group %d: host %d uses the truncated membership at %v",
			r.record.id, r.process.host.id, position)
	}
}

// checkLeader checks a leader's memberships and progress, and that it steps down once it has lost its quorum.
func (r *replica) checkLeader() {
	if r.leadingTerm == 0 {
		return
	}
	p, membership := r.process, r.getRaft().GetMembership()
	w := p.host.world
	r.recordLeaderView(membership)
	if membership != r.checkedMembership && membership.Position.Term == r.leadingTerm && membership.Position.Index > 1 {
		r.checkedMembership = membership
		r.checkMembershipChange(membership)
		w.fireTrigger(triggerMembership, p.host)
	}
	durableIndex, _ := r.getRaft().GetProgress(p.host.id)
	p.host.recordDurableIndex(r.lineage, durableIndex)
	for _, voter := range membership.Voters {
		if match, _ := r.getRaft().GetProgress(voter.Host); voter.Host != p.host.id &&
			match > r.acknowledged[voter.Host] {
			w.fail("progress", "group %d: host %d counts index %d for host %d without its acknowledgement in term %d",
				r.record.id, p.host.id, match, voter.Host, r.leadingTerm)
		}
	}
	cutoff := w.now - 2*w.settings.electionTimeout
	if max(r.electedAt, p.resumedAt) < cutoff && !hasQuorum(membership, func(voter wire.Member) bool {
		return voter.Host == p.host.id || p.receivedAt[voter.Host-1] >= cutoff
	}) {
		w.fail("check-quorum", "group %d: host %d leads after 2 election timeouts without a quorum",
			r.record.id, p.host.id)
	}
}

func (r *replica) checkMembershipChange(next *wire.Membership) {
	w, protocol := r.process.host.world, r.getRaft()
	previous := protocol.DescribeSnapshot(next.Position.Index - 1).Membership
	isValid := slices.Equal(next.Voters, previous.Voters) && !next.IsJoint() ||
		slices.Equal(next.Outgoing, previous.Voters) && !previous.IsJoint()
	if !isValid || previous.Position.Index > protocol.GetCommit() || protocol.GetCommitTerm() != r.leadingTerm {
		w.fail("membership change", "group %d: host %d appends %+v after %+v, at commit index %d of term %d",
			r.record.id, r.process.host.id, *next, *previous, protocol.GetCommit(), protocol.GetCommitTerm())
	}
	if r.record.id != wire.CatalogGroup && w.settings.isManaged {
		w.checkPin(r.record, previous, next)
	}
	if w.settings.hasOnlyPlannedChanges && r.record.id != wire.CatalogGroup {
		w.checkPlannedChange(r.record, previous, next)
	}
	for _, voter := range next.Voters {
		if !previous.HasVoter(voter) && voter.Host != r.process.host.id && !r.record.hasDurableEntries(voter.Replica) {
			w.fail("promotion", "group %d: host %d becomes a voter with an empty log", r.record.id, voter.Host)
		}
	}
}

func (g *groupRecord) hasDurableEntries(id wire.ReplicaID) bool {
	for key, index := range g.durableIndexes {
		if key.replica == id && index > 0 {
			return true
		}
	}
	return false
}

// checkCommit compares the replica's newly committed entries with the record, and extends the record.
func (r *replica) checkCommit() {
	w, g, protocol := r.process.host.world, r.record, r.getRaft()
	if protocol == nil || r.handle.GetView().Stopped {
		return
	}
	l := r.lineage
	_, commit := protocol.GetStreamedIndexes() // an origin can be the first to commit a record, which bypasses its log
	previous := l.getCommit()
	if commit == r.checkedCommit {
		return
	}
	for index := max(r.checkedCommit+1, protocol.GetBase().Index); index <= commit; index++ {
		switch term := getTermAt(protocol, index); {
		case index == l.getCommit()+1:
			l.committedTerms = append(l.committedTerms, term)
		case index > l.getCommit() || l.committedTerms[index-1] != term:
			w.fail("P2", "group %d: host %d commits term %d at index %d, unlike another",
				g.id, r.process.host.id, term, index)
			return
		}
	}
	r.checkedCommit = commit
	if commit > previous {
		r.checkFirstCommit(commit, previous)
		w.fireTrigger(triggerCommit, r.process.host)
	}
}

// checkFirstCommit checks the replica that is the first to commit the entries after previous, up to commit.
func (r *replica) checkFirstCommit(commit, previous uint64) {
	w, g, id, protocol := r.process.host.world, r.record, r.process.host.id, r.getRaft()
	l := r.lineage
	l.membership = protocol.DescribeSnapshot(commit).Membership
	if l.recovery.isReplaced {
		w.fail("lineage", "group %d: host %d commits index %d in lineage %x, which a recovery has replaced", g.id, id, commit, l.lineage)
	}
	if previous == 0 {
		w.checkSuccession(l)
	}
	term := l.committedTerms[commit-1]
	if isLeader := protocol.GetTerm() == term && l.leaders[term] == id; !isLeader && !r.hasEarlyQuorum(commit, term) {
		w.fail("commit rule", "group %d: host %d, in term %d, is the first to commit index %d of term %d",
			g.id, id, protocol.GetTerm(), commit, term)
	}
	isDurableOnQuorum := func(membership *wire.Membership, index uint64) bool {
		return g.survivesTailLoss(membership.Voters, term, index) &&
			(!membership.IsJoint() || g.survivesTailLoss(membership.Outgoing, term, index))
	}
	isDurable := isDurableOnQuorum(l.membership, commit) || isDurableOnQuorum(protocol.GetMembership(), commit)
	if index := l.membership.Position.Index; l.membership.IsJoint() && index > previous {
		isDurable = isDurable && isDurableOnQuorum(l.membership, index)
	}
	if !isDurable {
		w.fail("P2", "group %d: host %d commits index %d of term %d before a quorum has synced it",
			g.id, id, commit, term)
	}
}

// survivesTailLoss reports whether a majority of voters has synced the entry at index, and every majority would still hold
// it after any minority of them has lost its unsealed frames.
func (g *groupRecord) survivesTailLoss(voters []wire.Member, term, index uint64) bool {
	storedCount, sealedCount := 0, 0
	for _, voter := range voters {
		if key := (termKey{voter.Replica, term}); g.sealedIndexes[key] >= index {
			storedCount, sealedCount = storedCount+1, sealedCount+1
		} else if g.durableIndexes[key] >= index {
			storedCount++
		}
	}
	return 2*storedCount > len(voters) && 2*max(sealedCount, storedCount-(len(voters)-1)/2) >= len(voters)
}

// hasEarlyQuorum reports whether a follower may be the first to commit index, whose entry has term: a majority must have
// acknowledged it in that term. The follower's own acknowledgement may not have left yet.
func (r *replica) hasEarlyQuorum(index, term uint64) bool {
	g, l := r.record, r.lineage
	r.process.host.world.count("early commit")
	return !l.membership.IsJoint() && hasQuorum(l.membership, func(voter wire.Member) bool {
		key := termKey{voter.Replica, term}
		return g.acknowledgedIndexes[key] >= index || voter.Host == r.process.host.id && g.durableIndexes[key] >= index
	})
}

// hasQuorum is deliberately independent of the production code.
func hasQuorum(membership *wire.Membership, predicate func(wire.Member) bool) bool {
	hasMajority := func(voters []wire.Member) bool {
		count := 0
		for _, voter := range voters {
			if predicate(voter) {
				count++
			}
		}
		return 2*count > len(voters)
	}
	return hasMajority(membership.Voters) && (len(membership.Outgoing) == 0 || hasMajority(membership.Outgoing))
}
