package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// unknownSize is the Size of a stream until its source has reached the end of the view.
const unknownSize = math.MaxInt64

// StreamPlan says where to open a stream.
type StreamPlan struct {
	// Sources is in order of preference. The one with the fewest transfers among the first TiedCount is taken.
	Sources   []*raft.Link
	TiedCount int
	// Leader made the offer. The state of any other source must be confirmed if HasHash is set.
	Leader  *raft.Link
	HasHash bool
}

// incomingStream is the part of a download that a file does not need. Until sink is set, the download's snapshot has only
// the least acceptable index and the leader's lineage.
type incomingStream struct {
	plan    StreamPlan
	request wire.StreamRequest
	sink    *task.StreamSink
	// expectedBytes is the size by which the transfer takes its slots.
	expectedBytes uint64
	isComplete    bool
	heardAt       time.Duration
}

// EnqueueStream is Enqueue for a snapshot from a view, at or after the index of least.
func (r *Receiver) EnqueueStream(group wire.GroupID, replica *raft.Replica, least *wire.Snapshot, plan StreamPlan) {
	r.Enqueue(group, replica, least, plan.Leader)
	r.transfers[group].stream = &incomingStream{plan: plan}
}

// MergeStreamOffer is MergeOffer for the arguments of EnqueueStream.
func (r *Receiver) MergeStreamOffer(group wire.GroupID, least *wire.Snapshot, plan StreamPlan) bool {
	switch d := r.transfers[group]; {
	case d == nil:
		return false
	case d.stream == nil && (d.slots != 0 || d.writer != nil):
		return r.MergeOffer(group, least, plan.Leader)
	case d.stream == nil:
		r.Abandon(group)
		return false
	case d.slots == 0:
		d.snapshot, d.stream.plan = *least, plan
	}
	return true
}

// HasUnconfirmedStream reports whether group has a transfer from a view that no hash has confirmed yet.
func (r *Receiver) HasUnconfirmedStream(group wire.GroupID) bool {
	d := r.transfers[group]
	return d != nil && d.stream != nil && !d.stream.isComplete && !d.snapshot.IsConfirmed
}

func (r *Receiver) openStream(d *download) {
	s, e := d.stream, r.environment
	countTransfers := func(link *raft.Link) (count int) {
		for _, other := range r.running {
			if other != d && other.source.link == link {
				count++
			}
		}
		return count
	}
	link := slices.MinFunc(s.plan.Sources[:s.plan.TiedCount], func(a, b *raft.Link) int { return countTransfers(a) - countTransfers(b) })
	d.source = r.getSource(link)
	s.heardAt = e.Now
	s.request = wire.StreamRequest{
		ID: e.DrawID(), MinIndex: d.snapshot.Position.Index, RequiresConfirmation: s.plan.HasHash && link != s.plan.Leader,
	}
	d.sendStreamRequest(wire.StreamOpen)
}

func (d *download) sendStreamRequest(action wire.StreamAction) {
	request := d.stream.request
	request.Action, request.ReleasedOffset, request.IsUrgent = action, d.writeOffset, d.isUrgent
	raft.SendTo(d.replica, d.source.link, 0, wire.LaneControl, request)
}

// closeStream must precede suspendDownload.
func (d *download) closeStream() {
	if s := d.stream; s != nil && d.slots != 0 {
		d.sendStreamRequest(wire.StreamClose)
		if s.sink != nil && s.sink.Stage != nil {
			s.sink.Stage.Abort()
		}
	}
}

// StreamOutcome is what an event means for a stream.
type StreamOutcome uint8

// The outcomes. The last two have ended the transfer.
const (
	StreamContinues StreamOutcome = iota
	// StreamNeedsSink asks for AcceptStream or Abandon.
	StreamNeedsSink
	StreamSourceBusy
	StreamSourceFailed
)

// HandleDescription takes m, if it is for the stream of group. It leaves the checks of the protocol to the caller.
func (r *Receiver) HandleDescription(group wire.GroupID, from *raft.Link, m *wire.StreamDescription) StreamOutcome {
	d := r.transfers[group]
	if d == nil || d.stream == nil || d.slots == 0 || from != d.source.link || m.ID != d.stream.request.ID ||
		d.write != nil && d.write.IsLast {
		return StreamContinues
	}
	s := d.stream
	s.heardAt = r.environment.Now
	switch {
	case m.Status == wire.StreamPending:
		return StreamContinues
	case m.Status == wire.StreamBusy && s.sink == nil:
		r.Abandon(group)
		return StreamSourceBusy
	case m.Status != wire.StreamReadable && m.Status != wire.StreamComplete, !d.matchesDescription(m):
		r.Abandon(group)
		return StreamSourceFailed
	case s.sink != nil:
		r.updateStream(d, m)
		return StreamContinues
	case r.takeStreamSlots(d, m):
		return StreamNeedsSink
	}
	return StreamContinues
}

func (d *download) matchesDescription(m *wire.StreamDescription) bool {
	if s := d.stream; s.sink != nil {
		return m.Key == s.request.Key && (m.Snapshot.Size == 0 || m.Snapshot.Size >= d.writeOffset)
	}
	return m.Key&wire.StreamKeyBit != 0 && m.Snapshot.Position.Index >= d.snapshot.Position.Index && !m.Snapshot.IsCheckpoint &&
		m.Snapshot.Membership.Lineage == d.snapshot.Membership.Lineage
}

// takeStreamSlots reports false if the payload has turned out to need more slots than are free. The download then waits
// again, and holds no view meanwhile.
func (r *Receiver) takeStreamSlots(d *download, m *wire.StreamDescription) bool {
	// A description without a size is of more than one chunk.
	d.stream.expectedBytes = cmp.Or(m.Snapshot.Size, max(cmp.Or(m.EstimatedBytes, unknownSize), uint64(r.chunkBytes)+1))
	if addedSlots := r.countRequiredSlots(d) - d.slots; addedSlots <= 0 || r.hasSlotsFor(d, addedSlots) {
		d.slots += addedSlots
		r.usedSlots += addedSlots
		return true
	}
	d.closeStream()
	r.suspendDownload(d)
	r.queueDownload(d)
	return false
}

// IsUrgent returns the last argument of SetUrgent for the transfer of group.
func (r *Receiver) IsUrgent(group wire.GroupID) bool {
	return r.transfers[group] != nil && r.transfers[group].isUrgent
}

// AcceptStream starts to fetch the payload of m into sink.
func (r *Receiver) AcceptStream(group wire.GroupID, m *wire.StreamDescription, sink *task.StreamSink) {
	d := r.transfers[group]
	d.stream.sink, d.stream.request.Key = sink, m.Key
	d.snapshot = wire.Snapshot{
		Position: m.Snapshot.Position, Membership: m.Snapshot.Membership, TrailingCount: m.Snapshot.TrailingCount,
		File: d.snapshot.File, Size: unknownSize,
	}
	r.updateStream(d, m)
}

func (r *Receiver) updateStream(d *download, m *wire.StreamDescription) {
	if d.snapshot.Size == unknownSize && m.Snapshot.Size != 0 {
		d.snapshot.Checksum = m.Snapshot.Checksum
		d.setSize(min(m.Snapshot.Size, unknownSize-1))
	}
	d.stream.isComplete = d.stream.isComplete || m.Status == wire.StreamComplete && d.snapshot.Size != unknownSize
	d.snapshot.IsConfirmed = d.snapshot.IsConfirmed || m.Snapshot.IsConfirmed
	r.advanceDownload(d)
}

// setSize withdraws the requests beyond size. An empty chunk remains if the last write needs one.
func (d *download) setSize(size uint64) {
	d.snapshot.Size = size
	for i := range d.chunks {
		if c := &d.chunks[i]; !c.hasArrived && c.offset+uint64(c.sizeBytes) > size {
			keptBytes := int(size - min(c.offset, size))
			d.source.inflightBytes -= c.sizeBytes - keptBytes
			if c.sizeBytes = keptBytes; keptBytes == 0 {
				c.hasArrived = true
				d.missingCount--
			}
		}
	}
	d.chunks = slices.DeleteFunc(d.chunks, func(c chunk) bool { return c.offset > size && c.sizeBytes == 0 })
	d.requestOffset = min(d.requestOffset, size)
}

// getSilenceTimeout returns the time for which one end of a stream waits for the other. A stream cannot be resumed
// elsewhere, so that is the time which it has taken so far.
func getSilenceTimeout(e *raft.Environment, age time.Duration) time.Duration {
	return min(max(age, e.ElectionTimeout), maxStreamSilence.ToDuration(e.ElectionTimeout))
}

// maintainStream reports false if the source or the sink has stalled.
func (r *Receiver) maintainStream(d *download, allowance time.Duration) bool {
	s, e := d.stream, r.environment
	timeout := getSilenceTimeout(e, s.heardAt-d.startedAt)
	// Descriptions take another lane than chunks, and may arrive although those do not.
	areChunksLost := d.missingCount > 0 && e.Now-max(d.waitingSince, d.source.answeredAt) >= maxStreamSilence.ToDuration(e.ElectionTimeout)
	if d.source.link.Down || e.Now-s.heardAt >= timeout+allowance || r.isSinkBlocked(d) || areChunksLost {
		return false
	}
	d.sendStreamRequest(wire.StreamOpen)
	return true
}

func (r *Receiver) isSinkBlocked(d *download) bool {
	e := r.environment
	return d.write != nil && e.Now-d.writeStartedAt >= blockedSinkTimeout.ToDuration(e.ElectionTimeout)
}

// estimateSize returns the size of the payload of a running download, or a guess.
func (d *download) estimateSize() uint64 {
	if d.snapshot.Size == unknownSize {
		return max(d.stream.sink.EstimatedBytes, d.requestOffset)
	}
	return d.snapshot.Size
}
