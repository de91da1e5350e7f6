package loop

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The receiver pulls a snapshot chunk by chunk. That lets it cap its own load, makes the sender stateless, and lets a
// long transfer continue across leader changes, since a snapshot is committed state whoever supplies it.

const (
	// receiveSlots bounds the transfers into one host. A snapshot of more than one chunk takes largeReceiveSlots.
	receiveSlots      = 16
	largeReceiveSlots = 6
	// maxChunkRequests is how often one chunk is requested, an election timeout apart, before the transfer is dropped.
	maxChunkRequests = 4
	// A chunk has Limits.ChunkBytes divided by a power of two, which starts at initialChunkShift for each peer.
	initialChunkShift, maxChunkShift = 5, 7
)

// receive is one incoming snapshot.
type receive struct {
	replica  *replica
	snapshot wire.Snapshot
	source   *raft.Link
	slots    int // zero until the transfer has started

	offset       uint64
	requestedAt  time.Duration
	requestCount int
	chunkShift   int              // of the last request
	write        *task.WriteChunk // in flight, or nil
	writer       *snapshot.Writer
}

type receiveScheduler struct {
	waiting   fifo.Queue[*receive]
	usedSlots int
	hasChange bool // a transfer was queued or has ended
}

func (l *Loop) handleOffer(r *replica, offered *wire.Snapshot, source *raft.Link) {
	e := &l.environment
	if current := r.snapshots.receive; current != nil {
		if current.slots == 0 {
			current.snapshot, current.source = *offered, source
			return
		}
		if source == current.source || current.write != nil || e.Now-current.requestedAt < e.ElectionTimeout/2 {
			return
		}
		l.abandonReceive(r)
	}
	if r.canStoreSnapshot(offered) && r.applier.haltErr == nil && !e.DiskFaulty && e.Now >= r.snapshots.retryAt &&
		l.hasSpaceForSnapshot(r, offered) {
		r.snapshots.receive = &receive{replica: r, snapshot: *offered, source: source}
		l.receives.waiting.Push(r.snapshots.receive)
		l.receives.hasChange = true
	}
}

func (l *Loop) startReceives() {
	s := &l.receives
	if !s.hasChange {
		return
	}
	s.hasChange = false
	s.waiting.Filter(func(item **receive) bool {
		transfer, slots := *item, 1
		if transfer.replica.snapshots.receive != transfer {
			return false
		}
		if transfer.snapshot.Size > uint64(l.config.Limits.ChunkBytes) {
			slots = largeReceiveSlots
		}
		if s.usedSlots+slots > receiveSlots {
			return true
		}
		s.usedSlots += slots
		transfer.slots, transfer.snapshot.File = slots, l.environment.DrawID()
		l.requestChunk(transfer)
		return false
	})
}

func (l *Loop) requestChunk(transfer *receive) {
	transfer.requestedAt = l.environment.Now
	transfer.requestCount++
	transfer.chunkShift = l.getPeer(transfer.source).chunkShift
	raft.SendTo(&transfer.replica.raft, transfer.source, 0, wire.LaneControl, wire.ChunkRequest{
		Index: transfer.snapshot.Position.Index, Offset: transfer.offset,
		MaxBytes: uint64(l.config.Limits.ChunkBytes >> transfer.chunkShift),
	})
}

// adaptChunkSize keeps a chunk's round trip below the election timeout, whatever the link's bandwidth is.
func (l *Loop) adaptChunkSize(transfer *receive) {
	e, p := &l.environment, l.getPeer(transfer.source)
	switch elapsed := e.Now - transfer.requestedAt; {
	case elapsed < e.ElectionTimeout*45/100 && transfer.requestCount == 1 && transfer.offset < transfer.snapshot.Size:
		p.chunkShift = max(transfer.chunkShift-1, 0)
	case elapsed > e.ElectionTimeout*9/10:
		p.chunkShift = min(transfer.chunkShift+1, maxChunkShift)
	}
}

func (l *Loop) maintainReceive(r *replica) {
	transfer, e := r.snapshots.receive, &l.environment
	if transfer == nil || transfer.write != nil {
		return
	}
	// The lane is shared, so a chunk is overdue only once those that were requested before it have stopped arriving.
	source := l.getPeer(transfer.source)
	isLate := transfer.slots > 0 && e.Now-transfer.requestedAt >= e.ElectionTimeout &&
		(e.Now-source.chunkAt >= e.ElectionTimeout || source.chunkRequestedAt > transfer.requestedAt)
	isObsolete := transfer.snapshot.Position.Index <= r.raft.GetCommit() && !r.raft.NeedsRepair()
	if transfer.source.Down || isObsolete || isLate && transfer.requestCount >= maxChunkRequests {
		l.abandonReceive(r)
	} else if isLate {
		l.adaptChunkSize(transfer)
		l.requestChunk(transfer)
	}
}

// abandonReceive ends the replica's incoming transfer, if it has one. A write in flight cleans up when it completes.
func (l *Loop) abandonReceive(r *replica) {
	transfer := r.snapshots.receive
	if transfer == nil {
		return
	}
	r.snapshots.receive, l.receives.hasChange = nil, true
	l.receives.usedSlots -= transfer.slots
	if transfer.write == nil && transfer.writer != nil {
		l.startTask(&task.DiscardSnapshot{Group: r.id, Writer: transfer.writer})
	}
}

func (l *Loop) handleChunk(r *replica, from *raft.Link, m wire.Chunk) {
	transfer := r.snapshots.receive
	if transfer == nil || transfer.slots == 0 || transfer.write != nil || from != transfer.source ||
		m.Index != transfer.snapshot.Position.Index || m.Offset != transfer.offset {
		return
	}
	if m.Missing || len(m.Data) == 0 && transfer.offset < transfer.snapshot.Size {
		l.abandonReceive(r)
		return
	}
	source := l.getPeer(from)
	source.chunkAt, source.chunkRequestedAt = l.environment.Now, transfer.requestedAt
	transfer.offset += uint64(len(m.Data))
	l.adaptChunkSize(transfer)
	transfer.requestCount = 0
	transfer.write = &task.WriteChunk{
		Group: r.id, Snapshot: transfer.snapshot, Data: slices.Clone(m.Data),
		IsLast: transfer.offset >= transfer.snapshot.Size, Writer: transfer.writer,
	}
	l.startTask(transfer.write)
}

func (l *Loop) handleChunkWritten(work *task.WriteChunk) {
	r := l.replicas[work.Group]
	transfer := r.snapshots.receive
	isCurrent := transfer != nil && transfer.write == work
	if work.Err == nil && !work.IsLast {
		if isCurrent {
			transfer.write, transfer.writer = nil, work.Writer
			l.requestChunk(transfer)
		} else {
			l.startTask(&task.DiscardSnapshot{Group: r.id, Writer: work.Writer})
		}
		return
	}
	if isCurrent {
		l.abandonReceive(r)
	}
	switch {
	case work.Err != nil:
		r.snapshots.retryAt = l.environment.Now + l.environment.ElectionTimeout/2
		l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "receiving a snapshot failed", Group: r.id, Err: work.Err})
	case !isCurrent || !r.canStoreSnapshot(&work.Snapshot):
		l.removeSnapshotFile(r.id, work.Snapshot.File)
	default:
		l.stats.SnapshotsReceived.Add(1)
		r.stored.pending = &storedSnapshot{
			snapshot: work.Snapshot, inline: work.Inline,
			repairsDamage: r.raft.NeedsRepair(), discardsLog: r.raft.InstallSnapshot(&work.Snapshot),
		}
		r.snapshots.appendedBytes = r.raft.GetAppendedBytes()
		l.markDirty(r)
	}
}

func (l *Loop) handleChunkRequest(r *replica, from *raft.Link, m wire.ChunkRequest) {
	current := r.raft.GetSnapshot()
	if m.Index != current.Position.Index || m.Index == 0 || m.Offset > current.Size {
		raft.SendTo(&r.raft, from, 0, wire.LaneBulk, wire.Chunk{Index: m.Index, Offset: m.Offset, Missing: true})
		return
	}
	r.snapshots.servedAt = l.environment.Now
	r.raft.RecordProgress(from.Host)
	l.queueRead(&task.ReadChunk{
		Group: r.group, Snapshot: *current, Offset: m.Offset, Receiver: from.Host,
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
	if isDamage(work.Err) && r.isCurrentSnapshot(&work.Snapshot) {
		l.handleDamage(r, work.Err)
	}
}
