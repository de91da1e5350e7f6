// Package transfer fetches snapshots from other hosts. It is pure: it sends messages and starts tasks.
//
// The receiver pulls a snapshot chunk by chunk. That lets it cap its own load, makes the sender stateless, and lets a
// long transfer continue across leader changes, since a snapshot is committed state whoever supplies it.
package transfer

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// receiveSlots bounds the transfers into one host. A snapshot of more than one chunk takes largeReceiveSlots.
	receiveSlots      = 16
	largeReceiveSlots = 6
	// maxChunkRequests is how often one chunk is requested, an election timeout apart, before the transfer is dropped.
	maxChunkRequests = 4
	// A chunk has Limits.ChunkBytes divided by a power of two, which starts at initialChunkShift for each peer.
	initialChunkShift = 5
	maxChunkShift     = 7
)

// Receiver runs the incoming transfers of one host, at most one for each group.
type Receiver struct {
	environment *raft.Environment
	chunkBytes  int
	startTask   func(task.Task)

	transfers map[wire.GroupID]*receive
	sources   map[*raft.Link]*sourceState
	waiting   fifo.Queue[*receive]
	usedSlots int
	hasChange bool // a transfer was queued or has ended
}

// sourceState is shared by the transfers from one peer.
type sourceState struct {
	// chunkShift scales the chunks. The latest one was requested at chunkRequestedAt, and arrived at chunkAt.
	chunkShift                int
	chunkRequestedAt, chunkAt time.Duration
}

// receive is one incoming snapshot.
type receive struct {
	group    wire.GroupID
	replica  *raft.Replica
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

// NewReceiver returns a receiver that requests at most chunkBytes at once, and passes its disk work to startTask.
func NewReceiver(environment *raft.Environment, chunkBytes int, startTask func(task.Task)) *Receiver {
	return &Receiver{
		environment: environment, chunkBytes: chunkBytes, startTask: startTask,
		transfers: map[wire.GroupID]*receive{}, sources: map[*raft.Link]*sourceState{},
	}
}

// IsReceiving reports whether group has a transfer that is queued or running.
func (r *Receiver) IsReceiving(group wire.GroupID) bool { return r.transfers[group] != nil }

// CountWork returns the number of queued transfers plus that of the slots in use.
func (r *Receiver) CountWork() int { return r.waiting.GetLength() + r.usedSlots }

func (r *Receiver) getSource(link *raft.Link) *sourceState {
	if r.sources[link] == nil {
		r.sources[link] = &sourceState{chunkShift: initialChunkShift}
	}
	return r.sources[link]
}

// MergeOffer applies an offer to the transfer that group has: a queued one takes it over, and one that is stalled on
// another source is abandoned. It reports whether group still has a transfer.
func (r *Receiver) MergeOffer(group wire.GroupID, offered *wire.Snapshot, source *raft.Link) bool {
	e := r.environment
	switch current := r.transfers[group]; {
	case current == nil:
	case current.slots == 0:
		current.snapshot = *offered
		current.source = source
	case source != current.source && current.write == nil && e.Now-current.requestedAt >= e.ElectionTimeout/2:
		r.Abandon(group)
	}
	return r.IsReceiving(group)
}

// Enqueue adds a transfer of offered from source to replica. Its group must have none.
func (r *Receiver) Enqueue(group wire.GroupID, replica *raft.Replica, offered *wire.Snapshot, source *raft.Link) {
	r.transfers[group] = &receive{group: group, replica: replica, snapshot: *offered, source: source}
	r.waiting.Push(r.transfers[group])
	r.hasChange = true
}

// StartQueued starts the queued transfers for which there are slots.
func (r *Receiver) StartQueued() {
	if !r.hasChange {
		return
	}
	r.hasChange = false
	r.waiting.Filter(func(item **receive) bool {
		transfer := *item
		slots := 1
		if r.transfers[transfer.group] != transfer {
			return false
		}
		if transfer.snapshot.Size > uint64(r.chunkBytes) {
			slots = largeReceiveSlots
		}
		if r.usedSlots+slots > receiveSlots {
			return true
		}
		r.usedSlots += slots
		transfer.slots = slots
		transfer.snapshot.File = r.environment.DrawID()
		r.requestChunk(transfer)
		return false
	})
}

func (r *Receiver) requestChunk(transfer *receive) {
	transfer.requestedAt = r.environment.Now
	transfer.requestCount++
	transfer.chunkShift = r.getSource(transfer.source).chunkShift
	raft.SendTo(transfer.replica, transfer.source, 0, wire.LaneControl, wire.ChunkRequest{
		Index: transfer.snapshot.Position.Index, Offset: transfer.offset,
		MaxBytes: uint64(r.chunkBytes >> transfer.chunkShift),
	})
}

// adaptChunkSize keeps a chunk's round trip below the election timeout, whatever the link's bandwidth is.
func (r *Receiver) adaptChunkSize(transfer *receive) {
	e := r.environment
	p := r.getSource(transfer.source)
	switch elapsed := e.Now - transfer.requestedAt; {
	case elapsed < e.ElectionTimeout*45/100 && transfer.requestCount == 1 && transfer.offset < transfer.snapshot.Size:
		p.chunkShift = max(transfer.chunkShift-1, 0)
	case elapsed > e.ElectionTimeout*9/10:
		p.chunkShift = min(transfer.chunkShift+1, maxChunkShift)
	}
}

// Maintain repeats an overdue request of group, or abandons a transfer that is obsolete or gets no answer.
func (r *Receiver) Maintain(group wire.GroupID) {
	transfer := r.transfers[group]
	e := r.environment
	if transfer == nil || transfer.write != nil {
		return
	}
	// The lane is shared, so a chunk is overdue only once those that were requested before it have stopped arriving.
	source := r.getSource(transfer.source)
	isLate := transfer.slots > 0 && e.Now-transfer.requestedAt >= e.ElectionTimeout &&
		(e.Now-source.chunkAt >= e.ElectionTimeout || source.chunkRequestedAt > transfer.requestedAt)
	isObsolete := transfer.snapshot.Position.Index <= transfer.replica.GetCommit() && !transfer.replica.NeedsRepair()
	if transfer.source.Down || isObsolete || isLate && transfer.requestCount >= maxChunkRequests {
		r.Abandon(group)
	} else if isLate {
		r.adaptChunkSize(transfer)
		r.requestChunk(transfer)
	}
}

// Abandon ends the transfer of group, if it has one. A write in flight cleans up when it completes.
func (r *Receiver) Abandon(group wire.GroupID) {
	transfer := r.transfers[group]
	if transfer == nil {
		return
	}
	delete(r.transfers, group)
	r.hasChange = true
	r.usedSlots -= transfer.slots
	if transfer.write == nil && transfer.writer != nil {
		r.startTask(&task.DiscardSnapshot{Group: group, Writer: transfer.writer})
	}
}

// HandleChunk starts the write of m, if it is the chunk that the transfer of group waits for.
func (r *Receiver) HandleChunk(group wire.GroupID, from *raft.Link, m wire.Chunk) {
	transfer := r.transfers[group]
	if transfer == nil || transfer.slots == 0 || transfer.write != nil || from != transfer.source ||
		m.Index != transfer.snapshot.Position.Index || m.Offset != transfer.offset {
		return
	}
	if m.Missing || len(m.Data) == 0 && transfer.offset < transfer.snapshot.Size {
		r.Abandon(group)
		return
	}
	source := r.getSource(from)
	source.chunkAt = r.environment.Now
	source.chunkRequestedAt = transfer.requestedAt
	transfer.offset += uint64(len(m.Data))
	r.adaptChunkSize(transfer)
	transfer.requestCount = 0
	transfer.write = &task.WriteChunk{
		Group: group, Snapshot: transfer.snapshot, Data: slices.Clone(m.Data),
		IsLast: transfer.offset >= transfer.snapshot.Size, Writer: transfer.writer,
	}
	r.startTask(transfer.write)
}

// HandleWritten requests the chunk after that of work. hasEnded says that work was the last chunk or has failed, and
// isCurrent that its transfer had not been abandoned.
func (r *Receiver) HandleWritten(work *task.WriteChunk) (hasEnded, isCurrent bool) {
	transfer := r.transfers[work.Group]
	isCurrent = transfer != nil && transfer.write == work
	hasEnded = work.Err != nil || work.IsLast
	switch {
	case isCurrent && hasEnded:
		r.Abandon(work.Group)
	case isCurrent:
		transfer.write = nil
		transfer.writer = work.Writer
		r.requestChunk(transfer)
	case !hasEnded:
		r.startTask(&task.DiscardSnapshot{Group: work.Group, Writer: work.Writer})
	}
	return hasEnded, isCurrent
}
