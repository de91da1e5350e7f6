package wal

import (
	"cmp"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Recovery does not combine a group's entries across damage, which may hide a truncation. But a sole voter never truncates its
// log, and no peer may have its entries. So a second replay omits only the unreadable records, and a sole voter takes its log
// from that. The loss is reported either way. See journal/bugs/restart-before-a-repair-has-ended.md.

// logEnd describes a group's log just before unreadable records.
type logEnd struct{ lastIndex, commitIndex uint64 }

// salvage is the state of the second replay.
type salvage struct {
	index index
	// endsAtGaps has an element for each gap that follows a part of the group's log.
	endsAtGaps map[wire.GroupID][]logEnd
	// isRewritten holds the groups that may have replaced entries from before a gap, as a group does that is created again.
	isRewritten map[wire.GroupID]bool
	// indexAtMultiRecordGap is each group's last index at the latest gap that may hold several records.
	indexAtMultiRecordGap map[wire.GroupID]uint64
}

// errWideGap ends the second replay: within several frames, a group may have been deleted, created again and appended to.
var errWideGap = errors.New("more than one consecutive frame is invalid")

// salvageSoleVoters follows the last call of resolveGroups for a damaged log.
func (r *recovery) salvageSoleVoters() error {
	s := &salvage{
		index:      index{groups: map[wire.GroupID]*groupIndex{}, recovering: true},
		endsAtGaps: map[wire.GroupID][]logEnd{}, isRewritten: map[wire.GroupID]bool{},
		indexAtMultiRecordGap: map[wire.GroupID]uint64{},
	}
	if err := r.replayAcrossGaps(s); errors.Is(err, errWideGap) || errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	r.index.segments = s.index.segments // applyDamagedLastFrame may have added one
	for _, group := range s.index.groupList {
		joined, current := group.resolveHistory(), r.groups[group.id].stored
		isValid := joined.intact && !s.isRewritten[group.id] && isSoleVoterAt(&joined.stored, s.endsAtGaps[group.id])
		if isValid && joined.stored.LastIndex > current.LastIndex {
			joined.stored.HardState = cmp.Or(joined.stored.HardState, current.HardState)
			r.groups[group.id] = joined
		}
	}
	return nil
}

func (r *recovery) replayAcrossGaps(s *salvage) (err error) {
	start := len(r.segments) - len(r.index.segments)
	previous, isFirst := frame{frameHeader: frameHeader{number: r.lastFrame.oldestFrame - 1}}, true
	for position := start; position < len(r.segments) && err == nil; position++ {
		s.index.segments = append(s.index.segments, r.segments[position])
		err = r.visitFrames(position, func(next frame) error {
			switch {
			case next.number <= previous.number:
				return nil
			case next.number == previous.number+2:
				if err := s.applyDamagedFrame(&next.frameHeader); err != nil {
					return err
				}
			case next.number != previous.number+1 || !isFirst && !previous.matchesPredecessorOf(&next.frameHeader):
				return errWideGap
			}
			previous.frameHeader, previous.body, isFirst = next.frameHeader, append(previous.body[:0], next.body...), false
			return s.applyValidRecords(s.index.getNewestOrdinal(), next.body, next.offset)
		})
	}
	if err != nil || isFirst {
		return err
	}
	return r.applyDamagedLastFrame(s, &previous)
}

// matchesPredecessorOf reports whether next follows f, or a write of the same records to a later segment, as every start
// makes one. It may change the record checksums in f.body.
func (f *frame) matchesPredecessorOf(next *frameHeader) bool {
	checksum := f.bodyChecksum
	for number := next.segmentNumber; checksum != next.precedingChecksum && number > f.segmentNumber; number-- {
		sealRecords(f.body, number)
		checksum = wire.UpdateChecksum(f.precedingChecksum, f.body)
	}
	return checksum == next.precedingChecksum
}

// applyDamagedFrame applies what is readable of the predecessor of next, which is in one of the two newest segments.
func (s *salvage) applyDamagedFrame(next *frameHeader) error {
	for position := max(len(s.index.segments)-2, 0); position < len(s.index.segments); position++ {
		source := s.index.segments[position]
		damaged, found := findDamagedFrame(source.file, next.logID, func(header frameHeader) bool {
			return header.number == next.number-1 && header.segmentNumber == source.number && header.bodyChecksum == next.precedingChecksum
		})
		if found {
			return s.applyValidRecords(uint16(position), damaged.body, damaged.offset)
		}
	}
	s.recordGap(true)
	return nil
}

// applyDamagedLastFrame applies what is readable of the successor of lastValid, if the seal or the progress marker names
// that write. Any other may be torn or superseded.
func (r *recovery) applyDamagedLastFrame(s *salvage, lastValid *frame) error {
	durable, err := r.readSealedFrame()
	if marker := r.listing.getOldestMarker(); marker.frameNumber >= durable.frameNumber {
		durable = marker
	}
	if err != nil || durable.frameNumber != lastValid.number+1 {
		return err
	}
	for _, file := range r.files {
		damaged, found := findDamagedFrame(file, lastValid.logID, func(header frameHeader) bool {
			return header.number == durable.frameNumber && header.segmentNumber == durable.segmentNumber
		})
		if found && lastValid.matchesPredecessorOf(&damaged.frameHeader) && len(s.index.segments) < maxSegmentCount {
			if s.index.getSegment(s.index.getNewestOrdinal()).file != file {
				s.index.segments = append(s.index.segments, &segment{file: file, number: damaged.segmentNumber, firstFrame: damaged.number})
			}
			return s.applyValidRecords(s.index.getNewestOrdinal(), damaged.body, damaged.offset)
		}
	}
	return nil
}

// findDamagedFrame returns the first frame in file whose header is valid and satisfies isMatch. It does not verify the body.
func findDamagedFrame(file *segmentFile, logID uint64, isMatch func(frameHeader) bool) (damaged frame, found bool) {
	scanner := frameScanner{logID: logID}
	for scanner.selectFile(file); ; scanner.offset += frameHeaderBytes {
		header, err := scanner.findHeader()
		if err != nil { // the file ends, or its remainder is unreadable
			return frame{}, false
		}
		if isMatch(header) {
			end := frameHeaderBytes + int(header.bodyBytes)
			data, err := scanner.peekBytes(int64(end))
			if err != nil || len(data) < end {
				return frame{}, false
			}
			return frame{frameHeader: header, offset: scanner.offset, body: data[frameHeaderBytes:end]}, true
		}
	}
}

func (s *salvage) applyValidRecords(ordinal uint16, body []byte, frameOffset int64) error {
	var decoder wire.Decoder
	for offset, followsGap := frameOffset+frameHeaderBytes, false; len(body) > 0; {
		record := cutRecord(body)
		if record == nil {
			s.recordGap(true)
			break
		}
		isValid := isRecordValid(record, s.index.getSegment(ordinal).number)
		if !isValid {
			s.recordGap(followsGap)
		} else if s.detectRewrite(record); !s.index.applyRecord(record, &decoder, newLocation(ordinal, offset, len(record))) {
			if errors.Is(decoder.Err(), wire.ErrUnknownField) {
				return decoder.Err()
			}
			return ErrCorrupt
		}
		body, offset, followsGap = body[len(record):], offset+int64(len(record)), !isValid
	}
	return nil
}

// recordGap notes the end of each group's log. A deletion and a later creation are in different frames, each beside a hard
// state with a new replica id, so only two gaps of several records can hide both.
func (s *salvage) recordGap(mayHoldSeveralRecords bool) {
	for _, group := range s.index.groupList {
		snapshotIndex := group.history.snapshot.Position.Index
		lastIndex := max(group.lastIndex, group.history.lastRelocatedIndex, snapshotIndex)
		if lastIndex == 0 {
			continue
		}
		s.endsAtGaps[group.id] = append(s.endsAtGaps[group.id], logEnd{lastIndex, max(group.commitIndex, snapshotIndex)})
		if mayHoldSeveralRecords {
			if s.indexAtMultiRecordGap[group.id] == lastIndex {
				s.isRewritten[group.id] = true
			}
			s.indexAtMultiRecordGap[group.id] = lastIndex
		}
	}
}

func (s *salvage) detectRewrite(record []byte) {
	var decoder wire.Decoder
	if kind, id := parseRecord(record, &decoder); kind == recordEntries {
		var header entriesHeader
		header.readFrom(&decoder)
		if ends := s.endsAtGaps[id]; len(ends) > 0 && header.first > 0 && header.first <= ends[len(ends)-1].lastIndex {
			s.isRewritten[id] = true
		}
	}
}

// isSoleVoterAt reports whether a committed membership made this replica the only voter of group at each of ends. Entry 1
// counts as committed, because every replica of a group begins with the same one.
func isSoleVoterAt(group *wire.StoredGroup, ends []logEnd) bool {
	for _, end := range ends {
		membership := group.Snapshot.Membership
		for _, next := range group.Memberships {
			if next.Position.Index <= end.lastIndex {
				membership = next
			}
		}
		if membership == nil || membership.Position.Index > max(end.commitIndex, 1) || len(membership.Outgoing) > 0 ||
			len(membership.Voters) != 1 || membership.Voters[0].Replica != group.HardState.Replica {
			return false
		}
	}
	return true
}
