package transfer

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/pipe"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// maxStreams bounds the views that one host streams at once. Urgent requests get as many again.
	maxStreams = 32
	// maxPendingRequests bounds the chunk requests of one stream that wait for the view. The receiver repeats the others.
	maxPendingRequests = 256
)

// Sender holds what the outgoing streams of one host share.
type Sender struct {
	environment *raft.Environment
	// A stream reads chunkBytes ahead of its receiver. Beyond twice that for each, all share bufferBytes.
	chunkBytes, bufferBytes int
	startTask               func(task.Task)

	streamCount, usedBytes int
}

// NewSender is NewReceiver for the other direction.
func NewSender(environment *raft.Environment, chunkBytes int, startTask func(task.Task)) *Sender {
	return &Sender{
		environment: environment, chunkBytes: chunkBytes, startTask: startTask, bufferBytes: getBufferBytes(environment, chunkBytes),
	}
}

// CountStreams returns the number of streams that have not been closed.
func (s *Sender) CountStreams() int { return s.streamCount }

// Outgoing serves one view to one receiver. It keeps the bytes that the receiver has not written yet, because a view
// cannot repeat them.
type Outgoing struct {
	Receiver *raft.Link
	// Request is the latest that was received.
	Request wire.StreamRequest
	// Open is the task that captures the view. Its results are valid once IsCaptured reports true.
	Open *task.OpenStream
	// AcceptedAt is the time at which the receiver began to fetch, or zero.
	AcceptedAt time.Duration

	sender      *Sender
	replica     *raft.Replica
	description wire.StreamDescription
	producer    *pipe.Producer
	isVerified  bool
	// pieces cover the payload from startOffset to endOffset. requestedOffset is the end of the furthest request.
	pieces                                  [][]byte
	startOffset, endOffset, requestedOffset uint64
	pending                                 []wire.ChunkRequest
	// busySince is the start of the capture or the read in progress, or zero.
	busySince         time.Duration
	openedAt, heardAt time.Duration
}

// OpenStream returns a stream whose view open must capture, or nil if the host has too many.
func (s *Sender) OpenStream(replica *raft.Replica, receiver *raft.Link, request wire.StreamRequest, open *task.OpenStream) *Outgoing {
	if s.streamCount >= 2*maxStreams || s.streamCount >= maxStreams && !request.IsUrgent {
		return nil
	}
	s.streamCount++
	e := s.environment
	return &Outgoing{
		Receiver: receiver, Request: request, Open: open, sender: s, replica: replica, busySince: e.Now,
		openedAt: e.Now, heardAt: e.Now,
		description: wire.StreamDescription{
			ID: request.ID, Key: e.DrawID() | wire.StreamKeyBit, Snapshot: open.Snapshot, Starts: replica.ListStartsUpTo(&open.Snapshot),
		},
	}
}

// SendStatus answers request with a status that describes no view.
func SendStatus(replica *raft.Replica, receiver *raft.Link, request *wire.StreamRequest, status wire.StreamStatus) {
	raft.SendTo(replica, receiver, 0, wire.LaneControl, wire.StreamDescription{
		ID: request.ID, Status: status, Snapshot: wire.Snapshot{Membership: &wire.Membership{}},
	})
}

// GetKey returns the number by which chunk requests name o.
func (o *Outgoing) GetKey() uint64 { return o.description.Key }

// GetSize returns the size of the payload, or zero before its end.
func (o *Outgoing) GetSize() uint64 { return o.description.Snapshot.Size }

// IsCaptured reports whether HandleCaptured has been called.
func (o *Outgoing) IsCaptured() bool { return o.producer != nil }

// IsVerified reports whether Verify has been called.
func (o *Outgoing) IsVerified() bool { return o.isVerified }

// HandleCaptured follows the success of o.Open.
func (o *Outgoing) HandleCaptured() {
	o.producer, o.busySince = o.Open.Producer, 0
	d := &o.description
	d.Snapshot, d.HeaderBytes, d.EstimatedBytes = o.Open.Snapshot, o.Open.HeaderBytes, o.Open.EstimatedBytes
	o.startRead()
}

// Verify lets the receiver use the payload.
func (o *Outgoing) Verify(isConfirmed bool) {
	o.isVerified, o.description.Snapshot.IsConfirmed = true, isConfirmed
	if o.hasEnded() {
		o.sendDescription(wire.LaneControl)
	}
}

func (o *Outgoing) hasEnded() bool { return o.description.Snapshot.Size != 0 }

// isReadable holds once the description can say whether the payload is larger than one chunk.
func (o *Outgoing) isReadable() bool {
	return o.hasEnded() || o.endOffset > uint64(o.sender.chunkBytes)
}

func (o *Outgoing) sendDescription(lane wire.Lane) {
	if !o.isReadable() {
		SendStatus(o.replica, o.Receiver, &o.Request, wire.StreamPending)
		return
	}
	o.description.Status = wire.StreamReadable
	if o.hasEnded() && o.isVerified {
		o.description.Status = wire.StreamComplete
	}
	raft.SendTo(o.replica, o.Receiver, 0, lane, o.description)
}

// HandleRequest takes a repetition of the request that has opened o.
func (o *Outgoing) HandleRequest(request wire.StreamRequest) {
	o.Request = request
	o.recordProgress(request.ReleasedOffset)
	o.sendDescription(wire.LaneControl)
	o.startRead()
}

// HandleChunkRequest answers m, now or once the view has produced its bytes.
func (o *Outgoing) HandleChunkRequest(m wire.ChunkRequest) {
	if o.AcceptedAt == 0 {
		o.AcceptedAt = o.sender.environment.Now
	}
	o.recordProgress(m.ReleasedOffset)
	m.MaxBytes = min(m.MaxBytes, maxChunkBytes)
	isRepeated := slices.ContainsFunc(o.pending, func(other wire.ChunkRequest) bool {
		return other.Offset == m.Offset && other.MaxBytes == m.MaxBytes
	})
	if !o.answerRequest(m) && !isRepeated && len(o.pending) < maxPendingRequests {
		o.pending = append(o.pending, m)
	}
	o.requestedOffset = max(o.requestedOffset, m.Offset+m.MaxBytes)
	o.startRead()
}

func (o *Outgoing) recordProgress(releasedOffset uint64) {
	o.heardAt = o.sender.environment.Now
	for len(o.pieces) > 0 && o.startOffset+uint64(len(o.pieces[0])) <= releasedOffset {
		o.startOffset += uint64(len(o.pieces[0]))
		o.sender.usedBytes -= len(o.pieces[0])
		arraypool.Return(new(o.pieces[0]))
		o.pieces = slices.Delete(o.pieces, 0, 1)
	}
}

// answerRequest reports false if m must wait for the view.
func (o *Outgoing) answerRequest(m wire.ChunkRequest) bool {
	if m.Offset < o.startOffset { // a late repetition
		return true
	}
	if m.Offset > o.endOffset || m.MaxBytes > o.endOffset-m.Offset {
		if !o.hasEnded() {
			return false
		}
		o.sendDescription(wire.LaneBulk) // the receiver needs the size to accept a short chunk
		m.MaxBytes = o.endOffset - min(m.Offset, o.endOffset)
	}
	if m.Offset <= o.endOffset {
		scratch := arraypool.Borrow(int(m.MaxBytes))
		raft.SendTo(o.replica, o.Receiver, 0, wire.LaneBulk, wire.Chunk{
			Index: m.Index, Offset: m.Offset, Data: o.getBytes(*scratch, int(m.Offset-o.startOffset), int(m.MaxBytes)),
		})
		arraypool.Return(scratch)
	}
	return true
}

// getBytes returns byteCount bytes that begin skippedBytes after o.startOffset. It appends them to data if they span pieces.
func (o *Outgoing) getBytes(data []byte, skippedBytes, byteCount int) []byte {
	for _, piece := range o.pieces {
		part := piece[min(skippedBytes, len(piece)):]
		skippedBytes -= len(piece) - len(part)
		if part = part[:min(len(part), byteCount-len(data))]; len(part) == byteCount {
			return part
		}
		data = append(data, part...)
	}
	return data
}

func (o *Outgoing) startRead() {
	s := o.sender
	isNeeded := !o.hasEnded() && o.endOffset <= o.requestedOffset+uint64(s.chunkBytes)
	hasSpace := o.endOffset-o.startOffset < uint64(2*s.chunkBytes+maxChunkBytes) || s.usedBytes < s.bufferBytes
	if o.busySince != 0 || !isNeeded || !hasSpace {
		return
	}
	o.busySince = s.environment.Now
	work := &task.ReadStream{Group: o.Open.Group, Key: o.GetKey(), Producer: o.producer, MaxBytes: s.chunkBytes}
	if o.Request.IsUrgent {
		work.Priority = iobudget.Urgent
	}
	s.startTask(work)
}

// HandleRead follows the success of work.
func (o *Outgoing) HandleRead(work *task.ReadStream) {
	wasReadable := o.isReadable()
	o.busySince = 0
	o.pieces = append(o.pieces, work.Data)
	o.endOffset += uint64(len(work.Data))
	o.sender.usedBytes += len(work.Data)
	if work.IsLast {
		o.description.Snapshot.Size, o.description.Snapshot.Checksum = o.endOffset, work.Checksum
	}
	if work.IsLast || o.isReadable() && !wasReadable {
		o.sendDescription(wire.LaneControl)
	}
	o.pending = slices.DeleteFunc(o.pending, o.answerRequest)
	o.startRead()
}

// IsAbandoned reports whether the receiver has been silent for too long.
func (o *Outgoing) IsAbandoned() bool {
	e := o.sender.environment
	return o.Receiver.Down || e.Now-o.heardAt >= getSilenceTimeout(e, o.heardAt-o.openedAt)+sourceAllowance.ToDuration(e.ElectionTimeout)
}

// IsBlocked reports whether the capture or a read of the view has taken too long.
func (o *Outgoing) IsBlocked() bool {
	e := o.sender.environment
	return o.busySince != 0 && e.Now-o.busySince >= blockedViewTimeout.ToDuration(e.ElectionTimeout)
}

// Close releases the view, unless that has yet to be captured.
func (o *Outgoing) Close() {
	if o.producer != nil {
		o.producer.Abort()
	}
	o.sender.streamCount--
	o.sender.usedBytes -= int(o.endOffset - o.startOffset)
}
