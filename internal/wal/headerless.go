package wal

import (
	"encoding/binary"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A record can be verified without its frame's header, and each body's checksum continues that of the previous one. So the
// records between two valid headers are complete if they lead from the checksum of the first to the one that the second expects.

// bodySearch collects the records of consecutive frames whose headers are invalid.
type bodySearch struct {
	checksum, expectedChecksum uint32
	// maxSkippedBytes bounds the headers and the padding in one file.
	maxSkippedBytes int64
	// bodies has an element for each run of adjacent records. Its header has only the segment number.
	bodies []damagedFrame
}

// findHeaderlessBodies returns the bodies of the frames between previous and next, if files hold all their records.
func findHeaderlessBodies(files []*segmentFile, previous, next *frameHeader) (bodies []damagedFrame, isComplete bool) {
	start := findDamagedFrame(files, previous.logID, func(header frameHeader) bool { return header == *previous })
	if start.file == nil {
		return nil, false
	}
	search := bodySearch{
		checksum: previous.bodyChecksum, expectedChecksum: next.precedingChecksum,
		maxSkippedBytes: int64(next.number-previous.number) * (defaultBlockBytes + frameHeaderBytes),
	}
	search.addRecords(start.file, start.offset+start.countFrameBytes(), previous.segmentNumber)
	// Each later segment starts with one of these frames, except perhaps that of next.
	lastSegment := min(next.segmentNumber, previous.segmentNumber+next.number-previous.number)
	for number := previous.segmentNumber + 1; number <= lastSegment; number++ {
		for _, file := range files {
			if search.addRecords(file, 0, number) {
				break
			}
		}
	}
	if search.checksum != search.expectedChecksum {
		return nil, false
	}
	return search.bodies, true
}

// addRecords adds the valid records of a segment from the frame at frameOffset on, and reports whether file has any.
func (s *bodySearch) addRecords(file *segmentFile, frameOffset int64, segmentNumber uint64) (hasRecord bool) {
	var scanner frameScanner
	scanner.selectFile(file)
	scanner.offset = frameOffset + frameHeaderBytes
	var recordEnd int64
	for skippedBytes := int64(0); skippedBytes < s.maxSkippedBytes && scanner.offset < file.size && s.checksum != s.expectedChecksum; {
		record := scanner.peekRecord()
		if !isRecordValid(record, segmentNumber) {
			scanner.offset, skippedBytes = scanner.offset+1, skippedBytes+1
			continue
		}
		if scanner.offset != recordEnd {
			header := frameHeader{segmentNumber: segmentNumber}
			s.bodies = append(s.bodies, damagedFrame{frame{frameHeader: header, offset: scanner.offset - frameHeaderBytes}, file})
		}
		last := &s.bodies[len(s.bodies)-1]
		last.body, s.checksum = append(last.body, record...), wire.UpdateChecksum(s.checksum, record)
		scanner.offset += int64(len(record))
		recordEnd = scanner.offset
	}
	return recordEnd > 0
}

// peekRecord is cutRecord at s.offset. It returns nil after a read error.
func (s *frameScanner) peekRecord() []byte {
	data, err := s.peekBytes(recordHeaderBytes + 1)
	if err != nil || len(data) <= recordHeaderBytes || !recordKind(data[recordHeaderBytes]).isKnown() {
		return nil
	}
	if length := int64(binary.LittleEndian.Uint32(data[4:])); s.offset+length <= s.file.size {
		data, _ = s.peekBytes(length)
	}
	return cutRecord(data)
}
