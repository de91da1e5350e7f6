package sim

import (
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// sentRecord is what a record of a batch stands for. It is deliberately independent of the production code.
type sentRecord struct {
	envelope wire.Envelope // lacks To
	voters   []wire.Member // before the record's entries
	last     uint64
}

func (r *sentRecord) getVoterID(host wire.HostID) wire.ReplicaID {
	for _, voter := range r.voters {
		if voter.Host == host {
			return voter.Replica
		}
	}
	return 0
}

type leaderKey struct {
	host  wire.HostID
	group wire.GroupID
	term  uint64
}

type leaderView struct {
	replica    wire.ReplicaID
	membership *wire.Membership
}

type messageVisitor func(*wire.Envelope, *wire.Decoder)

func visitBody[B wire.Body](visit messageVisitor, envelope wire.Envelope, body B) {
	envelope.Kind = body.Kind()
	decoder := wire.NewDecoder(body.AppendTo(nil))
	visit(&envelope, &decoder)
}

// forEachRaftMessage visits the messages of a frame that the host from is sending. It replaces each batch and each
// report with the messages of single groups, so that the checks and the scripts see plain Raft.
func (w *world) forEachRaftMessage(from wire.HostID, frame loop.Frame, visit messageVisitor) wire.FrameInfo {
	return w.network.parser.forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
		switch envelope.Kind {
		case wire.KindBatch:
			w.expandBatch(from, frame.Peer, wire.DecodeBatch(body), visit)
		case wire.KindBatchDurable, wire.KindBatchStored: // their bodies are equal
			m := wire.DecodeBatchDurable(body)
			for _, record := range w.listIncluded(m.BatchReport, "acknowledgement") {
				response := record.envelope
				response.From, response.To = record.getVoterID(from), record.envelope.From
				visitBody(visit, response, wire.AppendResponse{Match: record.last, Term: response.Term, IsUnsealed: m.IsUnsealed})
			}
		case wire.KindBatchCommitted:
			for _, record := range w.listIncluded(wire.DecodeBatchCommitted(body).BatchReport, "commit") {
				record.envelope.To = record.getVoterID(frame.Peer)
				visitBody(visit, record.envelope, wire.CommitNotice{Commit: record.last})
			}
		default:
			visit(envelope, body)
		}
	})
}

func (w *world) expandBatch(from, to wire.HostID, batch wire.Batch, visit messageVisitor) {
	records := w.network.batches[batch.Number]
	for i, decoder := 0, wire.NewDecoder(batch.Records); decoder.Len() > 0; i++ {
		m := wire.DecodeRecord(&decoder)
		previous := wire.Position{Index: m.Entries[0].Index - 1, Term: m.Entries[0].Term}
		if i == len(records) {
			records = append(records, w.describeRecord(from, &m, previous))
		}
		envelope := records[i].envelope
		if envelope.To = records[i].getVoterID(to); envelope.To == 0 {
			w.fail("expansion", "group %d: host %d sends a record to host %d, which is no voter", m.Group, from, to)
		}
		visitBody(visit, envelope, wire.Append{Previous: previous, Commit: m.Commit, Entries: m.Entries})
	}
	w.network.batches[batch.Number] = records
}

// recordLeaderView keeps what the records of r's open batches stand for. Its log may be replaced before they are sent.
func (r *replica) recordLeaderView(membership *wire.Membership) {
	views := r.process.host.world.network.leaderViews
	key := leaderKey{r.process.host.id, r.record.id, r.leadingTerm}
	if known := views[key]; len(known) == 0 || known[len(known)-1].membership != membership {
		views[key] = append(known, leaderView{replica: r.getRaft().GetHardState().Replica, membership: membership})
	}
}

func (w *world) describeRecord(from wire.HostID, m *wire.Record, previous wire.Position) sentRecord {
	record := sentRecord{
		envelope: wire.Envelope{Group: m.Group, Term: previous.Term}, last: previous.Index + uint64(len(m.Entries)),
	}
	for _, view := range w.network.leaderViews[leaderKey{from, m.Group, previous.Term}] {
		if view.membership.Position.Index <= previous.Index {
			record.envelope.From = view.replica
			record.envelope.Lineage = view.membership.Lineage
			record.voters = view.membership.Voters
		}
	}
	lineage := w.hosts[from-1].cluster.getGroup(m.Group).getLineage(record.envelope.Lineage)
	if _, wasSent := lineage.entries[previous]; !wasSent {
		w.fail("expansion", "group %d: host %d sends a record after %v, which it has not sent", m.Group, from, previous)
	}
	return record
}

func (w *world) listIncluded(report wire.BatchReport, name string) (included []sentRecord) {
	for i, record := range w.network.batches[report.Number] {
		if i/8 < len(report.Excluded) && report.Excluded[i/8]>>(i%8)&1 == 1 {
			w.count("record excluded from a batch's " + name)
			w.report.Counts["record excluded after the first byte"] += min(i/8, 1)
		} else {
			included = append(included, record)
		}
	}
	return included
}

// countRecords counts the records of a frame that forEachRaftMessage has seen.
func (w *world) countRecords(frame loop.Frame) {
	w.network.parser.forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
		if envelope.Kind != wire.KindBatch {
			return
		}
		groups := map[wire.GroupID]bool{}
		for _, record := range w.network.batches[wire.DecodeBatch(body).Number] {
			groups[record.envelope.Group] = true
			w.count("record sent")
		}
		if len(groups) > 8 {
			w.count("batch of more than eight groups")
		}
	})
}
