package wal

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Write stores the batch atomically, with one write and one sync. After an error the batch may or may not be durable;
// the caller writes it again, and the log continues in a new segment.
func (l *Log) Write(batch *Batch) error { return l.WriteAndNotify(batch, func() {}) }

// WriteAndNotify is Write, but calls notify as soon as the batch is durable and may be reused. The index is updated
// afterwards, under the same hold of the mutex, so that every read that follows notify sees the batch. notify must not
// call the log. An error after notify means that the batch was malformed, and fails all further writes.
func (l *Log) WriteAndNotify(batch *Batch, notify func()) error {
	if batch.Len() > maxBatchBytes {
		return fmt.Errorf("the batch has %d bytes, above the limit of %d", batch.Len(), maxBatchBytes)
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
	header, deadCount := l.beginFrame(batch)
	l.mutex.Unlock()

	l.frameBuffer = append(reserveBytes(l.frameBuffer, batch.Len()+int(l.blockBytes)), batch.records...)
	written, err := l.writeFrame(header)
	if err != nil {
		return fmt.Errorf("write frame %d: %w", header.number, err)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commitFrame(&written)
	l.reclamation.batchBytes += roundUp(int64(batch.Len()), l.blockBytes)
	l.meanBatchSize += (batch.Len() - l.meanBatchSize) / 8
	notify()
	l.indexErr = l.index.applyFrame(written.body, written.offset)
	l.retireSegments(deadCount)
	return l.indexErr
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
}

// writeFrame completes the header, and writes and syncs l.frameBuffer.
func (l *Log) writeFrame(header frameHeader) (writtenFrame, error) {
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
	header.logID, header.segmentNumber = l.logID, l.lastSegmentNumber
	header.bodyBytes, header.paddingBytes = uint32(len(body)), uint32(paddingBytes)
	header.bodyChecksum = wire.UpdateChecksum(header.precedingChecksum, body)
	header.encodeInto(l.frameBuffer, file.number, offset)
	if err = l.writeBlocks(file, l.frameBuffer, offset); err != nil {
		l.writeOffset = 0
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if file.failed = true; offset == 0 {
			l.releaseFile(file)
		}
		return writtenFrame{}, err
	}
	return writtenFrame{frame: frame{frameHeader: header, offset: offset, body: body}, file: file}, nil
}

// writeBlocks returns when data is durable. A write that lacked space is repeated whole, so it depends on nothing that
// the failed one has left in the page cache.
func (l *Log) writeBlocks(file *segmentFile, data []byte, offset int64) error {
	// A frame that cannot fit must leave the space to delete its file, and to start again.
	keptBytes := min(int64(len(data)), 4*minSegmentBytes)
	return l.reserve.RunWrite(int64(len(data)), keptBytes, func() error { return file.handle.writeAndSync(data, offset) })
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
