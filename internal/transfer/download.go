package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// source is shared by the downloads from one peer, whose chunks arrive on one connection.
type source struct {
	link          *raft.Link
	window        window
	inflightBytes int
	receivedBytes uint64
	// Requests are numbered. answeredSequence is the highest number that is known to have had an answer.
	sequence, answeredSequence uint64
	answeredAt                 time.Duration
}

// chunk is a part of the payload that has been requested, and whose write has not started.
type chunk struct {
	offset     uint64
	sizeBytes  int
	data       []byte
	hasArrived bool

	// An answer is attributed to one of the requests from firstSequence to lastSequence.
	firstSequence, lastSequence uint64
	requestedAt                 time.Duration
	receivedBytes               uint64 // of the source, at requestedAt
	fullEpoch                   uint64 // see window.recordChunk
}

// download is one incoming snapshot. It is queued, running or suspended.
type download struct {
	group    wire.GroupID
	replica  *raft.Replica
	snapshot wire.Snapshot
	source   *source
	stream   *incomingStream // nil if the source has the snapshot in a file
	isQueued bool
	// isUrgent is that of the latest offer.
	isUrgent bool
	slots    int // zero unless it is running

	// chunks covers the payload from writeOffset to requestOffset. missingCount of them have not arrived.
	chunks                     []chunk
	writeOffset, requestOffset uint64
	missingCount               int

	// waitingSince is the time of the latest arrival, or of the first request since no chunk was missing.
	waitingSince, probedAt time.Duration
	// otherOfferAt is the time of the first offer of another snapshot since the latest arrival, or zero.
	otherOfferAt time.Duration
	// overtakenSequence is source.answeredSequence at the previous call of repeatLostRequests.
	overtakenSequence uint64

	write                     *task.WriteChunk // in flight, or nil
	writer                    *snapshot.Writer
	startedAt, writeStartedAt time.Duration
}

func (d *download) hasPayloadOf(offered *wire.Snapshot) bool {
	own := &d.snapshot
	return !offered.IsCheckpoint && own.Position == offered.Position && own.Size == offered.Size && own.Checksum == offered.Checksum
}

func (d *download) getBufferedBytes() int { return int(d.requestOffset - d.writeOffset) }

// canRequest reports whether a chunk remains, and the window has space. One chunk is always allowed, so that a download
// without answers cannot block the others from its source.
func (d *download) canRequest() bool {
	if d.stream != nil && d.stream.sink == nil {
		return false
	}
	hasBegun := len(d.chunks) > 0 || d.write != nil // an empty payload takes one chunk
	return (d.requestOffset < d.snapshot.Size || !hasBegun) &&
		(d.missingCount == 0 || d.source.inflightBytes < d.source.window.sizeBytes)
}

func (d *download) requestNextChunk(now time.Duration, maxBytes int) {
	p := d.source
	c := chunk{
		offset: d.requestOffset, sizeBytes: int(min(uint64(maxBytes), d.snapshot.Size-d.requestOffset)),
		requestedAt: now, receivedBytes: p.receivedBytes,
	}
	d.sendRequest(&c)
	c.firstSequence = c.lastSequence
	p.inflightBytes += c.sizeBytes
	if p.inflightBytes >= p.window.sizeBytes {
		c.fullEpoch = p.window.epoch
	}
	if d.missingCount == 0 {
		d.waitingSince = now
	}
	d.missingCount++
	d.requestOffset += uint64(c.sizeBytes)
	d.chunks = append(d.chunks, c)
}

func (d *download) sendRequest(c *chunk) {
	d.source.sequence++
	c.lastSequence = d.source.sequence
	request := wire.ChunkRequest{Index: d.getKey(), Offset: c.offset, MaxBytes: uint64(c.sizeBytes)}
	if d.stream != nil {
		request.ReleasedOffset = d.writeOffset
	}
	raft.SendTo(d.replica, d.source.link, 0, wire.LaneControl, request)
}

// getKey returns the Index of the download's requests and chunks.
func (d *download) getKey() uint64 {
	if d.stream != nil {
		return d.stream.request.Key
	}
	return d.snapshot.Position.Index
}

// findMissingChunk returns the chunk at offset, or nil if there is none or it has arrived.
func (d *download) findMissingChunk(offset uint64) *chunk {
	index, isFound := slices.BinarySearchFunc(d.chunks, offset, func(c chunk, offset uint64) int {
		return cmp.Compare(c.offset, offset)
	})
	if !isFound || d.chunks[index].hasArrived {
		return nil
	}
	return &d.chunks[index]
}

func (d *download) storeChunk(now time.Duration, c *chunk, data []byte) {
	c.data = append(*arraypool.Borrow(len(data)), data...)
	c.hasArrived = true
	d.missingCount--
	d.waitingSince = now
	d.otherOfferAt = 0
	if d.stream != nil {
		d.stream.heardAt = now
	}
	p := d.source
	p.inflightBytes -= c.sizeBytes
	p.answeredSequence = max(p.answeredSequence, c.firstSequence)
	p.answeredAt = now
	p.receivedBytes += uint64(c.sizeBytes)
	if p.receivedBytes-c.receivedBytes < uint64(p.window.sizeBytes/2) {
		c.fullEpoch = 0 // lost chunks had filled the window, so the round trip says nothing about a queue
	}
	if c.firstSequence == c.lastSequence { // otherwise it is unknown which request this answers
		p.window.recordChunk(c.sizeBytes, now-c.requestedAt, c.fullEpoch)
	}
}

// isWritable reports whether c has arrived. The last bytes of a stream also wait for its source to release them.
func (d *download) isWritable(c *chunk) bool {
	return c.hasArrived && (d.stream == nil || d.stream.isComplete || c.offset+uint64(c.sizeBytes) < d.snapshot.Size)
}

// takeWrite returns the write of the leading chunks that have arrived, up to about maxBytes, or nil.
func (d *download) takeWrite(maxBytes int) *task.WriteChunk {
	if d.write != nil || len(d.chunks) == 0 || !d.isWritable(&d.chunks[0]) {
		return nil
	}
	d.write = &task.WriteChunk{Group: d.group, Snapshot: d.snapshot, Writer: d.writer}
	if d.isUrgent {
		d.write.Priority = iobudget.Urgent
	}
	if d.stream != nil {
		d.write.Sink = d.stream.sink
	}
	endOffset := d.writeOffset + uint64(maxBytes)
	for i := 0; i < len(d.chunks) && d.isWritable(&d.chunks[i]) && d.writeOffset < endOffset; i++ {
		d.write.Parts = append(d.write.Parts, d.chunks[i].data)
		d.writeOffset += uint64(d.chunks[i].sizeBytes)
	}
	d.chunks = slices.Delete(d.chunks, 0, len(d.write.Parts))
	d.write.IsLast = d.writeOffset == d.snapshot.Size
	return d.write
}

// repeatLostRequests requests the chunks again that a later one had overtaken at its previous call. The connection is
// FIFO, and the time between the calls allows for the source's concurrent reads.
func (d *download) repeatLostRequests() {
	for i := range d.chunks {
		if c := &d.chunks[i]; !c.hasArrived && c.lastSequence < d.overtakenSequence {
			d.sendRequest(c)
		}
	}
	d.overtakenSequence = d.source.answeredSequence
}

// sendProbe repeats only the request of the last missing chunk. If the source is merely slow, that wastes one chunk.
// Otherwise its answer shows that the earlier ones are lost.
func (d *download) sendProbe(now time.Duration) {
	d.probedAt = now
	for i := range slices.Backward(d.chunks) {
		if c := &d.chunks[i]; !c.hasArrived {
			c.firstSequence = c.lastSequence
			d.sendRequest(c)
			return
		}
	}
}

// dropChunks forgets everything after the last write.
func (d *download) dropChunks() {
	for _, c := range d.chunks {
		if !c.hasArrived {
			d.source.inflightBytes -= c.sizeBytes
		}
	}
	d.chunks = nil
	d.missingCount = 0
	d.requestOffset = d.writeOffset
}
