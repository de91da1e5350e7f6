package sim

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// checkFrame checks the messages of an outgoing frame, and notes its watermarks.
func (p *process) checkFrame(frame loop.Frame) {
	w := p.host.world
	visit := p.checkMessage
	if w.trace != nil {
		visit = w.traceMessages(p.host.id, frame.Peer, visit)
	}
	info := w.forEachRaftMessage(p.host.id, frame, visit)
	w.countRecords(frame)
	p.echoes[frame.Peer-1] = echo{Directory: info.EchoDirectory, Watermark: info.Echo}
	if info.Watermark.Boot != 0 {
		p.watermark, p.isWatermarkCurrent = info.Watermark, !p.loop.GetStats().IsWriting.Load()
	}
}

func (p *process) checkMessage(envelope *wire.Envelope, body *wire.Decoder) {
	h, w := p.host, p.host.world
	g := h.cluster.getGroup(envelope.Group)
	switch envelope.Kind {
	case wire.KindVoteRequest:
		h.checkReplicaID(g, envelope.From)
		m, r := wire.DecodeVoteRequest(body), h.getReplica(g)
		if !m.PreVote && r != nil && r.campaign != m.Campaign {
			r.campaign = m.Campaign
			g.campaigns[m.Campaign] = []wire.Member{{Host: h.id, Replica: envelope.From}}
			w.fireTrigger(triggerCampaign, h)
		}
	case wire.KindVoteResponse:
		if m := wire.DecodeVoteResponse(body); m.Granted && g.campaigns[m.Campaign] != nil {
			g.campaigns[m.Campaign] = append(g.campaigns[m.Campaign], wire.Member{Host: h.id, Replica: envelope.From})
			p.checkVote(g, envelope)
			w.fireTrigger(triggerVote, h)
		}
	case wire.KindAppend:
		p.checkAppend(g, envelope, wire.DecodeAppend(body).Entries)
	case wire.KindAppendResponse:
		h.recordAcknowledgement(g, envelope, wire.DecodeAppendResponse(body))
	case wire.KindCommitNotice:
		p.checkCommitNotice(g, envelope, wire.DecodeCommitNotice(body).Commit)
	case wire.KindHeartbeatResponse:
		h.checkReplicaID(g, envelope.From)
	case wire.KindTimeoutNow:
		w.fireTrigger(triggerTransfer, h)
	case wire.KindDelegatedCommit:
		w.count("delegated commit")
	case wire.KindReadQuery:
		w.count("read query")
	case wire.KindSealRequest:
		w.count("seal request")
	case wire.KindStreamDescription:
		if wire.DecodeStreamDescription(body).Status == wire.StreamComplete {
			w.count("complete stream")
		}
	case wire.KindChunk:
		w.count("snapshot chunk")
	case wire.KindChunkRequest:
		w.fireTrigger(triggerChunk, h)
	}
}

func (p *process) checkVote(g *groupRecord, envelope *wire.Envelope) {
	w, id, key := p.host.world, p.host.id, termKey{envelope.From, envelope.Term}
	if earlier, exists := g.votes[key]; exists && earlier != envelope.To {
		w.fail("election safety", "group %d: host %d votes twice in term %d", g.id, id, envelope.Term)
	}
	if g.votes[key] = envelope.To; g.durableVotes[key] != envelope.To {
		w.fail("durable vote", "group %d: host %d sends its vote of term %d before it is synced",
			g.id, id, envelope.Term)
	}
	p.host.recordVote(g, envelope.From, envelope.Term, envelope.To)
}

// checkAppend checks that only a term's leader sends entries, and that an index and a term name one entry for ever.
func (p *process) checkAppend(g *groupRecord, envelope *wire.Envelope, entries []wire.Entry) {
	w, l := p.host.world, g.getLineage(envelope.Lineage)
	if l.leaders[envelope.Term] != p.host.id {
		w.fail("log matching", "group %d: host %d appends in term %d without leading it",
			g.id, p.host.id, envelope.Term)
	}
	for i := range entries {
		entry := &entries[i]
		checksum := wire.UpdateChecksum(uint32(entry.Origin.Sequence)<<2|uint32(entry.Kind), entry.Data)
		if earlier, exists := l.entries[entry.Position()]; !exists {
			l.entries[entry.Position()] = checksum
		} else if earlier != checksum {
			w.fail("log matching", "group %d: host %d sends a second entry at %v", g.id, p.host.id, entry.Position())
		}
	}
}

// recordLastCommit records what the leader of term has committed in the step that stopped it, which leaves no protocol
// state to read. It does so only if those entries are all of that term, and are durable on a quorum.
func (p *process) recordLastCommit(g *groupRecord, l *lineageRecord, term, commit uint64) {
	previous := l.getCommit()
	if commit <= previous || previous == 0 || l.leaders[term] != p.host.id || commit > previous+1 && l.committedTerms[previous-1] != term {
		return
	}
	if g.survivesTailLoss(l.membership.Voters, term, commit) &&
		(!l.membership.IsJoint() || g.survivesTailLoss(l.membership.Outgoing, term, commit)) {
		l.committedTerms = append(l.committedTerms, slices.Repeat([]uint64{term}, int(commit-previous))...)
	}
}

// checkCommitNotice checks that the sender's own entry at commit has committed, and not a later leader's.
func (p *process) checkCommitNotice(g *groupRecord, envelope *wire.Envelope, commit uint64) {
	l := g.getLineage(envelope.Lineage)
	if p.replicas[g.id] == nil || p.replicas[g.id].leadingTerm != envelope.Term {
		p.recordLastCommit(g, l, envelope.Term, commit)
	}
	if commit > l.getCommit() || commit > 0 && l.committedTerms[commit-1] > envelope.Term {
		p.host.world.fail("P2", "group %d: host %d announces commit index %d in term %d, which has not committed it",
			g.id, p.host.id, commit, envelope.Term)
	}
}
