package sim

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupRecord is the checker's record of one group, across all hosts and restarts.
type groupRecord struct {
	id            wire.GroupID
	initialVoters []wire.HostID

	leaders map[uint64]wire.HostID // by term
	// committedTerms holds the term of each committed entry, by index - 1. membership is the one at its end.
	committedTerms []uint64
	membership     *wire.Membership
	applied        map[uint64]appliedEntry // by index

	// realCampaigns holds the campaigns that are not pre-votes, and votes what each replica granted in each term.
	realCampaigns map[uint64]bool
	votes         map[termKey]wire.ReplicaID
	// durableVotes and durableIndexes hold what each replica has ever synced: its vote in a term, and its last index
	// among the entries of a term.
	durableVotes   map[termKey]wire.ReplicaID
	durableIndexes map[termKey]uint64
	// durableHosts holds the initial voters that have ever synced an entry.
	durableHosts map[wire.HostID]bool
}

type termKey struct {
	replica wire.ReplicaID
	term    uint64
}

func newGroupRecord(w *world, id wire.GroupID) *groupRecord {
	g := &groupRecord{
		id: id, leaders: map[uint64]wire.HostID{}, membership: &wire.Membership{}, applied: map[uint64]appliedEntry{},
		realCampaigns: map[uint64]bool{}, votes: map[termKey]wire.ReplicaID{},
		durableVotes: map[termKey]wire.ReplicaID{}, durableIndexes: map[termKey]uint64{},
		durableHosts: map[wire.HostID]bool{},
	}
	for i := range w.settings.voterCount {
		g.initialVoters = append(g.initialVoters, wire.HostID((int(id)-1+i)%w.settings.hostCount+1))
	}
	slices.Sort(g.initialVoters)
	return g
}

func (g *groupRecord) getCommit() uint64 { return uint64(len(g.committedTerms)) }

func (r *replica) getRaft() *raft.Replica { return r.process.loop.GetReplica(r.record.id) }

func getTermAt(protocol *raft.Replica, index uint64) uint64 {
	return protocol.DescribeSnapshot(index).Position.Term
}

// HandleView implements loop.Driver. It checks each new leadership.
func (r *replica) HandleView() {
	w, g, id, view := r.process.host.world, r.record, r.process.host.id, r.handle.GetView()
	w.log("h%d g%d view %+v %+v", id, g.id, view.State, *view.Membership)
	if !view.IsLeader {
		r.leadingTerm = 0
		return
	}
	protocol := r.getRaft()
	if r.leadingTerm != view.Term {
		r.leadingTerm = view.Term
		w.count("election")
		if earlier, exists := g.leaders[view.Term]; exists {
			w.fail("election safety", "group %d term %d: host %d leads after host %d", g.id, view.Term, id, earlier)
		}
		g.leaders[view.Term] = id
		if self := protocol.GetHardState().Replica; g.durableVotes[termKey{self, view.Term}] != self {
			w.fail("durable vote", "group %d: host %d leads term %d before its own vote is synced", g.id, id, view.Term)
		}
		if commit := g.getCommit(); commit > protocol.GetBase().Index && g.committedTerms[commit-1] < view.Term &&
			(commit > protocol.GetLastIndex() || getTermAt(protocol, commit) != g.committedTerms[commit-1]) {
			w.fail("P2", "group %d: host %d leads term %d without committed entry %d", g.id, id, view.Term, commit)
		}
	}
	if view.IsServing && r.servingTerm != view.Term {
		r.servingTerm = view.Term
		r.checkCommit()
		if applied := r.handle.AppliedIndex.Load(); applied == 0 || g.committedTerms[applied-1] < view.Term {
			w.fail("P3", "group %d: jobs of term %d start on host %d at applied index %d", g.id, view.Term, id, applied)
		}
	}
}

// checkCommit compares the replica's newly committed entries with the record, and extends the record.
func (r *replica) checkCommit() {
	w, g, protocol := r.process.host.world, r.record, r.getRaft()
	if protocol == nil || r.handle.GetView().Stopped {
		return
	}
	commit, previous := protocol.GetCommit(), g.getCommit()
	for index := max(r.checkedCommit+1, protocol.GetBase().Index); index <= commit; index++ {
		switch term := getTermAt(protocol, index); {
		case index == g.getCommit()+1:
			g.committedTerms = append(g.committedTerms, term)
		case index > g.getCommit() || g.committedTerms[index-1] != term:
			w.fail("P2", "group %d: host %d commits term %d at index %d, unlike another", g.id, r.process.host.id, term, index)
			return
		}
	}
	r.checkedCommit = commit
	if commit <= previous {
		return
	}
	g.membership = protocol.DescribeSnapshot(commit).Membership
	term := g.committedTerms[commit-1]
	isDurable := func(voter wire.Member) bool { return g.durableIndexes[termKey{voter.Replica, term}] >= commit }
	if !hasQuorum(g.membership, isDurable) && !hasQuorum(protocol.GetMembership(), isDurable) {
		w.fail("P2", "group %d: host %d commits index %d of term %d before a majority has synced it as the end of its log",
			g.id, r.process.host.id, commit, term)
	}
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

// capturedState is the most that a write batch can hold about one replica.
type capturedState struct {
	record *groupRecord
	state  wire.HardState
	last   wire.Position
}

func (p *process) captureStates() []capturedState {
	var states []capturedState
	for _, record := range p.host.world.groups {
		if protocol := p.loop.GetReplica(record.id); protocol != nil {
			last := protocol.DescribeSnapshot(protocol.GetLastIndex()).Position
			states = append(states, capturedState{record: record, state: protocol.GetHardState(), last: last})
		}
	}
	return states
}

func captureStored(w *world, stored *wire.StoredGroup) capturedState {
	last := wire.Position{Index: stored.LastIndex, Term: stored.Base.Term}
	if count := len(stored.TermStarts); count > 0 {
		last.Term = stored.TermStarts[count-1].Term
	}
	return capturedState{record: w.groups[stored.ID-1], state: stored.HardState, last: last}
}

func (p *process) recordDurable(states []capturedState) {
	for _, captured := range states {
		g := captured.record
		if captured.last.Index > 0 && slices.Contains(g.initialVoters, p.host.id) {
			g.durableHosts[p.host.id] = true
		}
		// Adoption gives a replica its previous id back, with all that it has stored since.
		for _, id := range []wire.ReplicaID{captured.state.Replica, captured.state.PreviousReplica} {
			g.durableVotes[termKey{id, captured.state.Term}] = captured.state.Vote
			key := termKey{id, captured.last.Term}
			g.durableIndexes[key] = max(g.durableIndexes[key], captured.last.Index)
		}
	}
}

// checkFrame checks the votes in an outgoing frame, and notes its watermarks.
func (p *process) checkFrame(frame loop.Frame) {
	w := p.host.world
	if w.trace != nil {
		w.traceFrame(p.host.id, frame)
	}
	info := forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
		g := w.groups[envelope.Group-1]
		switch envelope.Kind {
		case wire.KindVoteRequest:
			if m := wire.DecodeVoteRequest(body); !m.PreVote {
				g.realCampaigns[m.Campaign] = true
			}
		case wire.KindVoteResponse:
			if m := wire.DecodeVoteResponse(body); m.Granted && g.realCampaigns[m.Campaign] {
				p.checkVote(g, envelope)
			}
		case wire.KindChunk:
			w.count("snapshot chunk")
		}
	})
	p.echoes[frame.Peer] = info.Echo
	if info.Watermark.Boot != 0 {
		p.watermark, p.isWatermarkCurrent = info.Watermark, !p.loop.GetStats().IsWriting.Load()
	}
}

func (p *process) checkVote(g *groupRecord, envelope *wire.Envelope) {
	w, key := p.host.world, termKey{envelope.From, envelope.Term}
	if earlier, exists := g.votes[key]; exists && earlier != envelope.To {
		w.fail("election safety", "group %d: host %d votes twice in term %d", g.id, p.host.id, envelope.Term)
	}
	if g.votes[key] = envelope.To; g.durableVotes[key] != envelope.To {
		w.fail("durable vote", "group %d: host %d sends its vote of term %d before it is synced", g.id, p.host.id, envelope.Term)
	}
}
