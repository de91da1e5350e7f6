package wal

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	// Relocation starts when the needed segments exceed spaceFactor times the live bytes. One pass over the log then
	// copies at most 1/spaceFactor of it, so relocation adds at most 1/(spaceFactor-1) to the bytes written.
	spaceFactor = 3
	// minPieceBytes is how much one Write relocates. With larger batches, it relocates as much as it stores.
	minPieceBytes = 64 << 10
	// scanChunkExtents bounds the time for which the search for live records holds the mutex.
	scanChunkExtents = 8192
)

// liveRecord is a record in the oldest segment that the index refers to.
type liveRecord struct {
	group      *groupIndex
	entryRange // first and last are zero for a snapshot; location is zero too for the group's state
	// commitIndex goes into relocated entries, because replay may meet them before any other record of the group.
	commitIndex uint64
}

// relocatedRecord is a liveRecord with its new encoding, which is empty for the group's state.
type relocatedRecord struct {
	liveRecord
	encoding []byte
}

// relocation is the progress of emptying the oldest segment. Maintain finds the live records and reads one piece of
// them at a time. Write stores the piece in front of its batch.
type relocation struct {
	source *segment
	plan   []liveRecord // not yet read, ascending by offset; only Maintain changes it
	piece  []relocatedRecord
	// A segment is searched again only from this frame on: its remaining records are being written, or are damaged.
	retryFrame uint64
}

func (l *Log) needsRelocationStep() bool {
	segments, state := l.index.segments, &l.relocation
	switch {
	case len(state.piece) > 0 || len(segments) < 2 || segments[0].liveBytes == 0:
		return false
	case state.source == segments[0] && len(state.plan) > 0:
		return true
	case state.source == segments[0] && l.lastFrame.number < state.retryFrame:
		return false
	case l.isInPass(segments[0]):
		return true
	}
	closedBytes := l.countUsedBytes() - segments[len(segments)-1].file.size
	return closedBytes > spaceFactor*l.index.liveBytes+l.computeTargetFileBytes()
}

func (l *Log) runRelocationStep() error { return l.relocatePiece(minPieceBytes) }

// relocatePiece reads about pieceBytes of live records, if relocation is due.
func (l *Log) relocatePiece(pieceBytes int64) error {
	l.mutex.Lock()
	if !l.needsRelocationStep() {
		l.mutex.Unlock()
		return nil
	}
	source, ordinal, plan := l.index.segments[0], l.index.firstOrdinal, l.relocation.plan
	if source != l.relocation.source {
		plan = nil
	}
	budgetBytes := max(min(pieceBytes, l.segmentBytes/2), int64(l.meanBatchSize))
	declaresLoss := l.reclamation.volume.IsScarce && l.hasDamagedSegment() // never at the first failed read
	l.mutex.Unlock()

	if len(plan) == 0 {
		plan = l.findLiveRecords(ordinal)
	}
	count := 0
	for ; count < len(plan) && budgetBytes > 0; count++ {
		budgetBytes -= max(plan[count].location.getSize(), groupStateBytes)
	}
	piece, damagedGroups, invalidRecords, err := l.readPiece(source, plan[:count])
	if declaresLoss && len(invalidRecords) > 0 && l.isOldestSegment(source) {
		err = errors.Join(err, l.declareRecordsLost(invalidRecords))
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if source != l.index.segments[0] { // it was retired meanwhile, and its file may have been reused
		l.relocation = relocation{}
		return nil
	}
	l.relocation = relocation{source: source, piece: piece, retryFrame: l.lastFrame.number + l.getIntervalFrames()}
	if count < len(plan) {
		l.relocation.plan = plan[count:]
	}
	if errors.Is(err, ErrCorrupt) {
		l.scheduleRetirement(source)
	}
	l.damagedGroups = append(l.damagedGroups, damagedGroups...)
	slices.Sort(l.damagedGroups)
	l.damagedGroups = slices.Compact(l.damagedGroups)
	return err
}

func (l *Log) isOldestSegment(s *segment) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return s == l.index.segments[0]
}

// findLiveRecords lists the live records of a segment, ascending by offset. No record becomes live in an old segment,
// so the search may release the mutex as it goes.
func (l *Log) findLiveRecords(ordinal uint16) (plan []liveRecord) {
	l.mutex.Lock()
	groups, budget := l.index.groupList, scanChunkExtents
	for _, group := range groups {
		if group.stateOrdinal == ordinal {
			plan = append(plan, liveRecord{group: group})
		}
		if group.snapshot.getSize() > 0 && group.snapshot.ordinal == ordinal {
			plan = append(plan, liveRecord{group: group, entryRange: entryRange{location: group.snapshot}})
		}
		for start := 0; ; {
			end := min(start+scanChunkExtents, len(group.extents))
			for i, candidate := range group.extents[start:end] {
				if candidate.location.ordinal == ordinal && candidate.location != lostLocation {
					plan = append(plan, liveRecord{group: group, entryRange: group.getRange(start + i), commitIndex: group.commitIndex})
				}
			}
			nextIndex, isDone := group.getFirstIndex(end), end == len(group.extents)
			if budget -= end - start + 32; budget <= 0 {
				l.mutex.Unlock()
				budget = scanChunkExtents
				l.mutex.Lock()
			}
			if isDone {
				break
			}
			start = group.searchExtents(nextIndex)
		}
	}
	l.mutex.Unlock()
	slices.SortStableFunc(plan, func(a, b liveRecord) int { return cmp.Compare(a.location.offset, b.location.offset) })
	return plan
}

// readPiece reads and encodes records of source. It leaves out those that it cannot read, and returns their groups and
// the last error. invalidRecords are those among them whose bytes were read, and are wrong.
func (l *Log) readPiece(
	source *segment, records []liveRecord,
) (piece []relocatedRecord, damagedGroups []wire.GroupID, invalidRecords []liveRecord, lastErr error) {
	reader := readerPool.Get().(*recordReader)
	defer reader.release()
	for _, record := range records {
		reader.requests = append(reader.requests, readRequest{segment: source, entryRange: record.entryRange})
	}
	piece = make([]relocatedRecord, 0, len(records))
	encodings := resetBuffer(l.pieceBuffer)
	var entries []wire.Entry
	for i, record := range records {
		start, id := len(encodings), record.group.id
		if record.location.getSize() > 0 {
			stored, err := reader.readRecord(i)
			if err == nil && record.last > 0 {
				entries, err = decodeEntryRange(stored, id, record.entryRange, entries[:0])
			}
			switch {
			case err != nil:
				damagedGroups, lastErr = append(damagedGroups, id), err
				if errors.Is(err, ErrCorrupt) && !vfs.IsDataLoss(err) {
					invalidRecords = append(invalidRecords, record)
				}
				continue
			case record.last > 0:
				encodings = reserveBytes(encodings, len(stored))
				encodings = appendEntriesRecord(encodings, recordRelocatedEntries, id, entries, record.commitIndex)
			default:
				encodings = append(encodings, stored...)
			}
		}
		piece = append(piece, relocatedRecord{liveRecord: record, encoding: encodings[start:]})
	}
	l.pieceBuffer = encodings
	return piece, damagedGroups, invalidRecords, lastErr
}

// appendRelocatedRecords consumes the piece, and appends those of its records that are still live.
func (l *Log) appendRelocatedRecords(buffer []byte) []byte {
	for _, record := range l.relocation.piece {
		if record.location.getSize() == 0 {
			buffer = record.group.appendStateRecords(buffer)
		} else if record.findLocation() != nil {
			buffer = append(buffer, record.encoding...)
		}
	}
	l.relocation.piece = nil
	return buffer
}

func (g *groupIndex) appendStateRecords(buffer []byte) []byte {
	if len(g.extents) == 0 && g.snapshot.getSize() == 0 {
		// If the original deletion is damaged, this keeps recovery from salvaging the deleted log.
		buffer = appendDeleteGroupRecord(buffer, g.id)
	}
	record := g.base.AppendTo(g.hardState.AppendTo(beginRecord(buffer, recordGroupState, g.id)))
	return endRecord(wire.AppendUvarint(record, g.commitIndex), len(buffer))
}

// TakeDamagedGroups returns, ascending, the groups with live records that Maintain could not read since the last call.
// Such a record keeps its segment from being reused until a snapshot and a compaction replace it, or it is declared lost.
func (l *Log) TakeDamagedGroups() []wire.GroupID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	groups := l.damagedGroups
	l.damagedGroups = nil
	return groups
}
