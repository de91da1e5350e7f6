package pebblestore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// After each new range tombstone, the next read of any group fragments all those of the memtable again, and n overlapping
// ones have n²/2 fragments. So a range with few keys is deleted key by key. See journal/pebble-range-deletions.md.
const (
	// maxListedKeyBytes is the total size of a range's keys from which it gets a tombstone.
	maxListedKeyBytes = 16 << 10
	// extraListedKeyBytes is added once half of maxUnflushedTombstones exist. On a busy disk, a flush takes longer than such a list.
	extraListedKeyBytes = maxBatchBytes - maxListedKeyBytes
	// maxUnflushedTombstones is the number of tombstones after which a group that adds one waits for a flush.
	maxUnflushedTombstones = 128
	// A range is tracked once the search for its keys has passed minSkippedRecords deleted or overwritten records.
	minSkippedRecords, maxTrackedRanges = 64, 16
)

// keyList holds copies of up to maxListedKeyBytes plus extraBytes of keys, and none after that.
type keyList struct {
	keys                  [][]byte
	byteCount, extraBytes int
}

func (l *keyList) hasOverflowed() bool { return l.byteCount > maxListedKeyBytes+l.extraBytes }

func (l *keyList) addKey(key []byte) {
	if l.hasOverflowed() {
		return
	}
	if l.byteCount += len(key); l.hasOverflowed() {
		l.keys = nil
	} else {
		l.keys = append(l.keys, bytes.Clone(key))
	}
}

// trackedRange has been deleted, so it has no keys but those in written. That spares its next deletion a search through the
// records of all earlier ones, as for a queue that is always trimmed from its start.
type trackedRange struct {
	pebble.KeyRange
	written keyList
}

// trackedRanges has the most recently deleted range last.
type trackedRanges struct {
	compare pebble.Compare
	ranges  []trackedRange
}

func (t *trackedRanges) containsKey(span pebble.KeyRange, key []byte) bool {
	return t.compare(span.Start, key) <= 0 && t.compare(key, span.End) < 0
}

// recordWrite must be called for each key that gets a value.
func (t *trackedRanges) recordWrite(key []byte) {
	for i := range t.ranges {
		if tracked := &t.ranges[i]; t.containsKey(tracked.KeyRange, key) {
			tracked.written.addKey(key)
		}
	}
}

// recordRollback must be called for each record that is rolled back.
func (t *trackedRanges) recordRollback(record batchRecord) {
	switch record.kind { //nolint:exhaustive // the others remove no key
	case pebble.InternalKeyKindRangeDelete:
		t.ranges = nil
	case pebble.InternalKeyKindDelete:
		t.recordWrite(record.key)
	}
}

// takeRange removes and returns the most recent range that overlaps span.
func (t *trackedRanges) takeRange(span pebble.KeyRange) (tracked trackedRange, isFound bool) {
	for i, tracked := range slices.Backward(t.ranges) {
		if t.compare(tracked.Start, span.End) < 0 && t.compare(span.Start, tracked.End) < 0 {
			t.ranges = slices.Delete(t.ranges, i, i+1)
			return tracked, true
		}
	}
	return tracked, false
}

func (t *trackedRanges) addRange(tracked trackedRange) {
	if t.ranges = append(t.ranges, tracked); len(t.ranges) > maxTrackedRanges {
		t.ranges = slices.Delete(t.ranges, 0, 1)
	}
}

// DeleteRange removes the keys from start to before end. A nil end is no bound. It reads up to 16 KiB of those keys,
// or 1 MiB while such calls are frequent.
func (b *Batch) DeleteRange(start, end []byte) error {
	var span pebble.KeyRange
	if span.Start, span.End = b.group.keys.makeRange(start, end); b.tracked.compare(span.Start, span.End) >= 0 {
		return nil
	}
	deleted, next, isTracked, err := b.findKeys(span)
	if err != nil {
		return b.checkError(err)
	}
	if isTracked {
		b.tracked.addRange(next)
	}
	if deleted.hasOverflowed() {
		return b.addTombstone(span)
	}
	for _, key := range deleted.keys {
		err = errors.Join(err, b.changes.Delete(key, nil))
	}
	return err
}

func (b *Batch) addTombstone(span pebble.KeyRange) error {
	b.tombstoneCount++
	return b.changes.DeleteRange(span.Start, span.End, nil)
}

// findKeys returns a superset of the keys in span, and the range that is worth tracking after their deletion, if any.
func (b *Batch) findKeys(span pebble.KeyRange) (found keyList, next trackedRange, isTracked bool, err error) {
	next.KeyRange = span
	if b.group.database.flusher.tombstoneCount.Load() >= maxUnflushedTombstones/2 {
		found.extraBytes = extraListedKeyBytes
	}
	known, isKnown := b.tracked.takeRange(span)
	if !isKnown {
		skippedCount, err := b.scanKeys(span, &found)
		return found, next, skippedCount >= minSkippedRecords || found.hasOverflowed(), err
	}
	if known.written.hasOverflowed() {
		return known.written, next, true, nil
	}
	for _, key := range known.written.keys {
		if b.tracked.containsKey(span, key) {
			found.addKey(key)
		} else {
			next.written.addKey(key)
		}
	}
	var lowerErr, upperErr error
	if next.KeyRange = known.KeyRange; b.tracked.compare(span.Start, known.Start) < 0 {
		next.Start = span.Start
		_, lowerErr = b.scanKeys(pebble.KeyRange{Start: span.Start, End: known.Start}, &found)
	}
	if b.tracked.compare(known.End, span.End) < 0 {
		next.End = span.End
		_, upperErr = b.scanKeys(pebble.KeyRange{Start: known.End, End: span.End}, &found)
	}
	return found, next, true, errors.Join(lowerErr, upperErr)
}

// scanKeys adds the keys of span to found until that overflows, and returns the number of other records that it has passed.
func (b *Batch) scanKeys(span pebble.KeyRange, found *keyList) (skippedCount int, err error) {
	iterator, err := b.newIterator(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return 0, err
	}
	for iterator.First(); iterator.Valid() && !found.hasOverflowed(); iterator.Next() {
		found.addKey(iterator.Key())
		skippedCount--
	}
	skippedCount += int(iterator.Stats().InternalStats.PointCount)
	return skippedCount, iterator.Close()
}

// limitTombstones must follow the commit of a batch with addedCount tombstones. It delays only this group.
func (g *groupState) limitTombstones(addedCount int) error {
	flusher := g.database.flusher
	if addedCount == 0 || flusher.tombstoneCount.Add(int64(addedCount)) < maxUnflushedTombstones || !flusher.hasSpaceForFlush() {
		return nil
	}
	if err := flusher.waitForCompactions(g.writtenPosition); err != nil || flusher.estimateFlushedPosition() >= g.writtenPosition {
		return err
	}
	return flusher.waitForFlush(g.writtenPosition)
}
