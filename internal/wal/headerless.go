package wal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A record can be verified without its frame's header, and each body's checksum continues that of the previous one. So the
// records between two valid headers are complete if they lead from the checksum of the first to the one that the second expects.

// maxBytewiseSearchBytes is the distance from the last valid record within which the next is sought at every offset, each of which
// may cost the checksum of a segment. Only empty frames make the distance longer, and the frame after them starts a block.
const maxBytewiseSearchBytes = 2 * (defaultBlockBytes + frameHeaderBytes)

// bodySearch collects the records of consecutive frames whose headers are invalid.
type bodySearch struct {
	checksum, expectedChecksum uint32
	// maxSkippedBytes bounds the headers and the padding in one file.
	maxSkippedBytes int64
	// bodies has an element for each run of adjacent records. Its header has only the segment number.
	bodies []damagedFrame
	// lastBody is that of the latest frame so far, and precedingChecksum is the checksum before it.
	lastBody          []byte
	precedingChecksum uint32
	// skipsRewrites makes a segment that begins with the records of lastBody supersede that frame, as after a start.
	skipsRewrites bool
}

// findHeaderlessBodies returns the bodies of the frames between previous and next, if files hold all their records.
func findHeaderlessBodies(files []*segmentFile, previous, next *frameHeader) (bodies []damagedFrame, isComplete bool) {
	start := findDamagedFrame(files, previous.logID, func(header frameHeader) bool { return header == *previous })
	if start.file == nil {
		return nil, false
	}
	// Each later segment starts with one of these frames or a rewrite, except perhaps that of next.
	hiddenCount := next.number - previous.number - 1
	lastSegment := min(next.segmentNumber, previous.segmentNumber+2*(hiddenCount+1))
	for _, skipsRewrites := range []bool{false, true} { // two consecutive frames may also have equal records
		search := bodySearch{
			checksum: previous.bodyChecksum, expectedChecksum: next.precedingChecksum,
			maxSkippedBytes: int64(hiddenCount+1) * (defaultBlockBytes + frameHeaderBytes),
			lastBody:        start.body, precedingChecksum: previous.precedingChecksum, skipsRewrites: skipsRewrites,
		}
		search.addRecords(start.file, start.offset+start.countFrameBytes(), previous.segmentNumber)
		for number := previous.segmentNumber + 1; number <= lastSegment; number++ {
			for _, file := range files {
				if search.addRecords(file, 0, number) {
					break
				}
			}
		}
		if search.checksum == search.expectedChecksum {
			return search.bodies, true
		}
	}
	return nil, false
}

// skipRewrite advances scanner over the records of s.lastBody, if they follow as a write to the segment with segmentNumber.
func (s *bodySearch) skipRewrite(scanner *frameScanner, segmentNumber uint64) (isSkipped bool) {
	rewrite := slices.Clone(s.lastBody)
	sealRecords(rewrite, segmentNumber)
	if data, err := scanner.peekBytes(int64(len(rewrite))); err != nil || len(rewrite) == 0 || !bytes.HasPrefix(data, rewrite) {
		return false
	}
	s.checksum = wire.UpdateChecksum(s.precedingChecksum, rewrite)
	scanner.offset += int64(len(rewrite))
	return true
}

// addRecords adds the valid records of a segment from the frame at frameOffset on, and reports whether file has any.
func (s *bodySearch) addRecords(file *segmentFile, frameOffset int64, segmentNumber uint64) (hasRecord bool) {
	var scanner frameScanner
	if scanner.selectFile(file); frameOffset == 0 && scanner.startsWithOtherSegment(segmentNumber) {
		return false
	}
	scanner.offset = frameOffset + frameHeaderBytes
	hasRewrite := s.skipsRewrites && frameOffset == 0 && s.checksum != s.expectedChecksum && s.skipRewrite(&scanner, segmentNumber)
	var recordEnd int64
	for skippedBytes := int64(0); skippedBytes < s.maxSkippedBytes && scanner.offset < file.size && s.checksum != s.expectedChecksum; {
		record := scanner.peekRecord()
		if !isRecordValid(record, segmentNumber) {
			nextOffset := scanner.offset + 1
			if scanner.offset >= max(frameOffset, recordEnd)+maxBytewiseSearchBytes {
				nextOffset = roundUp(nextOffset-frameHeaderBytes, defaultBlockBytes) + frameHeaderBytes
			}
			scanner.offset, skippedBytes = nextOffset, skippedBytes+nextOffset-scanner.offset
			continue
		}
		if scanner.offset != recordEnd {
			header := frameHeader{segmentNumber: segmentNumber}
			s.precedingChecksum = s.checksum
			s.bodies = append(s.bodies, damagedFrame{frame{frameHeader: header, offset: scanner.offset - frameHeaderBytes}, file})
		}
		last := &s.bodies[len(s.bodies)-1]
		last.body, s.checksum = append(last.body, record...), wire.UpdateChecksum(s.checksum, record)
		scanner.offset += int64(len(record))
		recordEnd, s.lastBody = scanner.offset, last.body
	}
	return hasRewrite || recordEnd > 0
}

// startsWithOtherSegment reports whether the header at offset zero, where s must be, is valid and lacks segmentNumber.
func (s *frameScanner) startsWithOtherSegment(segmentNumber uint64) bool {
	data, _ := s.peekBytes(frameHeaderBytes) // nil, which is invalid, after a read error
	header, isValid := decodeFrameHeader(data, s.file.number, 0)
	return isValid && header.segmentNumber != segmentNumber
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
