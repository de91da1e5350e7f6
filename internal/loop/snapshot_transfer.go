package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getCatchUpPriority returns the priority of the I/O with which r supplies another replica.
func (r *replica) getCatchUpPriority() iobudget.Priority {
	if r.raft.LacksCaughtUpQuorum() {
		return iobudget.Urgent
	}
	return iobudget.Background
}

func (l *Loop) handleOffer(r *replica, offered *wire.Snapshot, source *raft.Link) {
	e := &l.environment
	if l.receiver.MergeOffer(r.id, offered, source) {
		return
	}
	switch {
	case !r.canStoreSnapshot(offered) || !r.acceptsSnapshots() || e.DiskFaulty || e.Now < r.snapshots.fetchRetryAt:
	case r.declineOffer(offered) || e.IsProtocol6Finalized && r.keepsDisputedState(offered):
	case l.hasSpaceForSnapshot(r, offered):
		r.snapshots.space.hasRefusedOffer = false
		l.receiver.Enqueue(r.id, &r.raft, offered, source)
		l.recordPendingRestore(r, offered)
	default:
		l.refuseOffer(r, offered)
	}
}

func (l *Loop) handleChunkWritten(work *task.WriteChunk) {
	r := l.findReplica(work.Group)
	switch hasEnded, isCurrent := l.receiver.HandleWritten(work); {
	case !hasEnded:
	case work.Err != nil:
		r.snapshots.retryAt = l.environment.Now + snapshotRetryDelay.ToDuration(l.environment.ElectionTimeout)
		r.snapshots.fetchRetryAt = r.snapshots.retryAt
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "receiving a snapshot failed", Group: r.id, Err: work.Err,
		})
	case !isCurrent || !r.canStoreSnapshot(&work.Snapshot):
		l.removeSnapshotFile(r.id, work.Snapshot.File)
	default:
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
