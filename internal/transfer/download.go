package transfer

import (
	"cmp"
	"slices"
	"time"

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
	isQueued bool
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

	write  *task.WriteChunk // in flight, or nil
	writer *snapshot.Writer
}

func (s *download) hasPayloadOf(offered *wire.Snapshot) bool {
	own := &s.snapshot
	return own.Position == offered.Position && own.Size == offered.Size && own.Checksum == offered.Checksum
}

func (s *download) getBufferedBytes() int { return int(s.requestOffset - s.writeOffset) }

// canRequest reports whether a chunk remains, and the window has space. One chunk is always allowed, so that a download
// without answers cannot block the others from its source.
func (s *download) canRequest() bool {
	hasBegun := len(s.chunks) > 0 || s.write != nil // an empty payload takes one chunk
	return (s.requestOffset < s.snapshot.Size || !hasBegun) &&
		(s.missingCount == 0 || s.source.inflightBytes < s.source.window.sizeBytes)
}

func (s *download) requestNextChunk(now time.Duration, maxBytes int) {
	p := s.source
	c := chunk{
		offset: s.requestOffset, sizeBytes: int(min(uint64(maxBytes), s.snapshot.Size-s.requestOffset)),
		requestedAt: now, receivedBytes: p.receivedBytes,
	}
	s.sendRequest(&c)
	c.firstSequence = c.lastSequence
	p.inflightBytes += c.sizeBytes
	if p.inflightBytes >= p.window.sizeBytes {
		c.fullEpoch = p.window.epoch
	}
	if s.missingCount == 0 {
		s.waitingSince = now
	}
	s.missingCount++
	s.requestOffset += uint64(c.sizeBytes)
	s.chunks = append(s.chunks, c)
}

func (s *download) sendRequest(c *chunk) {
	s.source.sequence++
	c.lastSequence = s.source.sequence
	raft.SendTo(s.replica, s.source.link, 0, wire.LaneControl, wire.ChunkRequest{
		Index: s.snapshot.Position.Index, Offset: c.offset, MaxBytes: uint64(c.sizeBytes),
	})
}

// findMissingChunk returns the chunk at offset, or nil if there is none or it has arrived.
func (s *download) findMissingChunk(offset uint64) *chunk {
	index, isFound := slices.BinarySearchFunc(s.chunks, offset, func(c chunk, offset uint64) int {
		return cmp.Compare(c.offset, offset)
	})
	if !isFound || s.chunks[index].hasArrived {
		return nil
	}
	return &s.chunks[index]
}

func (s *download) storeChunk(now time.Duration, c *chunk, data []byte) {
	c.data = slices.Clone(data)
	c.hasArrived = true
	s.missingCount--
	s.waitingSince = now
	s.otherOfferAt = 0
	p := s.source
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

// takeWrite returns the write of the leading chunks that have arrived, up to about maxBytes, or nil.
func (s *download) takeWrite(maxBytes int) *task.WriteChunk {
	if s.write != nil || len(s.chunks) == 0 || !s.chunks[0].hasArrived {
		return nil
	}
	s.write = &task.WriteChunk{Group: s.group, Snapshot: s.snapshot, Writer: s.writer}
	endOffset := s.writeOffset + uint64(maxBytes)
	for i := 0; i < len(s.chunks) && s.chunks[i].hasArrived && s.writeOffset < endOffset; i++ {
		s.write.Parts = append(s.write.Parts, s.chunks[i].data)
		s.writeOffset += uint64(s.chunks[i].sizeBytes)
	}
	s.chunks = slices.Delete(s.chunks, 0, len(s.write.Parts))
	s.write.IsLast = s.writeOffset == s.snapshot.Size
	return s.write
}

// repeatLostRequests requests the chunks again that a later one had overtaken at its previous call. The connection is
// FIFO, and the time between the calls allows for the source's concurrent reads.
func (s *download) repeatLostRequests() {
	for i := range s.chunks {
		if c := &s.chunks[i]; !c.hasArrived && c.lastSequence < s.overtakenSequence {
			s.sendRequest(c)
		}
	}
	s.overtakenSequence = s.source.answeredSequence
}

// sendProbe repeats only the request of the last missing chunk. If the source is merely slow, that wastes one chunk.
// Otherwise its answer shows that the earlier ones are lost.
func (s *download) sendProbe(now time.Duration) {
	s.probedAt = now
	for i := range slices.Backward(s.chunks) {
		if c := &s.chunks[i]; !c.hasArrived {
			c.firstSequence = c.lastSequence
			s.sendRequest(c)
			return
		}
	}
}

// dropChunks forgets everything after the last write.
func (s *download) dropChunks() {
	for _, c := range s.chunks {
		if !c.hasArrived {
			s.source.inflightBytes -= c.sizeBytes
		}
	}
	s.chunks = nil
	s.missingCount = 0
	s.requestOffset = s.writeOffset
}
