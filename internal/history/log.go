package history

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
)

const logPageEntries = 256

// logEntry is what the checker knows about one index of a group's log.
type logEntry struct {
	term, requestID uint64
	checksum        uint32
	request         uint32 // 1 + the position in groupChecker.requests; 0 if not resolved
}

// isPresent relies on Raft terms starting at 1.
func (e *logEntry) isPresent() bool { return e.term != 0 }

func (e *logEntry) hasContent(other logEntry) bool {
	return e.term == other.term && e.requestID == other.requestID && e.checksum == other.checksum
}

func (e *logEntry) computeDigest(index uint64) Digest {
	return computeDigest(index, e.term, e.requestID, e.checksum)
}

func (e logEntry) String() string {
	if !e.isPresent() {
		return "no entry"
	}
	return fmt.Sprintf("(term %d, request %#x, checksum %08x)", e.term, e.requestID, e.checksum)
}

// groupLog is a sparse array of entries by index. Indexes are nearly contiguous, but a defective one can be anything.
type groupLog struct {
	pages       map[uint64]*[logPageEntries]logEntry
	pageNumbers []uint64 // sorted; stale if shorter than pages
	lastNumber  uint64
	lastPage    *[logPageEntries]logEntry
}

// getEntry returns the slot of index, which it creates if necessary.
func (l *groupLog) getEntry(index uint64) *logEntry {
	if number := index / logPageEntries; l.lastPage == nil || number != l.lastNumber {
		if l.lastNumber, l.lastPage = number, l.pages[number]; l.lastPage == nil {
			l.lastPage = new([logPageEntries]logEntry)
			l.pages[number] = l.lastPage
		}
	}
	return &l.lastPage[index%logPageEntries]
}

// iterateAll yields every entry in order.
func (l *groupLog) iterateAll() iter.Seq2[uint64, *logEntry] {
	return l.iterateRange(0, math.MaxUint64)
}

// iterateRange yields the entries with after < index <= through, in order.
func (l *groupLog) iterateRange(after, through uint64) iter.Seq2[uint64, *logEntry] {
	return func(yield func(uint64, *logEntry) bool) {
		if len(l.pageNumbers) != len(l.pages) {
			l.pageNumbers = slices.Sorted(maps.Keys(l.pages))
		}
		first, _ := slices.BinarySearch(l.pageNumbers, after/logPageEntries)
		for _, number := range l.pageNumbers[first:] {
			page := l.pages[number]
			for offset := range page {
				index := number*logPageEntries + uint64(offset)
				if index > through || index > after && page[offset].isPresent() && !yield(index, &page[offset]) {
					return
				}
			}
		}
	}
}
