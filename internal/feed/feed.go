// Package feed holds what the readers of a replica's change stream share with its apply worker and with the loop.
//
// Readers take their entries from the log. The log does not say which session commands the session table has refused,
// so the apply worker records those. Every other entry costs nothing here. See journal/change-stream.md.
package feed

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrCompacted says that a replica can no longer supply an entry.
var ErrCompacted = errors.New("a snapshot has replaced the entry")

// ErrUnknownPosition says that a replica's log does not hold a reader's last entry, and never will.
var ErrUnknownPosition = errors.New("the entry is not in this group's history")

// Cursor is the position of one reader.
type Cursor struct {
	// NextIndex is the first entry that the reader has not fetched.
	NextIndex atomic.Uint64
	slot      int // in Feed.cursors
}

// Feed belongs to one run of a replica. The zero value is ready for use. No method waits for I/O or for user code.
type Feed struct {
	// isActive says that a cursor has been open since the last TakeActivity.
	isActive atomic.Bool

	mutex   sync.Mutex
	cursors []*Cursor
	// skippedIndexes ascends, and follows compactedIndex.
	skippedIndexes []uint64
	compactedIndex uint64
	// loaded is what an earlier run has recorded, or nil.
	loaded *wire.SkippedCommands
	// The records after keptAfterIndex, up to keptLastIndex, were complete before a restore.
	keptAfterIndex, keptLastIndex uint64
}

// OpenCursor registers a reader that begins at nextIndex.
func (f *Feed) OpenCursor(nextIndex uint64) *Cursor {
	cursor := new(Cursor)
	cursor.NextIndex.Store(nextIndex)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	cursor.slot = len(f.cursors)
	f.cursors = append(f.cursors, cursor)
	f.isActive.Store(true)
	return cursor
}

// TakeActivity reports whether a cursor has been open since the previous call.
func (f *Feed) TakeActivity() bool {
	if !f.isActive.Load() {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isActive.Store(len(f.cursors) > 0)
	return true
}

// CloseCursor removes a reader. Call it once.
func (f *Feed) CloseCursor(cursor *Cursor) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	last := len(f.cursors) - 1
	f.cursors[last].slot = cursor.slot
	f.cursors[cursor.slot], f.cursors[last] = f.cursors[last], nil
	f.cursors = f.cursors[:last]
}

// HasCursorIn reports whether a reader's next entry is after baseIndex and at most lastIndex.
func (f *Feed) HasCursorIn(baseIndex, lastIndex uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.cursors, func(cursor *Cursor) bool {
		nextIndex := cursor.NextIndex.Load()
		return nextIndex > baseIndex && nextIndex <= lastIndex
	})
}

// RecordSkipped records that the session entry at index has not reached the state machine. It must precede the
// publication of index as applied.
func (f *Feed) RecordSkipped(index uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if position, isKnown := slices.BinarySearch(f.skippedIndexes, index); !isKnown { // a rebuild applies entries again
		f.skippedIndexes = slices.Insert(f.skippedIndexes, position, index)
	}
}

// LoadSkipped takes the records of an earlier run, if stored is not nil. It must precede RecordSkipped.
func (f *Feed) LoadSkipped(stored *wire.SkippedCommands) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.loaded = stored; stored != nil {
		f.skippedIndexes = slices.Clone(stored.Indexes)
	}
}

// KeepRecords must precede a change of restoredIndex. This run has applied the log up to appliedIndex, and a restore of
// its state machine does not change which of those entries are duplicates.
func (f *Feed) KeepRecords(restoredIndex, appliedIndex uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch afterIndex := f.getLastUnknownIndex(restoredIndex); {
	case appliedIndex <= afterIndex:
	case afterIndex <= f.keptLastIndex:
		f.keptAfterIndex, f.keptLastIndex = min(f.keptAfterIndex, afterIndex), max(f.keptLastIndex, appliedIndex)
	default:
		f.keptAfterIndex, f.keptLastIndex = afterIndex, appliedIndex
	}
}

// getLastUnknownIndex returns the index after which the records are complete. This run has applied no entry up to
// restoredIndex, so only the records that were stored with that snapshot say which of them are duplicates.
func (f *Feed) getLastUnknownIndex(restoredIndex uint64) uint64 {
	if f.loaded != nil && f.loaded.LastIndex == restoredIndex {
		return max(f.compactedIndex, f.loaded.AfterIndex)
	}
	return max(f.compactedIndex, restoredIndex)
}

// ListSkipped returns the records to store with a snapshot at lastIndex, which is applied, or nil if they are unknown.
func (f *Feed) ListSkipped(lastIndex, restoredIndex uint64) *wire.SkippedCommands {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	afterIndex := f.getLastUnknownIndex(restoredIndex)
	if afterIndex >= lastIndex {
		return nil
	}
	start, _ := slices.BinarySearch(f.skippedIndexes, afterIndex+1)
	end, _ := slices.BinarySearch(f.skippedIndexes, lastIndex+1)
	return &wire.SkippedCommands{AfterIndex: afterIndex, LastIndex: lastIndex, Indexes: slices.Clone(f.skippedIndexes[start:end])}
}

// IsSkipped reports whether index is recorded as skipped, or returns ErrCompacted. restoredIndex is that of the last
// snapshot that the state machine has restored.
func (f *Feed) IsSkipped(index, restoredIndex uint64) (bool, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isKept := max(f.compactedIndex, f.keptAfterIndex) < index && index <= f.keptLastIndex
	if !isKept && index <= f.getLastUnknownIndex(restoredIndex) {
		return false, ErrCompacted
	}
	_, isSkipped := slices.BinarySearch(f.skippedIndexes, index)
	return isSkipped, nil
}

// ForgetEntries drops the records up to lastIndex, when the log is compacted.
func (f *Feed) ForgetEntries(lastIndex uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.compactedIndex = max(f.compactedIndex, lastIndex)
	count, _ := slices.BinarySearch(f.skippedIndexes, lastIndex+1)
	f.skippedIndexes = append([]uint64(nil), f.skippedIndexes[count:]...) // frees the array of a burst
}
