package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// An unsealed frame may be written while its predecessors are, so that an entry waits for one sync and not also for the
// rest of another. Its header counts those predecessors, and recovery drops the frame if one of them is torn. Only frames
// that continue the newest segment and change nothing else overlap. See journal/overlapping-writes.md.

// MaxWritesInFlight is the limit of unfinished results of BeginWrite.
const MaxWritesInFlight = 3

// PendingWrite is a batch between BeginWrite and FinishWrite.
type PendingWrite struct {
	log     *Log
	written writtenFrame
	buffer  []byte
	// handle is not shared with another write. The kernel reports a failed writeback only once to each descriptor, so
	// the write that it concerns might succeed.
	handle     *cachedHandle
	batchBytes int
	err        error
}

// overlap holds the pending writes. writeMutex guards it.
type overlap struct {
	pending []*PendingWrite // oldest first
	spare   []*PendingWrite
}

var errNotRun = errors.New("the write has not run")

// SupportsOverlap reports whether the filesystem allows BeginWrite.
func (l *Log) SupportsOverlap() bool { return vfs.SupportsConcurrentSyncs(l.directory.fs) }

// BeginWrite encodes a batch for which OmitSeal has succeeded, and which follows all pending writes. It returns nil if the batch
// needs Write, which may be called only while no write is pending.
func (l *Log) BeginWrite(batch *Batch) *PendingWrite {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	isAllowed := l.canOverlap(batch) && len(l.peerFile.states) == 0 && !l.canUsePeerFile(batch)
	previous, offset, file := l.lastFrame, l.writeOffset, l.getNewestFile()
	fileBytes := file.size
	l.schedule.isMarkerRequested = l.schedule.isMarkerRequested || batch.requestsMarker
	l.mutex.Unlock()
	o := &l.overlap
	if count := len(o.pending); count > 0 {
		last := &o.pending[count-1].written
		previous, offset = last.frameHeader, last.offset+last.countFrameBytes()
	}
	unpaddedBytes := frameHeaderBytes + len(batch.records)
	frameBytes := int(roundUp(int64(unpaddedBytes), l.blockBytes))
	if !isAllowed || offset+int64(frameBytes) > fileBytes || l.requiresSeal(int64(frameBytes)) {
		return nil
	}
	p := l.takePendingWrite(file)
	p.buffer = append(reserveBytes(resetBuffer(p.buffer), frameBytes)[:frameHeaderBytes], batch.records...)
	p.buffer = append(p.buffer, make([]byte, frameBytes-unpaddedBytes)...)
	header := frameHeader{
		number: previous.number + 1, oldestFrame: previous.oldestFrame, sequence: max(previous.sequence, batch.sequence),
		precedingChecksum: previous.bodyChecksum, acknowledgedLoss: previous.acknowledgedLoss, overlapCount: uint8(len(o.pending)),
	}
	body := p.buffer[frameHeaderBytes:unpaddedBytes]
	sealRecords(body, l.lastSegmentNumber)
	l.completeHeader(&header, frameBytes-unpaddedBytes, body)
	header.encodeInto(p.buffer, file.number, offset)
	p.written = writtenFrame{frame: frame{frameHeader: header, offset: offset, body: body}, file: file}
	p.batchBytes, p.err = len(batch.records), errNotRun
	o.pending = append(o.pending, p)
	return p
}

// canOverlap reports whether a frame for batch would hold nothing else. The caller holds writeMutex and the mutex.
func (l *Log) canOverlap(batch *Batch) bool {
	segments := l.index.segments
	isPlain := batch.isUnsealed && batch.piece.data == nil && batch.attachment.data == nil && l.staging.data == nil
	isHealthy := !l.closed && l.indexErr == nil && l.directoryErr == nil && l.seals.file != nil && !l.seals.isUnlinked.Load()
	isMaintenanceDue := len(l.relocation.piece) > 0 || len(segments) > 1 && segments[0].liveBytes == 0 ||
		l.isInPass(segments[len(segments)-1]) && len(l.spares) > 0
	// A build without the present format version would take overlapCount for padding.
	return isPlain && isHealthy && !isMaintenanceDue && l.allowsFields && l.writeOffset > 0 && len(l.overlap.pending) < MaxWritesInFlight
}

func (l *Log) takePendingWrite(file *segmentFile) *PendingWrite {
	o, p := &l.overlap, &PendingWrite{log: l}
	if count := len(o.spare); count > 0 {
		p, o.spare = o.spare[count-1], o.spare[:count-1]
	}
	if p.written.file != file {
		p.closeHandle()
		p.handle = l.handles.newHandle(file.handle.path)
	}
	return p
}

func (p *PendingWrite) closeHandle() {
	if p.handle != nil {
		_ = p.handle.Close() // each write has reported its error
	}
}

// Run writes and syncs the frame. It may run concurrently with every other method, and with other writes.
func (p *PendingWrite) Run() { p.err = p.log.writeBlocks(p.handle, p.buffer, p.written.offset) }

// FinishWrite completes the oldest pending write, whose Run has returned, as WriteAndNotify does. After an error without
// a call of notify, no write is pending any more: once their Run has returned, the caller passes all their batches to Write.
func (l *Log) FinishWrite(notify func()) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	o := &l.overlap
	p := o.pending[0]
	err := cmp.Or(l.indexErr, p.err)
	if err == nil {
		err = l.sealFrame(&p.written, true)
	}
	if err != nil {
		// The later frames may be on the disk. The retry starts a segment, which supersedes them.
		l.abandonSegment(p.written.file, p.written.offset)
		o.pending, o.spare = nil, append(o.spare, o.pending...)
		return fmt.Errorf("write frame %d: %w", p.written.number, err)
	}
	o.pending, o.spare = slices.Delete(o.pending, 0, 1), append(o.spare, p)
	// sealLastFrame copies the frame from there.
	l.frameBuffer, p.buffer, l.seals.isLastFrameBuffered = p.buffer, l.frameBuffer, true
	return l.publishFrame(&p.written, p.batchBytes, 0, 0, notify)
}

// closeSpareWrites frees the buffers and descriptors of the writes that are not pending.
func (o *overlap) closeSpareWrites() {
	for _, p := range o.spare {
		p.closeHandle()
	}
	o.spare = nil
}
