package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	frameHeaderBytes = 64
	logIDBytes       = 8
	scanWindowBytes  = 1 << 20
)

// frameHeader precedes the records of one Write. A frame is written only after its predecessors are durable, except for
// the last overlapCount of them.
type frameHeader struct {
	logID             uint64 // random; first in the encoding, so that recovery can search for it
	segmentNumber     uint64
	number            uint64
	oldestFrame       uint64 // where recovery starts if this frame is the last
	sequence          uint64
	acknowledgedLoss  uint32 // the metadata's loss count when the last batch with a host state was written
	bodyBytes         uint32
	paddingBytes      uint32
	precedingChecksum uint32 // bodyChecksum of the preceding frame
	bodyChecksum      uint32 // continues precedingChecksum
	overlapCount      uint8  // encoded in the high bits of paddingBytes
}

// overlapShift is the position of overlapCount in the encoding of paddingBytes, and so limits Options.BlockBytes.
const overlapShift = 28

// getDurableFrame returns the number of the last frame that was durable when the write of h began.
func (h *frameHeader) getDurableFrame() uint64 {
	return h.number - min(1+uint64(h.overlapCount), h.number)
}

func (h *frameHeader) countFrameBytes() int64 {
	return frameHeaderBytes + int64(h.bodyBytes) + int64(h.paddingBytes)
}

// computeHeaderChecksum depends on where the header is stored, so that a copy of a frame in a payload never verifies.
func computeHeaderChecksum(header []byte, fileNumber uint64, offset int64) uint32 {
	return wire.UpdateChecksum(uint32(fileNumber)*0x9e3779b1^uint32(offset), header[:frameHeaderBytes-4])
}

// encodeInto overwrites the first frameHeaderBytes of frame.
func (h *frameHeader) encodeInto(frame []byte, fileNumber uint64, offset int64) {
	header := frame[:0]
	for _, value := range [...]uint64{h.logID, h.segmentNumber, h.number, h.oldestFrame, h.sequence} {
		header = wire.AppendFixed64(header, value)
	}
	for _, value := range [...]uint32{
		h.acknowledgedLoss, h.bodyBytes, h.paddingBytes | uint32(h.overlapCount)<<overlapShift, h.precedingChecksum, h.bodyChecksum,
	} {
		header = binary.LittleEndian.AppendUint32(header, value)
	}
	binary.LittleEndian.PutUint32(frame[len(header):], computeHeaderChecksum(frame, fileNumber, offset))
}

func decodeFrameHeader(data []byte, fileNumber uint64, offset int64) (header frameHeader, valid bool) {
	d := wire.NewDecoder(data)
	header = frameHeader{
		logID: d.ReadFixed64(), segmentNumber: d.ReadFixed64(), number: d.ReadFixed64(), oldestFrame: d.ReadFixed64(),
		sequence: d.ReadFixed64(), acknowledgedLoss: d.ReadFixed32(), bodyBytes: d.ReadFixed32(),
		paddingBytes: d.ReadFixed32(), precedingChecksum: d.ReadFixed32(), bodyChecksum: d.ReadFixed32(),
	}
	header.overlapCount, header.paddingBytes = uint8(header.paddingBytes>>overlapShift), header.paddingBytes%(1<<overlapShift)
	checksum := d.ReadFixed32()
	return header, d.Err() == nil && header.number > 0 && checksum == computeHeaderChecksum(data, fileNumber, offset)
}

// frame is a frame whose checksums are valid. Its body aliases the scanner's buffer.
type frame struct {
	frameHeader
	offset int64
	body   []byte
}

// frameScanner finds the valid frames in one file after another, skipping over anything else.
type frameScanner struct {
	logID uint64
	// The highest numbers in any valid header so far, including headers of frames whose body is not valid.
	maxFrameNumber, maxSegmentNumber uint64
	// latestProof is the highest frame that such a header proves durable, with the segment of that header.
	latestProof progressMarker

	file         *segmentFile
	offset       int64
	window       []byte
	windowOffset int64
	readBytes    int64 // the next read's size, which doubles up to scanWindowBytes
}

func (s *frameScanner) selectFile(file *segmentFile) {
	s.file, s.offset, s.window, s.windowOffset, s.readBytes = file, 0, s.window[:0], 0, defaultBlockBytes
}

// peekBytes returns the buffered bytes from s.offset on: at least minBytes, unless the file ends sooner.
func (s *frameScanner) peekBytes(minBytes int64) ([]byte, error) {
	remainingBytes := max(s.file.size-s.offset, 0)
	if start := s.offset - s.windowOffset; start+min(minBytes, remainingBytes) <= int64(len(s.window)) {
		return s.window[start:], nil
	}
	size := int(min(max(minBytes, s.readBytes), remainingBytes))
	s.readBytes = min(s.readBytes*2, scanWindowBytes)
	s.window, s.windowOffset = slices.Grow(s.window[:0], size)[:size], s.offset
	if count, err := s.file.readAt(s.window, s.offset); count < size {
		return nil, fmt.Errorf("read %s at offset %d: %w", formatSegmentName(s.file.number), s.offset, err)
	}
	return s.window, nil
}

// findHeader advances to the next valid header of the log. At the end of the file it returns errNoMoreFrames.
func (s *frameScanner) findHeader() (frameHeader, error) {
	var pattern [logIDBytes]byte
	binary.LittleEndian.PutUint64(pattern[:], s.logID)
	for s.offset+frameHeaderBytes <= s.file.size {
		data, err := s.peekBytes(frameHeaderBytes)
		if err != nil {
			return frameHeader{}, err
		}
		switch skippedBytes := bytes.Index(data, pattern[:]); {
		case skippedBytes < 0:
			s.offset += int64(len(data) - logIDBytes + 1)
		case skippedBytes > 0:
			s.offset += int64(skippedBytes)
		default:
			if header, valid := decodeFrameHeader(data, s.file.number, s.offset); valid {
				s.maxFrameNumber = max(s.maxFrameNumber, header.number)
				s.latestProof = selectLaterMarker(s.latestProof, progressMarker{header.getDurableFrame(), header.segmentNumber})
				s.maxSegmentNumber = max(s.maxSegmentNumber, header.segmentNumber)
				return header, nil
			}
			s.offset++
		}
	}
	return frameHeader{}, errNoMoreFrames
}

var errNoMoreFrames = errors.New("no more frames")

// readFrame returns the next valid frame of the segment with segmentNumber, or of any segment if that is zero.
func (s *frameScanner) readFrame(segmentNumber uint64) (result frame, found bool, err error) {
	for {
		header, err := s.findHeader()
		if errors.Is(err, errNoMoreFrames) {
			return frame{}, false, nil
		} else if err != nil {
			return frame{}, false, err
		}
		end := frameHeaderBytes + int64(header.bodyBytes)
		if (segmentNumber == 0 || header.segmentNumber == segmentNumber) && s.offset+end <= s.file.size {
			data, err := s.peekBytes(end)
			if err != nil {
				return frame{}, false, err
			}
			result = frame{frameHeader: header, offset: s.offset, body: data[frameHeaderBytes:end]}
			if wire.UpdateChecksum(header.precedingChecksum, result.body) == header.bodyChecksum {
				s.offset += header.countFrameBytes()
				return result, true, nil
			}
		}
		s.offset += frameHeaderBytes
	}
}
