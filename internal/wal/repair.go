package wal

import (
	"errors"
	"slices"
)

// A valid frame holds the checksum of its predecessor, and so identifies that frame's copy. Recovery reads such a copy in place of
// the damaged frame, and Open writes it there. See journal/bugs/copy-is-ignored-before-a-valid-frame.md.

// frameGap lies between two valid frames, of which next does not continue previous. previous is zero before the oldest frame.
type frameGap struct {
	previous    frame // without its body
	next        frameHeader
	oldestFrame uint64
}

// patch is an encoded frame that replaces the bytes at offset of a segment file.
type patch struct {
	patchRecord
	data []byte
}

// readAt is ReadAt for the file with its patches.
func (f *segmentFile) readAt(buffer []byte, offset int64) (int, error) {
	count, err := f.handle.ReadAt(buffer, offset)
	for _, p := range f.patches {
		if start := max(p.offset, offset); start < min(p.offset+int64(len(p.data)), offset+int64(count)) {
			copy(buffer[start-offset:count], p.data[start-p.offset:])
		}
	}
	return count, err
}

// selectCopies returns the consecutive copies that fill the gap, or nil.
func (g *frameGap) selectCopies(copies []frame) (chain []frame) {
	for successor := g.next; ; {
		i := slices.IndexFunc(copies, func(c frame) bool {
			return c.number+1 == successor.number && c.bodyChecksum == successor.precedingChecksum && c.segmentNumber <= successor.segmentNumber
		})
		if i < 0 {
			return nil
		}
		successor, chain = copies[i].frameHeader, slices.Insert(chain, 0, copies[i])
		if successor.canReplace(&g.previous.frameHeader) || g.previous.number == 0 && successor.number == g.oldestFrame {
			return chain
		}
	}
}

// patchGaps adds a patch for each copy that fills one of r.gaps, and reports whether there is one. It also adds those that an
// earlier start may have left in the page cache alone.
func (r *recovery) patchGaps() (hasPatch bool) {
	for _, pending := range r.metadata.pendingPatches {
		if i := slices.IndexFunc(r.copies, func(c frame) bool { return c.getMarker() == pending.copied }); i >= 0 {
			copied := r.copies[i]
			copied.offset = pending.offset
			hasPatch = addPatch(r.findFileOf(&copied.frameHeader), &copied) || hasPatch
		}
	}
	for _, gap := range r.gaps {
		previous := gap.previous
		for _, copied := range gap.selectCopies(r.copies) {
			if copied.offset = 0; copied.segmentNumber == previous.segmentNumber {
				copied.offset = previous.offset + previous.countFrameBytes()
			}
			file := r.findFileOf(&copied.frameHeader)
			if file == nil && copied.offset == 0 {
				file = r.findUnusedFileFor(&copied.frameHeader)
			}
			if !addPatch(file, &copied) {
				break
			}
			previous, hasPatch = copied, true
		}
	}
	return hasPatch
}

// addPatch lays copied over the bytes at copied.offset of file, which may be nil, and reports whether those exist.
func addPatch(file *segmentFile, copied *frame) bool {
	record := patchRecord{copied.getMarker(), copied.offset}
	if file == nil || copied.offset+frameHeaderBytes+int64(len(copied.body)) > file.size {
		return false
	}
	data := make([]byte, copied.countFrameBytes())
	copied.encodeInto(data, file.number, copied.offset)
	copy(data[frameHeaderBytes:], copied.body)
	file.patches = append(slices.DeleteFunc(file.patches, func(p patch) bool { return p.patchRecord == record }), patch{record, data})
	return true
}

func listPatches(files []*segmentFile) (records []patchRecord) {
	for _, file := range files {
		for _, p := range file.patches {
			records = append(records, p.patchRecord)
		}
	}
	return records
}

// findFileOf returns the file to which the frame with header was written, or nil.
func (r *recovery) findFileOf(header *frameHeader) *segmentFile {
	for _, s := range r.segments {
		if s.number == header.segmentNumber && s.file != r.copyFile {
			return s.file
		}
	}
	return findDamagedFrame(r.files, header.logID, func(other frameHeader) bool { return other.segmentNumber == header.segmentNumber }).file
}

// findUnusedFileFor returns the smallest file in which the durable frame with header can start its segment again, or nil.
// No header of that segment is valid, so its original file is unknown. Such a file holds only retired segments.
func (r *recovery) findUnusedFileFor(header *frameHeader) (smallest *segmentFile) {
	oldestSegment := min(r.segments[r.findSegmentOf(header.oldestFrame)].number, header.segmentNumber)
	for _, file := range r.files {
		isSmallest := file.size >= header.countFrameBytes() && (smallest == nil || file.size < smallest.size)
		if isSmallest && holdsOnlySegmentsBefore(file, header.logID, oldestSegment) {
			smallest = file
		}
	}
	return smallest
}

// holdsOnlySegmentsBefore reports whether file is readable, and each of its valid headers has a lower segment number.
func holdsOnlySegmentsBefore(file *segmentFile, logID, segmentNumber uint64) bool {
	scanner := frameScanner{logID: logID}
	for scanner.selectFile(file); ; scanner.offset += frameHeaderBytes {
		if header, err := scanner.findHeader(); err != nil || header.segmentNumber >= segmentNumber {
			return errors.Is(err, errNoMoreFrames)
		}
	}
}

// writePatches follows the storing of pendingPatches, and must precede every change of the copy seed. A patch may be torn, or
// valid in the page cache alone, but its copy then still exists.
func (l *Log) writePatches() error {
	for _, file := range l.files {
		for _, p := range file.patches {
			if err := l.writeBlocks(file.handle, p.data, p.offset); err != nil {
				return err
			}
		}
		file.patches = nil
	}
	l.metadata.pendingPatches = nil
	return nil
}
