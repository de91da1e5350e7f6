package wal

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// After a loss, a scan finds every record with a valid checksum, whatever the state of its frame. It recovers no data: it
// only tells how far each group's log reached, so that a recovery can refuse a shorter one.

// maxSearchedRecordBytes bounds the cost of a checksum at an offset that follows neither a header nor a valid record.
const maxSearchedRecordBytes = 512 << 10

// scannedFile is a segment file, and the number of the segment with which its records' checksums are seeded.
type scannedFile struct{ number, segmentNumber uint64 }

// groupScan holds what the records so far say about each group that they have not deleted.
type groupScan map[wire.GroupID]QuarantinedGroup

// loadQuarantine reads the manifest, and adds the groups of the files that Open will quarantine.
func (r *recovery) loadQuarantine() (err error) {
	if r.listing.hasManifest {
		if r.quarantine, err = r.directory.readManifest(); err != nil {
			return err
		}
	}
	if r.detectedLoss == wire.LossNone {
		return nil
	}
	listing := r.listing
	unlisted := slices.DeleteFunc(listing.takeUnlistedFiles(r.files), r.quarantine.isRebuildFile)
	if err = r.scanFiles(unlisted); err != nil || r.detectedLoss != wire.LossDamaged {
		return err
	}
	return r.scanFiles(listing.fileNumbers)
}

func (r *recovery) scanFiles(fileNumbers []uint64) error {
	// A retired segment may hold a group whose deletion has been overwritten.
	var oldestSegment uint64
	if len(r.index.segments) > 0 && r.index.segments[0].firstFrame <= r.lastFrame.oldestFrame {
		oldestSegment = r.index.segments[0].number
	}
	var files []scannedFile
	for _, number := range fileNumbers {
		content, err := r.readReadablePart(number)
		if err != nil {
			return err
		}
		if segmentNumber := r.findSegmentNumber(number, content); segmentNumber >= oldestSegment {
			files = append(files, scannedFile{number, segmentNumber})
		}
	}
	slices.SortStableFunc(files, func(a, b scannedFile) int { return cmp.Compare(a.segmentNumber, b.segmentNumber) })
	scan := groupScan{}
	for _, file := range files {
		content, err := r.readReadablePart(file.number)
		if err != nil {
			return err
		}
		scan.addValidRecords(content, file.segmentNumber)
	}
	maps.DeleteFunc(scan, func(_ wire.GroupID, group QuarantinedGroup) bool { return group.Highest.Index == 0 })
	r.quarantine.addGroups(slices.Collect(maps.Values(scan)))
	return nil
}

func (r *recovery) readReadablePart(fileNumber uint64) ([]byte, error) {
	content, err := vfs.ReadFile(r.directory.fs, r.directory.joinPath(formatSegmentName(fileNumber)))
	if vfs.IsDataLoss(err) {
		err = nil
	}
	return content, err
}

// findSegmentNumber prefers the first header, even an invalid one, if the record behind it confirms the number. The file may
// have no valid frame, or only those of its previous segment.
func (r *recovery) findSegmentNumber(fileNumber uint64, content []byte) uint64 {
	if len(content) < frameHeaderBytes {
		return 0
	}
	header, isValid := decodeFrameHeader(content, fileNumber, 0)
	position := slices.IndexFunc(r.segments, func(s *segment) bool { return s.file != r.copyFile && s.file.number == fileNumber })
	if isValid || position < 0 || isRecordValid(cutRecord(content[frameHeaderBytes:]), header.segmentNumber) {
		return header.segmentNumber
	}
	return r.segments[position].number
}

func (s groupScan) addValidRecords(content []byte, segmentNumber uint64) {
	for offset, recordEnd := frameHeaderBytes, 0; offset+recordHeaderBytes < len(content); offset++ {
		if !recordKind(content[offset+recordHeaderBytes]).isKnown() {
			continue
		}
		record := cutRecord(content[offset:])
		isExpected := offset == recordEnd || startsWithHeaderOf(content[offset-frameHeaderBytes:], segmentNumber)
		if (isExpected || len(record) <= maxSearchedRecordBytes) && isRecordValid(record, segmentNumber) {
			s.addRecord(record)
			recordEnd = offset + len(record)
			offset = recordEnd - 1
		}
	}
}

func startsWithHeaderOf(data []byte, segmentNumber uint64) bool {
	decoder := wire.NewDecoder(data[logIDBytes:])
	return decoder.ReadFixed64() == segmentNumber
}

func (s groupScan) addRecord(record []byte) {
	var decoder wire.Decoder
	kind, id := parseRecord(record, &decoder)
	group := s[id]
	switch kind {
	case recordEntries, recordRelocatedEntries:
		commitIndex := decoder.ReadUvarint()
		group.addEntries(wire.DecodeEntries(&decoder, nil), kind == recordEntries)
		group.raisePosition(wire.Position{Index: commitIndex})
	case recordSnapshot:
		snapshot := wire.DecodeSnapshot(&decoder)
		group.Lineage = snapshot.Membership.Lineage
		group.raisePosition(snapshot.Position)
	case recordCompact:
		group.raisePosition(wire.DecodePosition(&decoder))
	case recordGroupState:
		wire.DecodeHardState(&decoder)
		group.raisePosition(wire.DecodePosition(&decoder))
		group.raisePosition(wire.Position{Index: decoder.ReadUvarint()})
	case recordDiscardLog:
		group.Highest = wire.DecodePosition(&decoder)
	case recordDeleteGroup:
		group = QuarantinedGroup{}
	default:
		return
	}
	if group.ID = id; decoder.Err() == nil {
		s[id] = group
	}
}

func (g *QuarantinedGroup) addEntries(entries []wire.Entry, truncatesLog bool) {
	for i := range entries {
		if truncatesLog {
			g.Highest = wire.Position{}
		}
		g.raisePosition(entries[i].Position())
		if entries[i].Kind == wire.EntryMembership {
			decoder := wire.NewDecoder(entries[i].Data)
			g.Lineage = wire.DecodeMembership(&decoder).Lineage
		}
	}
}

// raisePosition accepts a position without a term, for which the term of an earlier entry is a lower bound.
func (g *QuarantinedGroup) raisePosition(position wire.Position) {
	g.Highest = wire.Position{Index: max(g.Highest.Index, position.Index), Term: max(g.Highest.Term, position.Term)}
}
