package wal

import "slices"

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
	offset int64
	data   []byte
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

// patchGaps adds a patch for each copy that fills one of r.gaps, and reports whether there is one.
func (r *recovery) patchGaps() (hasPatch bool) {
	for _, gap := range r.gaps {
		previous := gap.previous
		for _, copied := range gap.selectCopies(r.copies) {
			if copied.offset = 0; copied.segmentNumber == previous.segmentNumber {
				copied.offset = previous.offset + previous.countFrameBytes()
			}
			file := r.findFileOf(&copied.frameHeader)
			if file == nil || copied.offset+frameHeaderBytes+int64(len(copied.body)) > file.size {
				break
			}
			data := make([]byte, copied.countFrameBytes())
			copied.encodeInto(data, file.number, copied.offset)
			copy(data[frameHeaderBytes:], copied.body)
			file.patches, previous, hasPatch = append(file.patches, patch{copied.offset, data}), copied, true
		}
	}
	return hasPatch
}

// findFileOf returns the file to which the frame with header was written, or nil.
func (r *recovery) findFileOf(header *frameHeader) *segmentFile {
	for _, s := range r.segments {
		if s.number == header.segmentNumber && s.file != r.copyFile {
			return s.file
		}
	}
	return findDamagedFrame(r.files, header.logID, func(other frameHeader) bool { return other == *header }).file
}

// writePatches must precede every change of the copy seed. A power loss may tear a patch, but its copy then still exists.
func (l *Log) writePatches(files []*segmentFile) error {
	for _, file := range files {
		for _, p := range file.patches {
			if err := l.writeBlocks(file.handle, p.data, p.offset); err != nil {
				return err
			}
		}
		file.patches = nil
	}
	return nil
}
