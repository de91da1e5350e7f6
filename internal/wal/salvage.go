package wal

import (
	"cmp"
	"errors"
	"reflect"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Recovery does not combine a group's entries across damage, which may hide a truncation. But a sole voter never truncates its
// log, and no peer may have its entries. So a second replay omits only the unreadable records, and a sole voter takes its log
// from that. The loss is reported either way. See journal/bugs/restart-before-a-repair-has-ended.md.

// logEnd describes a group's log just before unreadable records.
type logEnd struct {
	lastIndex, commitIndex uint64
	// lastTerm is the term of entry lastIndex, and nextTerm that of its first successor after the gap. Each is zero if unknown.
	lastTerm, nextTerm uint64
	// precedesHardState says that a hard state of the group follows this gap, before the next one.
	precedesHardState bool
}

// salvage is the state of the second replay.
type salvage struct {
	index index
	// endsAtGaps has an element for each gap that follows a part of the group's log.
	endsAtGaps map[wire.GroupID][]logEnd
	// isRewritten holds the groups that may have replaced entries from before a gap, as a group does that is created again.
	isRewritten map[wire.GroupID]bool
	// indexAtMultiRecordGap is each group's last index at the latest gap that may hold several records.
	indexAtMultiRecordGap map[wire.GroupID]uint64
	// readsOldestFrame includes the oldest needed frame although its header is damaged. hasOmittedOldestFrame says that this was possible.
	readsOldestFrame, hasOmittedOldestFrame bool
}

// errWideGap ends the second replay: within several unreadable frames, a group may have been deleted, created again and appended to.
var errWideGap = errors.New("more than one consecutive frame is unreadable")

func newSalvage(readsOldestFrame bool) *salvage {
	return &salvage{
		index:      index{groups: map[wire.GroupID]*groupIndex{}, recovering: true},
		endsAtGaps: map[wire.GroupID][]logEnd{}, isRewritten: map[wire.GroupID]bool{},
		indexAtMultiRecordGap: map[wire.GroupID]uint64{}, readsOldestFrame: readsOldestFrame,
	}
}

// salvageSoleVoters follows the last call of resolveGroups for a damaged log. An oldest frame without a header ends in a gap, which
// can invalidate a log that does not need that frame. So it gets a replay of its own.
func (r *recovery) salvageSoleVoters() error {
	start, s := len(r.segments)-len(r.index.segments), newSalvage(false)
	if err := r.takeLongerLogs(s, start); err != nil || !s.hasOmittedOldestFrame {
		return err
	}
	return r.takeLongerLogs(newSalvage(true), start)
}

// takeLongerLogs replays r.segments from start into s, and replaces the log of each group for which that gives a longer, valid one.
func (r *recovery) takeLongerLogs(s *salvage, start int) error {
	if err := r.replayAcrossGaps(s, start); errors.Is(err, errWideGap) || errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	r.index.segments = s.index.segments // applyDamagedFrame may have added some
	// Usually only one frame has the host state. Without it, the host would count as new.
	if reflect.ValueOf(r.index.hostState).IsZero() {
		r.index.hostState = s.index.hostState
	}
	for _, group := range s.index.groupList {
		joined, current := group.resolveHistory(), r.groups[group.id].stored
		isValid := joined.intact && !s.isRewritten[group.id] && isUntruncatedAt(&joined.stored, s.endsAtGaps[group.id])
		if isValid && joined.stored.LastIndex > current.LastIndex {
			joined.stored.HardState = cmp.Or(joined.stored.HardState, current.HardState)
			r.groups[group.id] = joined
		}
	}
	return nil
}

func (r *recovery) replayAcrossGaps(s *salvage, start int) (err error) {
	previous, isFirst := frame{frameHeader: frameHeader{number: r.lastFrame.oldestFrame - 1}}, true
	s.index.segments = slices.Clone(r.index.segments)
	invalidFiles := slices.DeleteFunc(slices.Clone(r.files), func(file *segmentFile) bool { return file.filledBytes > 0 })
	for position := start; position < len(r.segments) && err == nil; position++ {
		// The search for later frames cannot start at a copy, which lacks its original's offset. So it includes the originals.
		if r.segments[position].file == r.copyFile && !isFirst && r.getDurableWrite().frameNumber > r.lastFrame.number {
			if isComplete, err := r.applyHeaderlessLastFrames(s, &previous); isComplete || err != nil {
				return err
			}
		}
		err = r.visitFrames(position, func(next frame) error {
			switch {
			case next.number <= previous.number:
				return nil
			case next.number > previous.number+1:
				files := slices.Concat([]*segmentFile{r.segments[position].file, r.segments[max(position-1, 0)].file}, invalidFiles)
				if err := s.applyDamagedFrames(files, &previous, damagedFrame{next, r.segments[position].file}, isFirst); err != nil {
					return err
				}
			case !isFirst && !previous.matchesPredecessorOf(&next.frameHeader):
				return errWideGap
			}
			previous.frameHeader, previous.body, isFirst = next.frameHeader, append(previous.body[:0], next.body...), false
			return s.applyValidRecords(uint16(position-start), next.body, next.offset)
		})
	}
	if err != nil || isFirst {
		return err
	}
	return r.applyDamagedLastFrames(s, &previous)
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

// applyDamagedFrames applies what is readable of the frames between previous and next. Each header identifies its predecessor,
// so only the first of them may lack a valid one, unless all records of those without one are intact.
func (s *salvage) applyDamagedFrames(files []*segmentFile, previous *frame, next damagedFrame, isFirst bool) error {
	var chain []damagedFrame
	for next.number > previous.number+1 {
		damaged := findDamagedFrame(files, next.logID, func(header frameHeader) bool {
			return header.number == next.number-1 && header.segmentNumber <= next.segmentNumber && header.bodyChecksum == next.precedingChecksum
		})
		if damaged.file == nil {
			break
		}
		chain, next = append(chain, damaged), damaged
	}
	hiddenCount := next.number - previous.number - 1
	var bodies []damagedFrame
	var hasAllRecords bool
	if hiddenCount > 0 && !isFirst {
		bodies, hasAllRecords = findHeaderlessBodies(files, &previous.frameHeader, &next.frameHeader)
	} else if hiddenCount == 1 && s.readsOldestFrame {
		bodies = next.readPredecessor()
	} else if hiddenCount == 1 {
		s.hasOmittedOldestFrame = true
	}
	switch {
	case hasAllRecords:
	case hiddenCount == 1:
		s.recordGap(true)
	case hiddenCount > 1 || !isFirst && !previous.matchesPredecessorOf(&next.frameHeader):
		return errWideGap
	}
	slices.Reverse(chain)
	for _, damaged := range slices.Concat(bodies, chain) {
		if err := s.applyDamagedFrame(&damaged); err != nil {
			return err
		}
	}
	return nil
}

// applyDamagedFrame adds the segment of damaged to the index, if that has no valid frame.
func (s *salvage) applyDamagedFrame(damaged *damagedFrame) error {
	position := slices.IndexFunc(s.index.segments, func(source *segment) bool {
		return source.file == damaged.file && source.number == damaged.segmentNumber
	})
	if position < 0 {
		if position = len(s.index.segments); position >= maxSegmentCount {
			return errWideGap
		}
		s.index.segments = append(s.index.segments, &segment{file: damaged.file, number: damaged.segmentNumber, firstFrame: damaged.number})
	}
	return s.applyValidRecords(uint16(position), damaged.body, damaged.offset)
}

// applyDamagedLastFrames applies what is readable of the frames after lastValid, up to the write that the seal or the progress
// marker names. Any other may be torn or superseded.
func (r *recovery) applyDamagedLastFrames(s *salvage, lastValid *frame) error {
	durable := r.getDurableWrite()
	if durable.frameNumber <= lastValid.number {
		return nil
	}
	last := findDamagedFrame(r.files, lastValid.logID, func(header frameHeader) bool { return header.getMarker() == durable })
	if last.file == nil {
		_, err := r.applyHeaderlessLastFrames(s, lastValid)
		return err
	}
	if err := s.applyDamagedFrames(r.files, lastValid, last, false); errors.Is(err, errWideGap) {
		return nil // the entries up to lastValid stand
	} else if err != nil {
		return err
	}
	return s.applyDamagedFrame(&last)
}

// getDurableWrite returns the progress marker, or the seal if that names a later frame.
func (r *recovery) getDurableWrite() progressMarker {
	if marker := r.listing.getOldestMarker(); marker.frameNumber >= r.storedSeal.frameNumber {
		return marker
	}
	return r.storedSeal
}

// applyHeaderlessLastFrames applies the frames after lastValid up to getDurableWrite, if the seal shows that all their records are intact.
func (r *recovery) applyHeaderlessLastFrames(s *salvage, lastValid *frame) (isComplete bool, err error) {
	durable := r.getDurableWrite()
	if durable != r.storedSeal {
		return false, nil
	}
	successor := frameHeader{number: durable.frameNumber + 1, segmentNumber: durable.segmentNumber, precedingChecksum: r.sealedBodyChecksum}
	bodies, isComplete := findHeaderlessBodies(r.files, &lastValid.frameHeader, &successor)
	for i := 0; i < len(bodies) && err == nil; i++ {
		err = s.applyDamagedFrame(&bodies[i])
	}
	return isComplete, err
}

// damagedFrame has a valid header, and a body that is not verified.
type damagedFrame struct {
	frame
	file *segmentFile
}

// readPredecessor returns the bytes between the first header of f's segment and f, as the body of the only frame before f, or nil.
// The padding is no record, so it counts as a gap: no checksum shows that the records are complete.
func (f *damagedFrame) readPredecessor() []damagedFrame {
	if f.offset <= frameHeaderBytes {
		return nil
	}
	body := make([]byte, f.offset-frameHeaderBytes)
	if count, _ := f.file.readAt(body, frameHeaderBytes); count < len(body) {
		return nil
	}
	return []damagedFrame{{frame{frameHeader: frameHeader{segmentNumber: f.segmentNumber}, body: body}, f.file}}
}

// findDamagedFrame returns the first frame in files whose header is valid and satisfies isMatch, or the zero value.
func findDamagedFrame(files []*segmentFile, logID uint64, isMatch func(frameHeader) bool) damagedFrame {
	scanner := frameScanner{logID: logID}
	for _, file := range files {
		for scanner.selectFile(file); ; scanner.offset += frameHeaderBytes {
			header, err := scanner.findHeader()
			if err != nil { // the file ends, or its remainder is unreadable
				break
			}
			if !isMatch(header) {
				continue
			}
			end := frameHeaderBytes + int(header.bodyBytes)
			if data, err := scanner.peekBytes(int64(end)); err == nil && len(data) >= end {
				return damagedFrame{frame{frameHeader: header, offset: scanner.offset, body: slices.Clone(data[frameHeaderBytes:end])}, file}
			}
		}
	}
	return damagedFrame{}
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
		} else if s.compareWithEnds(record); !s.index.applyRecord(record, &decoder, newLocation(ordinal, offset, len(record))) {
			if errors.Is(decoder.Err(), wire.ErrUnknownField) {
				return decoder.Err()
			}
			return ErrCorrupt
		}
		body, offset, followsGap = body[len(record):], offset+int64(len(record)), !isValid
	}
	return nil
}

// recordGap notes the end of each group's log. A deletion is followed by a hard state, which may keep the replica id. So two
// gaps may hide a deletion and a creation if a hard state lies between them, or if each has several records.
func (s *salvage) recordGap(mayHoldSeveralRecords bool) {
	for _, group := range s.index.groupList {
		snapshotIndex := group.history.snapshot.Position.Index
		lastIndex := max(group.lastIndex, group.history.lastRelocatedIndex, snapshotIndex)
		if lastIndex == 0 {
			continue
		}
		end := logEnd{lastIndex: lastIndex, commitIndex: max(group.commitIndex, snapshotIndex)}
		if starts := group.history.termStarts; len(starts) > 0 {
			end.lastTerm = starts[len(starts)-1].Term
		}
		ends := s.endsAtGaps[group.id]
		if count := len(ends); count > 0 && ends[count-1].lastIndex == lastIndex && ends[count-1].precedesHardState {
			s.isRewritten[group.id] = true
		}
		s.endsAtGaps[group.id] = append(ends, end)
		if mayHoldSeveralRecords {
			if s.indexAtMultiRecordGap[group.id] == lastIndex {
				s.isRewritten[group.id] = true
			}
			s.indexAtMultiRecordGap[group.id] = lastIndex
		}
	}
}

// compareWithEnds notes how record continues its group's log from before the gaps.
func (s *salvage) compareWithEnds(record []byte) {
	var decoder wire.Decoder
	kind, id := parseRecord(record, &decoder)
	ends := s.endsAtGaps[id]
	if len(ends) > 0 && kind == recordHardState {
		ends[len(ends)-1].precedesHardState = true
	}
	if len(ends) == 0 || kind != recordEntries && kind != recordRelocatedEntries {
		return
	}
	decoder.ReadUvarint() // the commit index
	entries := wire.DecodeEntries(&decoder, nil)
	if len(entries) == 0 {
		return
	}
	first := entries[0].Index
	if kind == recordEntries && first <= ends[len(ends)-1].lastIndex {
		s.isRewritten[id] = true
	}
	for i := range ends {
		if end := &ends[i]; end.nextTerm == 0 && first <= end.lastIndex+1 && end.lastIndex+1-first < uint64(len(entries)) {
			end.nextTerm = entries[end.lastIndex+1-first].Term
		}
	}
}

// isUntruncatedAt reports whether the replica cannot have replaced entries of group at any of ends. That holds while a committed
// membership makes it the only voter. If it has become that later, it holds for a committed end, and for one that the next entry
// continues in the same term. Entry 1 counts as committed, because every replica of a group begins with the same one.
func isUntruncatedAt(group *wire.StoredGroup, ends []logEnd) bool {
	isSelf := func(voter wire.Member) bool { return voter.Replica == group.HardState.Replica }
	isSoleVoter := func(m *wire.Membership) bool {
		return len(m.Outgoing) == 0 && len(m.Voters) == 1 && isSelf(m.Voters[0])
	}
	for _, end := range ends {
		membership, commitIndex := findMembershipAt(group, end.lastIndex), max(end.commitIndex, 1)
		// A recovery changes the replica id, and so do most deletions.
		if membership == nil || membership.Position.Index > commitIndex || !slices.ContainsFunc(membership.Voters, isSelf) {
			return false
		}
		if isSoleVoter(membership) {
			continue
		}
		isContinued := group.Base.Index < end.lastIndex && end.lastIndex < group.LastIndex && end.nextTerm > 0 && end.nextTerm == end.lastTerm
		latest := findMembershipAt(group, group.LastIndex)
		if !isSoleVoter(latest) || latest.Lineage != membership.Lineage || end.lastIndex > commitIndex && !isContinued {
			return false
		}
	}
	return true
}

// findMembershipAt returns the last membership of group up to index, or that of its snapshot, which may be nil.
func findMembershipAt(group *wire.StoredGroup, index uint64) *wire.Membership {
	membership := group.Snapshot.Membership
	for _, next := range group.Memberships {
		if next.Position.Index <= index {
			membership = next
		}
	}
	return membership
}
