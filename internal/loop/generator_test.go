package loop_test

import (
	"math/rand/v2"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// generator makes up frames whose ids, terms and indexes are close to the replica's, so that they get past its first
// checks, but which follow no protocol. A peer's replica id is its host id.
type generator struct {
	random   *rand.Rand
	replica  *raft.Replica
	sequence uint64
	// batchNumber is that of the last batch that either side has sent.
	batchNumber uint64

	// These come from the replica's own messages.
	campaign, epoch   uint64
	attempt           wire.AttemptID
	chunkRequest      wire.ChunkRequest
	commitReportCount uint64
}

// snapshotPayload is long enough to be stored in a file.
var snapshotPayload = make([]byte, 30)

func (g *generator) observeMessage(kind wire.MessageKind, body *wire.Decoder) {
	switch kind {
	case wire.KindBatchCommitted:
		g.commitReportCount++
	case wire.KindVoteRequest:
		g.campaign = wire.DecodeVoteRequest(body).Campaign
	case wire.KindAppend:
		g.epoch = wire.DecodeAppend(body).Epoch
	case wire.KindBatch:
		g.batchNumber = wire.DecodeBatch(body).Number
	case wire.KindChunkRequest:
		g.chunkRequest = wire.DecodeChunkRequest(body)
	case wire.KindReadRequest:
		g.attempt = wire.DecodeReadRequest(body).ID
	case wire.KindForward:
		g.attempt = wire.DecodeForward(body).Entries[0].Origin
	}
}

// drawNear returns value most of the time, otherwise a neighbour, and rarely an extreme.
func (g *generator) drawNear(value uint64) uint64 {
	switch choice := g.random.IntN(1000); {
	case choice < 3:
		return ^g.random.Uint64N(2)
	case choice < 10:
		return 0
	case choice < 100:
		return value - min(value, g.random.Uint64N(4))
	case choice < 200:
		return value + g.random.Uint64N(4)
	}
	return value
}

func (g *generator) drawBool() bool { return g.random.IntN(2) == 0 }

func (g *generator) drawHost() wire.HostID { return wire.HostID(g.random.IntN(5)) }

func (g *generator) drawPosition() wire.Position {
	index := g.drawNear(g.replica.GetLastIndex())
	term := g.replica.GetTerm()
	if index >= g.replica.GetBase().Index && index <= g.replica.GetLastIndex() {
		term = g.replica.DescribeSnapshot(index).Position.Term
	}
	return wire.Position{Index: index, Term: g.drawNear(term)}
}

func (g *generator) buildMembership(position wire.Position) *wire.Membership {
	return &wire.Membership{Position: position, Lineage: max(g.replica.GetMembership().Lineage, 1),
		Voters: []wire.Member{
			{Host: 1, Replica: g.replica.GetHardState().Replica}, {Host: 2, Replica: 2}, {Host: 3, Replica: 3},
		}}
}

func (g *generator) drawMembership(position wire.Position) *wire.Membership {
	m := g.buildMembership(position)
	m.Destroyed = g.random.IntN(100) == 0
	switch g.random.IntN(12) {
	case 0:
		m.Outgoing = m.Voters
		m.Voters = m.Voters[g.random.IntN(4):]
	case 1:
		m.Voters = m.Voters[:g.random.IntN(3)]
	case 2:
		m.Voters[g.random.IntN(3)].Host = g.drawHost()
	case 3:
		m.Learners = []wire.Learner{{Host: g.drawHost(), Replaces: g.drawHost()}}
	}
	return m
}

func (g *generator) drawAppend(term uint64) wire.Append {
	m := wire.Append{Previous: g.drawPosition(), Commit: g.drawNear(g.replica.GetLastIndex())}
	for i := range g.random.Uint64N(4) {
		entry := wire.Entry{Index: m.Previous.Index + 1 + i, Term: g.drawNear(term), Origin: g.attempt}
		if entry.Index == 1 || g.random.IntN(8) == 0 {
			entry.Kind = wire.EntryMembership
			entry.Data = g.drawMembership(entry.Position()).AppendTo(nil)
		}
		m.Entries = append(m.Entries, entry)
	}
	return m
}

func (g *generator) drawBatch(term uint64) wire.Batch {
	m := wire.Batch{Number: g.drawNear(g.batchNumber + 1)}
	last, commit := g.replica.GetStreamedIndexes()
	for range g.drawNear(1) % 8 {
		record := wire.Record{Group: wire.GroupID(g.drawNear(groupID)), Commit: g.drawNear(commit)}
		last = g.drawNear(last)
		for range g.drawNear(1) % 8 {
			last++
			record.Entries = append(record.Entries, wire.Entry{
				Index: last, Term: g.drawNear(term), Kind: wire.EntryKind(g.drawNear(0) % 4),
				Origin: [...]wire.AttemptID{{}, g.attempt}[g.random.IntN(2)],
			})
		}
		m.Records = record.AppendTo(m.Records)
	}
	return m
}

func (g *generator) drawBody(term uint64) wire.Body {
	last := g.drawNear(g.replica.GetLastIndex())
	offered := wire.Position{Index: last + g.random.Uint64N(3), Term: g.drawNear(term)}
	change := wire.MembershipChange{Kind: wire.ChangeKind(g.random.IntN(5)), Host: g.drawHost(), Replaces: g.drawHost()}
	report := wire.BatchReport{Number: g.drawNear(g.batchNumber), Excluded: []byte{byte(g.drawNear(0))}}
	bodies := []wire.Body{
		g.drawBatch(term), wire.BatchCommitted{BatchReport: report}, wire.BatchStored{BatchReport: report},
		wire.BatchOrigins{Number: report.Number, Quorum: uint8(g.drawNear(1)), Hosts: []wire.HostID{1, g.drawHost()}},
		g.drawAppend(term), g.drawAppend(term),
		wire.Heartbeat{Commit: last, Round: g.drawNear(1), ForRead: g.drawBool()},
		wire.CommitNotice{Commit: last},
		wire.TimeoutNow{Last: g.drawPosition()},
		wire.ReadResponse{ID: g.attempt, Index: last}, wire.RedundancyResponse{ID: g.attempt},
		wire.SnapshotOffer{Snapshot: wire.Snapshot{
			Position: offered, Membership: g.drawMembership(offered),
			Size: g.drawNear(uint64(len(snapshotPayload))), Checksum: wire.UpdateChecksum(0, snapshotPayload),
		}},
		wire.VoteRequest{PreVote: g.drawBool(), Transfer: g.drawBool(), Last: g.drawPosition()},
		wire.Resignation{}, wire.MemberQuery{}, wire.CatalogMessage{IsConfirmed: g.drawBool()},
		wire.MemberQueryResponse{HoldsGroup: g.drawBool(), RemovedAt: g.drawPosition()},
		wire.Identity{Expected: wire.ReplicaID(g.drawHost())},
		wire.ForwardRejection{Attempt: g.attempt, Reason: wire.RejectionReason(g.random.IntN(5))},
		wire.Chunk{Index: g.chunkRequest.Index, Offset: g.chunkRequest.Offset, Data: snapshotPayload},
		// The rest concerns a candidate or a leader.
		wire.VoteResponse{Campaign: g.campaign, Granted: g.random.IntN(5) > 0},
		wire.AppendResponse{Match: last}, wire.AppendResponse{Match: last, CanApply: true},
		wire.BatchDurable{BatchReport: report},
		wire.AppendRejection{Epoch: g.epoch, Hint: g.drawPosition(), Busy: g.drawBool()},
		wire.HeartbeatResponse{Round: g.drawNear(1), RepairIndex: g.drawNear(0), Behind: g.drawBool()},
		wire.ReadRequest{ID: g.attempt}, wire.RedundancyRequest{ID: g.attempt},
		wire.TransferRequest{Target: g.drawHost()},
		wire.ChunkRequest{Index: g.drawNear(g.replica.GetSnapshot().Position.Index), Offset: g.drawNear(0)},
		wire.Forward{Entries: []wire.Entry{{Kind: wire.EntryKind(g.random.IntN(3)), Data: change.AppendTo(nil)}}},
	}
	if (g.replica.IsLeader() || g.replica.IsCampaigning()) && g.random.IntN(8) > 0 {
		bodies = bodies[slices.IndexFunc(bodies, func(b wire.Body) bool { return b.Kind() == wire.KindVoteResponse }):]
	}
	if g.replica.GetLeaderLink() != nil && g.random.IntN(3) == 0 {
		bodies = bodies[:slices.IndexFunc(bodies, func(b wire.Body) bool { return !b.Kind().IsBatch() })]
	}
	return bodies[g.random.IntN(len(bodies))]
}

func (g *generator) generateFrame() loop.Frame {
	peer := wire.HostID(2 + g.random.IntN(21)/10)
	var messages []byte
	for range 1 + g.random.IntN(3) {
		envelope := wire.Envelope{
			Group: groupID, Term: g.replica.GetTerm(), From: wire.ReplicaID(peer), To: g.replica.GetHardState().Replica,
			Lineage: g.replica.GetMembership().Lineage,
		}
		if g.random.IntN(4) == 0 {
			envelope.Term = g.drawNear(envelope.Term)
			envelope.Lineage = g.drawNear(envelope.Lineage)
		}
		body := g.drawBody(envelope.Term)
		if batch, isBatch := body.(wire.Batch); isBatch {
			g.batchNumber = batch.Number
		}
		messages = wire.AppendMessage(messages, &envelope, body)
	}
	g.sequence++
	info := wire.FrameInfo{Boot: wire.BootID(peer), Sequence: g.sequence, Heartbeat: g.random.IntN(10) == 0}
	info.Incarnation = incarnation
	if g.random.IntN(4) == 0 {
		info.Incarnation = g.drawNear(incarnation)
	}
	return loop.Frame{Peer: peer, Data: wire.FinishFrame(messages, &info)}
}

func (g *generator) mutateFrame(frame []byte) []byte {
	offset := g.random.IntN(len(frame))
	switch g.random.IntN(5) {
	case 0:
		return frame[:offset]
	case 1:
		return slices.Replace(frame, offset, offset+1, wire.AppendUvarint(nil, g.random.Uint64()>>g.random.IntN(64))...)
	case 2:
		frame[offset] = byte(g.random.Uint32())
	default:
		frame[offset] ^= 1 << g.random.IntN(8)
	}
	return frame
}
