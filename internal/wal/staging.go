package wal

import (
	"encoding/binary"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The data of a large entry is staged: written in pieces, one after each of the preceding frames, to the offset at which
// its own frame will contain it. That frame then needs only its two ends, so no batch waits for the whole entry.
//
//	| frames ... | gap | header, records, the entry's prefix | staged data | records, padding |
//
// The format is unchanged. The header is written last, so until then recovery takes the data for a torn tail, and it
// skips what the frames leave of the gap like any stale bytes. See journal/staged-entries.md.

// gapFactor is the ratio of the gap to the expected size of the frames that are written before the staged one. If
// they outgrow the gap, the staged pieces are wasted, and the entry is written whole.
const gapFactor = 4

// piece is a batch's request to stage data[start:end].
type piece struct {
	data       []byte
	start, end int
}

// attachment is the data of an entry that Batch.records omits. The record starts at recordStart, and would continue
// with data at dataStart.
type attachment struct {
	data                   []byte
	recordStart, dataStart int
}

// staging says that data[:stagedBytes] is durable at offset of the segment with segmentNumber.
type staging struct {
	data          []byte
	stagedBytes   int
	segmentNumber uint64
	offset        int64
}

// IsSameData reports whether a and b are the same bytes in memory.
func IsSameData(a, b []byte) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }

// StageData lets Write store data[start:end] ahead of the batch that appends the entry with data, which must be
// immutable. Consecutive batches must pass consecutive ranges from zero. It never changes what the log contains.
func (b *Batch) StageData(data []byte, start, end int) { b.piece = piece{data, start, end} }

// UseStagedData makes the next AppendEntries of an entry with data refer to it, instead of copying it.
func (b *Batch) UseStagedData(data []byte) { b.attachment = attachment{data: data} }

// HasStagedData reports whether UseStagedData has been called.
func (b *Batch) HasStagedData() bool { return b.attachment.data != nil }

// attachEntry appends the record of entry, whose data is that of b.attachment.
func (b *Batch) attachEntry(group wire.GroupID, entry wire.Entry) {
	a := &b.attachment
	a.recordStart = len(b.records)
	b.records = wire.AppendRecordPrefix(appendRecordHeader(b.records, recordEntries), group, entry)
	a.dataStart = len(b.records)
	binary.LittleEndian.PutUint32(b.records[a.recordStart+4:], uint32(a.dataStart-a.recordStart+len(a.data)))
}

// isStaging reports whether data is being staged in the newest segment, and no frame has reached it.
func (l *Log) isStaging(data []byte) bool {
	s := &l.staging
	return IsSameData(s.data, data) && s.segmentNumber == l.lastSegmentNumber && l.writeOffset > 0 && l.writeOffset < s.offset
}

// planStaging returns the gap for the first piece p, and makes the next frame start a segment if only that has room.
// The caller holds the mutex.
func (l *Log) planStaging(p *piece) (gapBytes int64) {
	frameCount := int64(len(p.data)/p.end + 2)
	gapBytes = roundUp(gapFactor*frameCount*(int64(l.meanBatchSize)+l.blockBytes), l.blockBytes)
	neededBytes := gapBytes + int64(len(p.data))
	if l.writeOffset > 0 && l.writeOffset+neededBytes > l.getNewestFile().size && len(l.spares) > 0 &&
		neededBytes <= l.spares[0].size {
		l.prefersNewSegment = true
	}
	return gapBytes
}

func (l *Log) getNewestFile() *segmentFile { return l.index.segments[len(l.index.segments)-1].file }

// writePiece follows the frame of its batch. Without room or after an error, the entry is later written as any other.
func (l *Log) writePiece(p *piece, gapBytes int64) {
	file := l.getNewestFile()
	if p.start == 0 {
		l.staging = staging{}
		// The frame that has just been written has used a part of the gap.
		offset := min(l.writeOffset+gapBytes, (file.size-int64(len(p.data)))/l.blockBytes*l.blockBytes)
		if offset >= l.writeOffset+gapBytes/2 {
			l.staging = staging{data: p.data, segmentNumber: l.lastSegmentNumber, offset: offset}
		}
	}
	if l.isStaging(p.data) {
		_ = l.stageUpTo(p.end) // the next Write continues in a new segment, and reports a lasting error
	}
}

// stageUpTo writes the staged data up to the last block boundary before end.
func (l *Log) stageUpTo(end int) error {
	s := &l.staging
	end -= end % int(l.blockBytes)
	if end <= s.stagedBytes {
		return nil
	}
	start := s.stagedBytes
	s.stagedBytes = end
	return l.writeToSegment(l.getNewestFile(), s.data[start:end], s.offset+int64(start))
}

// canWriteAround reports whether the data of a is staged, and l.frameBuffer up to that data fits into the gap.
func (l *Log) canWriteAround(a *attachment) bool {
	return l.isStaging(a.data) && !l.prefersNewSegment && l.staging.offset-int64(a.dataStart) >= l.writeOffset
}

// writeStagedFrame is writeFrame for an l.frameBuffer that omits the staged data of a.
func (l *Log) writeStagedFrame(header frameHeader, a *attachment) (writtenFrame, error) {
	file, dataOffset := l.getNewestFile(), l.staging.offset
	offset, unpaddedBytes := dataOffset-int64(a.dataStart), len(l.frameBuffer)
	end := offset + int64(unpaddedBytes+len(a.data))
	l.frameBuffer = append(l.frameBuffer, make([]byte, roundUp(end, l.blockBytes)-end)...)
	head, tail := l.frameBuffer[:a.dataStart], l.frameBuffer[a.dataStart:unpaddedBytes]

	sealRecords(head[frameHeaderBytes:a.recordStart], l.lastSegmentNumber)
	prefix := head[a.recordStart:]
	binary.LittleEndian.PutUint32(prefix, wire.UpdateChecksum(computeRecordChecksum(prefix, l.lastSegmentNumber), a.data))
	sealRecords(tail, l.lastSegmentNumber)
	l.completeHeader(&header, len(l.frameBuffer)-unpaddedBytes, head[frameHeaderBytes:], a.data, tail)
	header.encodeInto(head, file.number, offset)

	err := l.stageUpTo(len(a.data))
	if err == nil {
		stagedBytes := l.staging.stagedBytes
		err = l.writeToSegment(file, slices.Concat(a.data[stagedBytes:], l.frameBuffer[a.dataStart:]), dataOffset+int64(stagedBytes))
	}
	if err == nil {
		fillBytes := offset % l.blockBytes
		err = l.writeToSegment(file, slices.Concat(make([]byte, fillBytes), head), offset-fillBytes)
	}
	written := frame{frameHeader: header, offset: offset, body: l.frameBuffer[frameHeaderBytes:unpaddedBytes]}
	return writtenFrame{frame: written, file: file, attachment: *a}, err
}

// applyWrittenFrame is applyFrame for a body that may omit the data of an attachment.
func (x *index) applyWrittenFrame(written *writtenFrame) error {
	a := &written.attachment
	if a.data == nil {
		return x.applyFrame(written.body, written.offset)
	}
	recordStart, dataStart := a.recordStart-frameHeaderBytes, a.dataStart-frameHeaderBytes
	if err := x.applyFrame(written.body[:recordStart], written.offset); err != nil {
		return err
	}
	var decoder wire.Decoder
	prefix := written.body[recordStart:dataStart]
	stored := newLocation(x.getNewestOrdinal(), written.offset+int64(a.recordStart), len(prefix)+len(a.data))
	x.applyRecord(prefix, &decoder, stored)
	return x.applyFrame(written.body[dataStart:], written.offset+int64(dataStart+len(a.data)))
}
