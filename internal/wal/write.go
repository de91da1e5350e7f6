package wal

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Write stores the batch atomically, in one frame or a peerFile, and seals that unless Batch.OmitSeal was called. After an error the
// batch may or may not be durable; the caller writes it again, and the log continues in a new segment.
func (l *Log) Write(batch *Batch) error { return l.WriteAndNotify(batch, func() {}) }

// WriteAndNotify is Write, but calls notify as soon as the batch is durable and may be reused. The index is updated
// afterwards, under the same hold of the mutex, so that every read that follows notify sees the batch. notify must not
// call the log. An error after notify means that the batch was malformed, and fails all further writes.
func (l *Log) WriteAndNotify(batch *Batch, notify func()) error {
	if size := len(batch.records) + len(batch.attachment.data); size > maxBatchBytes {
		return fmt.Errorf("the batch has %d bytes, above the limit of %d", size, maxBatchBytes)
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.closed {
		return errClosed
	}
	if l.indexErr != nil {
		return l.indexErr
	}
	l.mutex.Lock()
	err := l.directoryErr
	l.mutex.Unlock()
	if err == nil {
		err = l.ensureSealFile()
	}
	if err == nil && batch.hasFields && !l.allowsFields {
		err = l.raiseFormatVersion()
	}
	needsNoFrame := batch.isSealOnly
	if err == nil && batch.isSealOnly {
		err = l.sealLastFrame()
	} else if err == nil && batch.peerStateBytes > 0 {
		needsNoFrame, err = l.writePeerFile(batch)
	}
	if err != nil {
		return err
	}
	if needsNoFrame {
		notify()
		return nil
	}
	if !batch.isUnsealed && !batch.omitsCopy {
		l.retainPredecessor()
	}
	l.seals.isLastFrameBuffered, l.copies.isRequired = false, batch.requiresCopy
	piece := batch.piece // notify lets the caller reuse the batch
	var gapBytes int64
	l.mutex.Lock()
	header, deadCount := l.beginFrame(batch)
	if piece.data != nil && piece.start == 0 {
		gapBytes = l.planStaging(&piece)
	}
	l.mutex.Unlock()

	// A segment is reused only after the frames that replace its records have been sealed.
	isUnsealed := batch.isUnsealed && deadCount == 0
	written, err := l.writeBatch(header, batch, isUnsealed || batch.omitsCopy)
	if l.copies.predecessor = (frameHeader{}); err == nil {
		err = l.sealFrame(&written, isUnsealed && !l.requiresSeal(written.countFrameBytes()))
	}
	if err != nil {
		return fmt.Errorf("write frame %d: %w", header.number, err)
	}
	l.seals.isLastFrameBuffered = written.attachment.data == nil

	err = l.publishFrame(&written, len(batch.records), piece.end-piece.start, deadCount, notify)
	if piece.data != nil && err == nil {
		l.writePiece(&piece, gapBytes)
	}
	return err
}

// publishFrame makes the log's state reflect a durable frame, whose batch had recordBytes and pieceBytes.
func (l *Log) publishFrame(written *writtenFrame, recordBytes, pieceBytes, deadCount int, notify func()) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commitFrame(written)
	l.peerFile = peerFile{}
	l.reclamation.batchBytes += roundUp(int64(recordBytes+pieceBytes), l.blockBytes)
	l.meanBatchSize += (recordBytes*(1+int(written.overlapCount)) - l.meanBatchSize) / 8
	notify()
	l.indexErr = l.index.applyWrittenFrame(written)
	l.retireSegments(deadCount)
	return l.indexErr
}

// writeBatch adds the batch to the frame that beginFrame has begun, and makes that durable.
func (l *Log) writeBatch(header frameHeader, batch *Batch, omitsCopy bool) (writtenFrame, error) {
	a, start := batch.attachment, len(l.frameBuffer)
	l.frameBuffer = append(reserveBytes(l.frameBuffer, len(batch.records)+int(l.blockBytes)), batch.records...)
	if batch.piece.data == nil {
		defer func() { l.staging = staging{} }()
	}
	if a.dataStart > 0 {
		a.recordStart += start
		a.dataStart += start
		if l.canWriteAround(&a) {
			return l.writeStagedFrame(header, &a)
		}
		l.frameBuffer = slices.Insert(l.frameBuffer, a.dataStart, a.data...)
	}
	return l.writeFrame(header, omitsCopy)
}

// beginFrame fills l.frameBuffer with room for the header and with the records that must precede the batch. The frame
// declares the oldest deadCount segments unneeded.
func (l *Log) beginFrame(batch *Batch) (header frameHeader, deadCount int) {
	header = frameHeader{
		number: l.lastFrame.number + 1, sequence: max(l.lastFrame.sequence, batch.sequence),
		precedingChecksum: l.lastFrame.bodyChecksum, acknowledgedLoss: l.lastFrame.acknowledgedLoss,
	}
	if batch.hasHostState {
		header.acknowledgedLoss = l.lossCount
	}
	segments := l.index.segments
	for deadCount+1 < len(segments) && segments[deadCount].liveBytes == 0 {
		deadCount++
	}
	if header.oldestFrame = header.number; len(segments) > 0 {
		header.oldestFrame = segments[deadCount].firstFrame
		l.prefersNewSegment = l.isInPass(segments[len(segments)-1])
	}
	if l.prefersNewSegment { // memory shrinks along with the files
		l.frameBuffer = nil
	}
	l.frameBuffer = l.appendRelocatedRecords(append(resetBuffer(l.frameBuffer), make([]byte, frameHeaderBytes)...))
	if deadCount > 0 {
		l.frameBuffer = l.index.appendHostRecords(l.frameBuffer)
	}
	l.frameBuffer = l.peerFile.appendRecords(l.frameBuffer)
	return header, deadCount
}

// appendHostRecords appends the state that belongs to no group. It counts in no segment's live bytes: instead, every
// frame that retires a segment repeats it.
func (x *index) appendHostRecords(buffer []byte) []byte {
	buffer = appendHostStateRecord(buffer, x.hostState)
	for _, peer := range x.peers {
		buffer = appendPeerStateRecord(buffer, peer)
	}
	return buffer
}

// writtenFrame is a durable frame that the log's state does not reflect yet.
type writtenFrame struct {
	frame
	file *segmentFile
	// attachment, if it has data, is what body omits. Its offsets count from the start of the frame.
	attachment attachment
	copied     copyResult
}

// writeFrame completes the header, and writes and syncs l.frameBuffer.
func (l *Log) writeFrame(header frameHeader, omitsCopy bool) (writtenFrame, error) {
	unpaddedBytes := len(l.frameBuffer)
	paddingBytes := int(roundUp(int64(unpaddedBytes), l.blockBytes)) - unpaddedBytes
	l.frameBuffer = append(l.frameBuffer, make([]byte, paddingBytes)...)
	file, offset, err := l.reserveSpace(int64(len(l.frameBuffer)))
	if err != nil {
		return writtenFrame{}, err
	}
	if offset == 0 {
		l.lastSegmentNumber++
	}
	body := l.frameBuffer[frameHeaderBytes:unpaddedBytes]
	sealRecords(body, l.lastSegmentNumber)
	l.completeHeader(&header, paddingBytes, body)
	header.encodeInto(l.frameBuffer, file.number, offset)
	written := writtenFrame{frame: frame{frameHeader: header, offset: offset, body: body}, file: file}
	if omitsCopy {
		return written, l.writeToSegment(file, l.frameBuffer, offset)
	}
	if err = l.writeWithCopy(&written); reserve.IsVolumeFull(err) && written.copied.end > 0 {
		l.invalidateCopy(written.copied.frameStart)
	}
	return written, err
}

// invalidateCopy erases the header of the copy of a frame that did not fit. The next start would lack the space to restore it.
func (l *Log) invalidateCopy(offset int64) {
	if err := l.copies.handle.writeAndSync(make([]byte, roundUp(frameHeaderBytes, l.blockBytes)), offset); err != nil {
		l.copies.needsNewFile.Store(true)
	}
}

// completeHeader sets the fields of header that depend on the segment and on the sealed parts of the body.
func (l *Log) completeHeader(header *frameHeader, paddingBytes int, bodyParts ...[]byte) {
	header.logID, header.segmentNumber = l.logID, l.lastSegmentNumber
	header.bodyBytes, header.paddingBytes, header.bodyChecksum = 0, uint32(paddingBytes), header.precedingChecksum
	for _, part := range bodyParts {
		header.bodyBytes += uint32(len(part))
		header.bodyChecksum = wire.UpdateChecksum(header.bodyChecksum, part)
	}
}

// writeToSegment is writeBlocks for the newest segment, which offset zero starts. An error ends that segment.
func (l *Log) writeToSegment(file *segmentFile, data []byte, offset int64) error {
	err := l.writeBlocks(file.handle, data, offset)
	if err != nil {
		l.abandonSegment(file, offset)
	}
	return err
}

// abandonSegment ends the newest segment, after a write at offset of its file has failed.
func (l *Log) abandonSegment(file *segmentFile, offset int64) {
	l.writeOffset = 0
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if file.failed = true; offset == 0 {
		l.releaseFile(file)
	}
}

// writeBlocks returns when data is durable. A write that lacked space is repeated whole, so it depends on nothing that
// the failed one has left in the page cache.
func (l *Log) writeBlocks(handle *cachedHandle, data []byte, offset int64) error {
	// A frame that cannot fit must leave the space to delete its file, and to start again.
	keptBytes := min(int64(len(data)), 4*minSegmentBytes)
	return l.reserve.RunWrite(int64(len(data)), keptBytes, func() error { return handle.writeAndSync(data, offset) })
}

// commitFrame makes a written frame the last one. It does not apply the frame's records.
func (l *Log) commitFrame(written *writtenFrame) {
	file := written.file
	if written.offset == 0 {
		l.index.segments = append(l.index.segments,
			&segment{file: file, number: written.segmentNumber, firstFrame: written.number})
		l.schedule.demand.recordSegment(written.segmentNumber, len(l.index.segments))
	}
	l.lastFrame, l.writeOffset = written.frameHeader, written.offset+written.countFrameBytes()
	l.peakFrameBytes = max(l.peakFrameBytes, written.countFrameBytes())
	l.writtenBytes, l.usedSegmentBytes = l.writtenBytes+written.countFrameBytes(), l.writeOffset
	file.size, file.filledBytes = max(file.size, l.writeOffset), max(file.filledBytes, l.writeOffset)
}

// retireSegments releases the oldest count segments, once a durable frame has declared them unneeded.
func (l *Log) retireSegments(count int) {
	for _, retired := range l.index.segments[:count] {
		l.releaseFile(retired.file)
	}
	l.index.segments = slices.Delete(l.index.segments, 0, count)
	l.index.firstOrdinal += uint16(count)
	l.retiredCount += uint64(count)
}
