package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transfer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getCatchUpPriority returns the priority of the I/O with which r supplies another replica.
func (r *replica) getCatchUpPriority() iobudget.Priority {
	if r.raft.LacksCaughtUpQuorum() {
		return iobudget.Urgent
	}
	return iobudget.Background
}

// handleTransferMessage processes the message in l.envelope and l.decoder.
func (l *Loop) handleTransferMessage(r *replica, from *raft.Link) {
	switch body := &l.decoder; l.envelope.Kind {
	case wire.KindChunkRequest:
		wire.Dispatch(body, wire.DecodeChunkRequest, func(m wire.ChunkRequest) { l.handleChunkRequest(r, from, m) })
	case wire.KindChunk:
		wire.Dispatch(body, wire.DecodeChunk, func(m wire.Chunk) { l.receiver.HandleChunk(r.id, from, m) })
	case wire.KindStreamRequest:
		wire.Dispatch(body, wire.DecodeStreamRequest, func(m wire.StreamRequest) { l.handleStreamRequest(r, from, m) })
	case wire.KindStreamDescription:
		wire.Dispatch(body, wire.DecodeStreamDescription, func(m wire.StreamDescription) { l.handleStreamDescription(r, from, &m) })
	default:
		wire.Dispatch(body, wire.DecodeFetchNotice, func(m wire.FetchNotice) { l.handleFetchNotice(r, from.Host, m) })
	}
}

func (l *Loop) maintainTransfer(r *replica) {
	if l.receiver.Maintain(r.id) {
		r.snapshots.attempts.recordOutcome(transfer.StreamSourceFailed)
	}
}

func (l *Loop) handleOffer(r *replica, offer *wire.SnapshotOffer, leader *raft.Link) {
	if offer.Snapshot.IsCheckpoint {
		l.handleStreamOffer(r, offer, leader)
	} else {
		l.handleFileOffer(r, &offer.Snapshot, leader, offer.IsUrgent)
	}
	l.receiver.SetUrgent(r.id, offer.IsUrgent)
}

// canFetch reports whether r may begin to fetch offered.
func (l *Loop) canFetch(r *replica, offered *wire.Snapshot) bool {
	e := &l.environment
	return r.canStoreSnapshot(offered) && r.acceptsSnapshots() && !e.DiskFaulty && e.Now >= r.snapshots.fetchRetryAt
}

// declinesSnapshot reports whether r's own state is of more use than offered.
func (l *Loop) declinesSnapshot(r *replica, offered *wire.Snapshot) bool {
	return r.declineOffer(offered) || l.environment.IsProtocol6Finalized && r.keepsDisputedState(offered)
}

func (l *Loop) handleFileOffer(r *replica, offered *wire.Snapshot, source *raft.Link, isUrgent bool) {
	if isUrgent && r.group.HasHash && l.receiver.HasUnconfirmedStream(r.id) {
		l.receiver.Abandon(r.id) // without a quorum, no check may confirm the stream
	}
	switch {
	case l.receiver.MergeOffer(r.id, offered, source) || !l.canFetch(r, offered) || l.declinesSnapshot(r, offered):
	case l.admitFetch(r, offered.Size, isUrgent):
		l.receiver.Enqueue(r.id, &r.raft, offered, source)
	default:
		l.stageInsteadOfFile(r, offered, source)
	}
}

// admitWrite keeps the reservation of a transfer ahead of its writes. A queued transfer may have switched to a later offer,
// and the size of a stream is a guess.
func (l *Loop) admitWrite(work *task.WriteChunk, snapshotBytes uint64) bool {
	r := l.findReplica(work.Group)
	fetch := l.fetches[r.id]
	isAdmitted := fetch != nil && fetch.file != nil && snapshotBytes <= fetch.snapshotBytes
	if !isAdmitted && !l.reserveFetch(r, snapshotBytes, l.receiver.IsUrgent(r.id)) {
		r.snapshots.attempts.leastBytes = snapshotBytes
		r.snapshots.fetchRetryAt = l.environment.Now + l.environment.ElectionTimeout
		return false
	}
	work.Reservation = l.fetches[r.id].file
	return true
}

func (l *Loop) handleChunkWritten(work *task.WriteChunk) {
	r := l.findReplica(work.Group)
	hasEnded, isCurrent := l.receiver.HandleWritten(work)
	if hasEnded && isCurrent {
		l.releaseFetch(r)
	}
	switch {
	case !hasEnded:
	case work.Err != nil && !isCurrent && work.Sink != nil: // the abandonment has caused the error
	case work.Err != nil:
		if a := &r.snapshots.attempts; work.Sink != nil {
			a.failureCount++
			a.hasStageFailed = a.hasStageFailed || work.Sink.Stage != nil
		}
		r.snapshots.retryAt = l.environment.Now + snapshotRetryDelay.ToDuration(l.environment.ElectionTimeout)
		r.snapshots.fetchRetryAt = r.snapshots.retryAt
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "receiving a snapshot failed", Group: r.id, Err: work.Err,
		})
	case !isCurrent || !r.canStoreSnapshot(&work.Snapshot):
		l.discardSnapshot(r, &work.Snapshot)
	case work.Sink != nil && r.keepsDisputedState(&work.Snapshot):
		l.discardSnapshot(r, &work.Snapshot)
		r.snapshots.attempts.recordOutcome(transfer.StreamSourceFailed)
	default:
		if work.Sink != nil {
			l.recordStream(r, work)
		}
		l.stats.SnapshotsReceived.Add(1)
		work.Snapshot.Provenance = l.getReceivedProvenance(r, work.Snapshot.Provenance)
		r.stored.pending = &storedSnapshot{
			snapshot: work.Snapshot, inline: work.Inline,
			repairsDamage: r.raft.NeedsRepair(), discardsLog: r.raft.InstallSnapshot(&work.Snapshot),
		}
		r.snapshots.appendedBytes = r.countAppendedBytesUpTo(work.Snapshot.Position.Index)
		l.markDirty(r)
	}
}

func (l *Loop) handleChunkRequest(r *replica, from *raft.Link, m wire.ChunkRequest) {
	if m.Index&wire.StreamKeyBit != 0 {
		l.handleStreamChunkRequest(r, from, m)
		return
	}
	current := r.raft.GetSnapshot()
	if m.Index != current.Position.Index || !r.raft.CanSendSnapshot() || m.Offset > current.Size {
		raft.SendTo(&r.raft, from, 0, wire.LaneBulk, wire.Chunk{Index: m.Index, Offset: m.Offset, Missing: true})
		return
	}
	r.snapshots.servedAt = l.environment.Now
	r.raft.RecordProgress(from.Host)
	l.queueRead(&task.ReadChunk{
		Group: r.group, Snapshot: *current, Offset: m.Offset, Receiver: from.Host, Priority: r.getCatchUpPriority(),
		MaxBytes: int(max(1, min(m.MaxBytes, uint64(l.config.Limits.ChunkBytes)))),
	})
}

func (l *Loop) handleChunkRead(work *task.ReadChunk) {
	l.reads.activeCount--
	r := l.findRunning(work.Group)
	if r == nil {
		return
	}
	raft.SendTo(&r.raft, l.environment.GetLink(work.Receiver), 0, wire.LaneBulk, wire.Chunk{
		Index: work.Snapshot.Position.Index, Offset: work.Offset, Missing: work.Err != nil, Data: work.Data,
	})
	switch {
	case work.Err == nil || !r.isCurrentSnapshot(&work.Snapshot):
	case isDamage(work.Err):
		l.handleDamage(r, work.Err)
	default:
		l.recordCatchUpFailure(r, work.Err)
	}
}
