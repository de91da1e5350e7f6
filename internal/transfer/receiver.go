// Package transfer fetches snapshots from other hosts. It is pure: it sends messages and starts tasks.
//
// The receiver pulls a snapshot with a window of chunk requests. That lets it cap its own load, makes the sender
// stateless, and lets a long transfer continue across reconnects and leader changes, since a snapshot is committed
// state whoever supplies it.
package transfer

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// receiveSlots bounds the transfers into one host. A file above Receiver.chunkBytes takes largeReceiveSlots. A stream takes
	// one for each chunksPerSlot, up to that: round trips and a database's syncs take most of the time of a few chunks.
	receiveSlots      = 16
	largeReceiveSlots = 6
	chunksPerSlot     = 4
)

// Receiver runs the incoming transfers of one host, at most one for each group.
type Receiver struct {
	environment *raft.Environment
	chunkBytes  int
	// bufferBytes bounds the chunks of the large snapshots between their request and their write.
	bufferBytes int
	startTask   func(task.Task)
	// AdmitWrite, if set, precedes each write into a file, whose payload has at least snapshotBytes. If it reports false, the
	// transfer is abandoned.
	AdmitWrite func(work *task.WriteChunk, snapshotBytes uint64) bool

	transfers map[wire.GroupID]*download
	sources   map[*raft.Link]*source
	waiting   fifo.Queue[*download]
	running   []*download
	usedSlots int
	hasChange bool // a transfer was queued or has released its slots
}

// NewReceiver returns a receiver that requests or writes about chunkBytes at most at once, and passes its disk work to
// startTask.
func NewReceiver(environment *raft.Environment, chunkBytes int, startTask func(task.Task)) *Receiver {
	return &Receiver{
		environment: environment, chunkBytes: chunkBytes, startTask: startTask,
		bufferBytes: getBufferBytes(environment, chunkBytes),
		transfers:   map[wire.GroupID]*download{}, sources: map[*raft.Link]*source{},
	}
}

func getBufferBytes(environment *raft.Environment, chunkBytes int) int {
	return max(environment.Limits.MemoryBytes/8, 2*chunkBytes)
}

// SetUrgent records whether the transfer of group, if it has one, restores a quorum.
func (r *Receiver) SetUrgent(group wire.GroupID, isUrgent bool) {
	if d := r.transfers[group]; d != nil && d.isUrgent != isUrgent {
		d.isUrgent, r.hasChange = isUrgent, true
	}
}

// IsReceiving reports whether group has a transfer that is queued, running or suspended.
func (r *Receiver) IsReceiving(group wire.GroupID) bool { return r.transfers[group] != nil }

// CountWork returns a number that is zero if and only if no transfer, slot or part of a window is in use.
func (r *Receiver) CountWork() int {
	count := len(r.transfers) + r.waiting.GetLength() + r.usedSlots
	for _, p := range r.sources {
		count += p.inflightBytes
	}
	return count
}

func (r *Receiver) getSource(link *raft.Link) *source {
	if r.sources[link] == nil {
		r.sources[link] = &source{link: link, window: newWindow(r.bufferBytes, r.environment.ElectionTimeout)}
	}
	return r.sources[link]
}

// MergeOffer applies an offer to the transfer that group has, and reports whether group still has one. A transfer that
// has begun stays with its source while that answers, whoever leads, because the payloads of two hosts can differ.
func (r *Receiver) MergeOffer(group wire.GroupID, offered *wire.Snapshot, from *raft.Link) bool {
	e := r.environment
	d := r.transfers[group]
	if d == nil {
		return false
	}
	timeout := sourceSwitchTimeout.ToDuration(e.ElectionTimeout) + 2*d.source.window.latestRoundTrip
	hasFailed := d.source.link.Down || d.otherOfferAt != 0 && e.Now-d.otherOfferAt >= timeout
	switch {
	case d.stream != nil && d.slots == 0:
		r.Abandon(group)
		return false
	case d.stream != nil || d.write != nil:
	case d.slots == 0 && d.writer == nil:
		d.snapshot = *offered
		d.source = r.getSource(from)
	case from == d.source.link && d.hasPayloadOf(offered):
	case hasFailed && d.hasPayloadOf(offered):
		r.suspendDownload(d)
		d.source = r.getSource(from)
	case hasFailed:
		r.Abandon(group)
		return false
	case d.missingCount > 0:
		d.otherOfferAt = cmp.Or(d.otherOfferAt, e.Now)
	}
	r.queueDownload(d)
	return true
}

// Enqueue adds a transfer of offered from the host of from to replica. Its group must have none.
func (r *Receiver) Enqueue(group wire.GroupID, replica *raft.Replica, offered *wire.Snapshot, from *raft.Link) {
	r.transfers[group] = &download{group: group, replica: replica, snapshot: *offered, source: r.getSource(from)}
	r.queueDownload(r.transfers[group])
}

func (r *Receiver) queueDownload(d *download) {
	if d.slots == 0 && !d.isQueued {
		d.isQueued = true
		r.waiting.Push(d)
		r.hasChange = true
	}
}

// StartQueued starts the queued transfers for which there are slots.
func (r *Receiver) StartQueued() {
	if !r.hasChange {
		return
	}
	r.hasChange = false
	r.waiting.Filter(func(d **download) bool { return r.transfers[(*d).group] == *d && !r.startDownload(*d) })
	r.requestChunks()
}

// getExpectedBytes returns zero for a stream that has not been described yet.
func (d *download) getExpectedBytes() uint64 {
	if d.stream != nil {
		return d.stream.expectedBytes
	}
	return d.snapshot.Size
}

func (r *Receiver) isLarge(d *download) bool { return d.getExpectedBytes() > uint64(r.chunkBytes) }

func (r *Receiver) countRequiredSlots(d *download) int {
	if d.stream == nil && r.isLarge(d) {
		return largeReceiveSlots
	}
	return int(min(d.getExpectedBytes()/uint64(chunksPerSlot*r.chunkBytes)+1, largeReceiveSlots))
}

// hasSlotsFor lets an urgent transfer exceed receiveSlots, so that it waits only for other urgent ones.
func (r *Receiver) hasSlotsFor(d *download, slots int) bool {
	return r.usedSlots+slots <= receiveSlots || d.isUrgent && r.usedSlots+slots <= receiveSlots+largeReceiveSlots
}

// startDownload reports false if too few slots are free.
func (r *Receiver) startDownload(d *download) bool {
	e := r.environment
	slots := r.countRequiredSlots(d)
	if !r.hasSlotsFor(d, slots) {
		return false
	}
	r.usedSlots += slots
	r.running = append(r.running, d)
	d.slots = slots
	d.isQueued, d.startedAt = false, e.Now
	if d.stream != nil {
		r.openStream(d)
	}
	if d.writer == nil {
		d.snapshot.File = e.DrawID()
	}
	if p := d.source; p.inflightBytes == 0 && e.Now-p.answeredAt >= e.ElectionTimeout {
		p.window = newWindow(r.bufferBytes, r.environment.ElectionTimeout) // the link may have changed
	}
	return true
}

// requestChunks fills the windows. The download with the fewest missing chunks goes first.
func (r *Receiver) requestChunks() {
	for {
		var next *download
		for _, d := range r.running {
			if d.canRequest() && (next == nil || d.missingCount < next.missingCount) && r.hasBufferFor(d) {
				next = d
			}
		}
		if next == nil {
			return
		}
		next.requestNextChunk(r.environment.Now, min(next.source.window.getChunkBytes(), r.chunkBytes))
	}
}

// hasBufferFor shares bufferBytes equally among the large snapshots. The slots bound the memory of the small ones.
func (r *Receiver) hasBufferFor(d *download) bool {
	if !r.isLarge(d) || len(d.chunks) == 0 {
		return true
	}
	largeCount := 0
	usedBytes := 0
	for _, other := range r.running {
		if r.isLarge(other) {
			largeCount++
			usedBytes += other.getBufferedBytes()
		}
	}
	// Beyond this, chunks would only wait for a disk that is slower than the link.
	isUseful := d.getBufferedBytes() < d.source.window.sizeBytes+8*r.chunkBytes
	return isUseful && max(usedBytes, largeCount*d.getBufferedBytes()) < r.bufferBytes
}

// Maintain repeats the lost requests of group, suspends its transfer if that gets no answer, and abandons it once it is
// obsolete. Calls should be a heartbeat interval apart. It reports whether it has ended a stream that has stalled.
func (r *Receiver) Maintain(group wire.GroupID) (hasStalled bool) {
	e := r.environment
	d := r.transfers[group]
	if d == nil {
		return false
	}
	r.announceFetch(d)
	if d.write != nil && d.write.IsLast && (d.stream == nil || !r.isSinkBlocked(d)) {
		return false
	}
	silence := e.Now - d.waitingSince
	allowance := 2 * cmp.Or(d.source.window.latestRoundTrip, defaultRoundTrip.ToDuration(e.ElectionTimeout))
	isObsolete := d.snapshot.Position.Index <= d.replica.GetCommit() && !d.replica.NeedsRepair()
	isSuspended := d.slots == 0 && !d.isQueued
	isResumable := d.writer != nil && d.replica.ExpectsOffers() && silence < expiryTimeout.ToDuration(e.ElectionTimeout)
	switch {
	case isObsolete || d.replica.IsForeignSnapshot(&d.snapshot) || isSuspended && !isResumable:
		r.Abandon(group)
	case d.stream != nil && d.slots != 0 && !r.maintainStream(d, allowance):
		r.Abandon(group)
		return true
	case d.missingCount == 0:
	case d.stream == nil && d.write == nil && (d.source.link.Down || silence >= suspensionTimeout.ToDuration(e.ElectionTimeout)+allowance):
		r.suspendDownload(d)
	default:
		d.repeatLostRequests()
		if e.Now-max(d.waitingSince, d.probedAt, d.source.answeredAt) >= 2*e.GetHeartbeatInterval()+allowance {
			d.sendProbe(e.Now)
		}
	}
	return false
}

// announceFetch asks the members to keep the log after the snapshot of a running transfer.
func (r *Receiver) announceFetch(d *download) {
	e := r.environment
	if d.slots == 0 || d.stream != nil && d.stream.sink == nil || !e.IsProtocol6Finalized ||
		e.Now-d.startedAt < noticeDelay.ToDuration(e.ElectionTimeout) {
		return
	}
	notice := wire.FetchNotice{Index: d.snapshot.Position.Index, ByteCount: d.estimateSize()}
	for _, host := range d.snapshot.Membership.ListHosts() {
		if host != e.Host {
			raft.SendTo(d.replica, e.GetLink(host), 0, wire.LaneControl, notice)
		}
	}
}

// suspendDownload releases the slots and the memory of transfer, and keeps what it has written.
func (r *Receiver) suspendDownload(transfer *download) {
	transfer.dropChunks()
	r.running = slices.DeleteFunc(r.running, func(other *download) bool { return other == transfer })
	r.usedSlots -= transfer.slots
	r.hasChange = true
	transfer.slots = 0
	transfer.otherOfferAt = 0
}

// Abandon ends the transfer of group, if it has one. A write in flight cleans up when it completes.
func (r *Receiver) Abandon(group wire.GroupID) {
	d := r.transfers[group]
	if d == nil {
		return
	}
	delete(r.transfers, group)
	d.closeStream()
	r.suspendDownload(d)
	if d.write == nil && d.writer != nil {
		r.startTask(&task.DiscardSnapshot{Group: group, Writer: d.writer})
	}
}

// HandleChunk takes m, if it is a chunk that the transfer of group waits for.
func (r *Receiver) HandleChunk(group wire.GroupID, from *raft.Link, m wire.Chunk) {
	d := r.transfers[group]
	if d == nil || from != d.source.link || m.Index != d.getKey() {
		return
	}
	switch c := d.findMissingChunk(m.Offset); {
	case c == nil:
	case m.Missing:
		r.Abandon(group)
	case len(m.Data) == c.sizeBytes: // a request from before a suspension can have had another size
		d.storeChunk(r.environment.Now, c, m.Data)
		r.advanceDownload(d)
	}
}

func (r *Receiver) advanceDownload(d *download) {
	if work := d.takeWrite(r.chunkBytes); work != nil {
		if isFile := work.Sink == nil || work.Sink.Stage == nil; isFile && r.AdmitWrite != nil && !r.AdmitWrite(work, d.estimateSize()) {
			d.write = nil
			r.Abandon(d.group)
			return
		}
		d.writeStartedAt = r.environment.Now
		r.startTask(work)
	}
	r.requestChunks()
}

// HandleWritten continues the transfer of work. hasEnded says that work was the last write or has failed, and isCurrent
// that its transfer had not been abandoned.
func (r *Receiver) HandleWritten(work *task.WriteChunk) (hasEnded, isCurrent bool) {
	for _, part := range work.Parts {
		arraypool.Return(&part)
	}
	work.Parts = nil
	d := r.transfers[work.Group]
	isCurrent = d != nil && d.write == work
	hasEnded = work.Err != nil || work.IsLast
	switch {
	case isCurrent && hasEnded:
		r.Abandon(work.Group)
	case isCurrent:
		d.write = nil
		d.writer = work.Writer
		r.advanceDownload(d)
	case !hasEnded:
		r.startTask(&task.DiscardSnapshot{Group: work.Group, Writer: work.Writer})
	}
	return hasEnded, isCurrent
}
