package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	// Records that are at most maxCoalescedGapBytes apart are fetched with one read of up to maxCoalescedBytes.
	maxCoalescedGapBytes = 8 << 10
	maxCoalescedBytes    = 256 << 10
	maxRecordsPerRead    = 8192
)

type readRequest struct {
	segment *segment
	entryRange
}

// recordReader reads and verifies a list of records.
type recordReader struct {
	requests      []readRequest
	window        []byte
	windowSegment *segment
	windowOffset  int64
}

// readerPool keeps the buffers of finished reads. A restart does thousands of reads with a window of 256 KiB each.
var readerPool = sync.Pool{New: func() any { return new(recordReader) }}

func (r *recordReader) release() {
	clear(r.requests)
	*r = recordReader{requests: r.requests[:0], window: resetBuffer(r.window)}
	readerPool.Put(r)
}

// isInWindow reports whether readRecord can return the record of r.requests[position] without overwriting the window.
func (r *recordReader) isInWindow(position int) bool {
	request := &r.requests[position]
	start := int64(request.location.offset) - r.windowOffset
	return request.segment == r.windowSegment && start >= 0 && start+request.location.getSize() <= int64(len(r.window))
}

// readRecord returns the record of r.requests[position]. The result aliases the window.
func (r *recordReader) readRecord(position int) ([]byte, error) {
	source, offset := r.requests[position].segment, int64(r.requests[position].location.offset)
	if !r.isInWindow(position) {
		if err := r.fillWindow(position); err != nil {
			return nil, err
		}
	}
	record := cutRecord(r.window[offset-r.windowOffset:])
	if !isRecordValid(record, source.number) {
		return nil, fmt.Errorf("%w: the record at offset %d of %s failed its checksum",
			ErrCorrupt, offset, formatSegmentName(source.file.number))
	}
	return record, nil
}

func (r *recordReader) fillWindow(position int) error {
	first := r.requests[position]
	start := int64(first.location.offset)
	end := start + first.location.getSize()
	for _, next := range r.requests[position+1:] {
		nextStart := int64(next.location.offset)
		nextEnd := nextStart + next.location.getSize()
		if next.segment != first.segment || nextStart < start || nextStart > end+maxCoalescedGapBytes ||
			nextEnd > start+maxCoalescedBytes {
			break
		}
		end = max(end, nextEnd)
	}
	r.window = slices.Grow(r.window[:0], int(end-start))[:end-start]
	count, err := first.segment.file.readAt(r.window, start)
	r.window, r.windowSegment, r.windowOffset = r.window[:count], first.segment, start
	if errors.Is(err, io.EOF) { // the size in a location is rounded up
		return nil
	}
	if vfs.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// decodeEntryRange appends the entries of record from index selected.first to selected.last to entries. Their Data
// aliases record.
func decodeEntryRange(
	record []byte, group wire.GroupID, selected entryRange, entries []wire.Entry,
) ([]wire.Entry, error) {
	var decoder wire.Decoder
	kind, storedGroup := parseRecord(record, &decoder)
	decoder.ReadUvarint() // the commit index
	start := len(entries)
	entries = wire.DecodeEntries(&decoder, entries)
	decoded := entries[start:]
	if kind != recordEntries && kind != recordRelocatedEntries || storedGroup != group || decoder.Err() != nil ||
		len(decoded) == 0 || decoded[0].Index > selected.first || decoded[len(decoded)-1].Index < selected.last {
		return entries[:start], fmt.Errorf("%w: a record does not hold the expected entries %d to %d of group %d",
			ErrCorrupt, selected.first, selected.last, group)
	}
	return append(entries[:start], decoded[selected.first-decoded[0].Index:selected.last-decoded[0].Index+1]...), nil
}

// readGroupRecords calls selectRanges under the mutex, and then read without it. It starts over if read fails while a
// segment is retired, since the file may have been reused.
func (l *Log) readGroupRecords(
	id wire.GroupID, selectRanges func(*groupIndex) iter.Seq[entryRange], read func(*recordReader) error,
) error {
	reader := readerPool.Get().(*recordReader)
	defer reader.release()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.closed {
		reader.requests, reader.windowSegment = reader.requests[:0], nil
		if group := l.index.groups[id]; group != nil {
			for selected := range selectRanges(group) {
				if selected.location == lostLocation {
					return fmt.Errorf("%w: a record was damaged, and its segment has been deleted", ErrCorrupt)
				}
				source := l.index.getSegment(selected.location.ordinal)
				reader.requests = append(reader.requests, readRequest{segment: source, entryRange: selected})
			}
		}
		if len(reader.requests) == 0 {
			return ErrUnavailable
		}
		retiredCount := l.retiredCount
		l.mutex.Unlock()
		err := read(reader)
		l.mutex.Lock()
		if err == nil || retiredCount == l.retiredCount {
			if errors.Is(err, ErrCorrupt) {
				l.scheduleRetirement(reader.windowSegment)
			}
			return err
		}
	}
	return errClosed
}

// selectRanges yields the ranges from index first on, until they reach index last or exceed maxBytes.
func (g *groupIndex) selectRanges(first, last uint64, maxBytes int) iter.Seq[entryRange] {
	return func(yield func(entryRange) bool) {
		if first < g.firstIndex || first > last {
			return
		}
		start, remainingBytes := g.searchExtents(first), maxBytes
		for i := start; i < min(len(g.extents), start+maxRecordsPerRead); i++ {
			selected := g.getRange(i)
			selected.first, selected.last = max(selected.first, first), min(selected.last, last)
			if i > start { // most of the first record may precede index first
				remainingBytes -= int(selected.location.getSize())
			}
			if !yield(selected) || selected.last == last || remainingBytes <= 0 {
				return
			}
		}
	}
}

// ReadEntries returns durable entries from index first to at most index last: at least one, and more while their total
// Entry.Size is within maxBytes. It may return fewer than would fit. The caller owns the result.
func (l *Log) ReadEntries(group wire.GroupID, first, last uint64, maxBytes int) (entries []wire.Entry, err error) {
	selectRanges := func(g *groupIndex) iter.Seq[entryRange] { return g.selectRanges(first, last, maxBytes) }
	err = l.readGroupRecords(group, selectRanges, func(reader *recordReader) error {
		entries = make([]wire.Entry, 0, reader.requests[len(reader.requests)-1].last-first+1)
		totalBytes, clonedCount := 0, 0 // the entries from clonedCount on alias the window
		for i := 0; i < len(reader.requests) && (i == 0 || totalBytes <= maxBytes); i++ {
			if !reader.isInWindow(i) {
				wire.CloneData(entries[clonedCount:])
				clonedCount = len(entries)
			}
			record, err := reader.readRecord(i)
			if err != nil {
				return err
			}
			count := len(entries)
			if entries, err = decodeEntryRange(record, group, reader.requests[i].entryRange, entries); err != nil {
				return err
			}
			for ; count < len(entries); count++ {
				if totalBytes += entries[count].Size(); totalBytes > maxBytes {
					entries = entries[:max(count, 1)]
				}
			}
		}
		wire.CloneData(entries[clonedCount:])
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read entries %d to %d of group %d: %w", first, last, group, err)
	}
	return entries, nil
}

// GroupState describes the durable entries of a group, which follow BaseIndex and end at LastIndex.
type GroupState struct {
	Replica              wire.ReplicaID
	BaseIndex, LastIndex uint64
	// TruncationCount changes whenever entries are replaced or discarded, so equal values enclose consistent reads.
	TruncationCount uint32
	Diverged        bool // see wire.HardState
}

// GetGroupState returns the zero value for an unknown group. It does no I/O.
func (l *Log) GetGroupState(id wire.GroupID) GroupState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group := l.index.groups[id]
	if group == nil {
		return GroupState{}
	}
	state := GroupState{
		Replica: group.hardState.Replica, BaseIndex: group.base.Index, LastIndex: group.base.Index,
		TruncationCount: group.truncationCount, Diverged: group.hardState.Diverged,
	}
	if count := len(group.extents); count > 0 {
		state.LastIndex = group.getLastIndex(count - 1)
	}
	return state
}

// ReadSnapshot returns the group's latest durable snapshot and its inline payload. The caller owns the result.
func (l *Log) ReadSnapshot(group wire.GroupID) (snapshot wire.Snapshot, inlinePayload []byte, err error) {
	selectSnapshot := func(g *groupIndex) iter.Seq[entryRange] {
		return func(yield func(entryRange) bool) {
			if g.snapshot.getSize() > 0 {
				yield(entryRange{location: g.snapshot})
			}
		}
	}
	err = l.readGroupRecords(group, selectSnapshot, func(reader *recordReader) error {
		record, err := reader.readRecord(0)
		if err != nil {
			return err
		}
		var decoder wire.Decoder
		kind, storedGroup := parseRecord(bytes.Clone(record), &decoder)
		snapshot, inlinePayload = wire.DecodeSnapshot(&decoder), decoder.ReadBytes()
		if kind != recordSnapshot || storedGroup != group || decoder.Err() != nil {
			return fmt.Errorf("%w: a record does not hold the expected snapshot", ErrCorrupt)
		}
		return nil
	})
	if err != nil {
		return wire.Snapshot{}, nil, fmt.Errorf("read the snapshot of group %d: %w", group, err)
	}
	return snapshot, inlinePayload, nil
}
