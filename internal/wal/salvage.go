package wal

import (
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Recovery does not combine a group's entries across damage, which may hide a truncation. But a sole voter never truncates its
// log, and no peer may have its entries. So a second replay omits only the unreadable records, and a sole voter takes its log
// from that. The loss is reported either way. See journal/bug-restart-before-a-repair-has-ended.md.

// logEnd describes a group's log just before unreadable records.
type logEnd struct{ lastIndex, commitIndex uint64 }

// salvage is the state of the second replay.
type salvage struct {
	index index
	// endsAtGaps has an element for each gap that follows a part of the group's log.
	endsAtGaps map[wire.GroupID][]logEnd
	// isRewritten holds the groups that have replaced entries from before a gap, as a group does that is created again.
	isRewritten map[wire.GroupID]bool
}

// errWideGap ends the second replay: within several frames, a group may have been deleted, created again and appended to.
var errWideGap = errors.New("more than one consecutive frame is invalid")

// salvageSoleVoters follows the last call of resolveGroups for a damaged log.
func (r *recovery) salvageSoleVoters() error {
	s := &salvage{
		index:      index{groups: map[wire.GroupID]*groupIndex{}, recovering: true},
		endsAtGaps: map[wire.GroupID][]logEnd{}, isRewritten: map[wire.GroupID]bool{},
	}
	if err := r.replayAcrossGaps(s); errors.Is(err, errWideGap) || errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	for _, group := range s.index.groupList {
		joined, current := group.resolveHistory(), r.groups[group.id].stored
		isValid := joined.intact && !s.isRewritten[group.id] && isSoleVoterAt(&joined.stored, s.endsAtGaps[group.id])
		if isValid && joined.stored.LastIndex > current.LastIndex {
			joined.stored.HardState = current.HardState
			r.groups[group.id] = joined
		}
	}
	return nil
}

func (r *recovery) replayAcrossGaps(s *salvage) (err error) {
	start := len(r.segments) - len(r.index.segments)
	previous, isFirst := frameHeader{number: r.lastFrame.oldestFrame - 1}, true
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
			case next.number != previous.number+1 || !isFirst && next.precedingChecksum != previous.bodyChecksum:
				return errWideGap
			}
			previous, isFirst = next.frameHeader, false
			return s.applyValidRecords(s.index.getNewestOrdinal(), next.body, next.offset)
		})
	}
	return err
}

// applyDamagedFrame applies what is readable of the predecessor of next, which is in one of the two newest segments.
func (s *salvage) applyDamagedFrame(next *frameHeader) error {
	for position := max(len(s.index.segments)-2, 0); position < len(s.index.segments); position++ {
		source, scanner := s.index.segments[position], frameScanner{logID: next.logID}
		for scanner.selectFile(source.file); ; scanner.offset += frameHeaderBytes {
			header, err := scanner.findHeader()
			if err != nil { // the file ends, or its remainder is unreadable
				break
			}
			if header.number == next.number-1 && header.segmentNumber == source.number && header.bodyChecksum == next.precedingChecksum {
				end := frameHeaderBytes + int(header.bodyBytes)
				if data, err := scanner.peekBytes(int64(end)); err == nil && len(data) >= end {
					return s.applyValidRecords(uint16(position), data[frameHeaderBytes:end], scanner.offset)
				}
				break
			}
		}
	}
	s.recordGap()
	return nil
}

func (s *salvage) applyValidRecords(ordinal uint16, body []byte, frameOffset int64) error {
	var decoder wire.Decoder
	for offset := frameOffset + frameHeaderBytes; len(body) > 0; {
		record := cutRecord(body)
		if record == nil {
			s.recordGap()
			break
		}
		if !isRecordValid(record, s.index.getSegment(ordinal).number) {
			s.recordGap()
		} else if s.detectRewrite(record); !s.index.applyRecord(record, &decoder, newLocation(ordinal, offset, len(record))) {
			return ErrCorrupt
		}
		body, offset = body[len(record):], offset+int64(len(record))
	}
	return nil
}

func (s *salvage) recordGap() {
	for _, group := range s.index.groupList {
		snapshotIndex := group.history.snapshot.Position.Index
		if lastIndex := max(group.lastIndex, group.history.lastRelocatedIndex, snapshotIndex); lastIndex > 0 {
			s.endsAtGaps[group.id] = append(s.endsAtGaps[group.id], logEnd{lastIndex, max(group.commitIndex, snapshotIndex)})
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

// isSoleVoterAt reports whether a committed membership made this replica the only voter of group at each of ends.
func isSoleVoterAt(group *wire.StoredGroup, ends []logEnd) bool {
	for _, end := range ends {
		membership, membershipIndex := group.Snapshot.Membership, group.Snapshot.Position.Index
		for _, next := range group.Memberships {
			if next.Position.Index <= end.lastIndex {
				membership, membershipIndex = next, next.Position.Index
			}
		}
		if membership == nil || membershipIndex > end.commitIndex || len(membership.Outgoing) > 0 ||
			len(membership.Voters) != 1 || membership.Voters[0].Replica != group.HardState.Replica {
			return false
		}
	}
	return true
}
