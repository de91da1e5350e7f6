package pebblestore

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxSegmentBytes bounds the error of flushProgress.
const maxSegmentBytes = 256 << 10

// flushProgress translates the sequence numbers in the tables of a flush into a position. Pebble decides which memtables a
// flush takes, and omits the active one, which may have filled while that flush waited or was repeated.
type flushProgress struct {
	mutex sync.Mutex
	// segments divides the unflushed batches, in the order of their positions. The last one takes further batches if it is open.
	segments []batchSegment
}

type batchSegment struct {
	startPosition, endPosition uint64
	maxSeqNum                  pebble.SeqNum
	isOpen                     bool
}

// addBatch must be called with mutex, in the order of the positions.
func (p *flushProgress) addBatch(startPosition, endPosition uint64, seqNum pebble.SeqNum) {
	if len(p.segments) == 0 || !p.segments[len(p.segments)-1].isOpen {
		p.segments = append(p.segments, batchSegment{startPosition: startPosition})
	}
	last := &p.segments[len(p.segments)-1]
	last.endPosition, last.maxSeqNum, last.isOpen = endPosition, max(last.maxSeqNum, seqNum), endPosition-last.startPosition < maxSegmentBytes
}

// closeSegment keeps later batches from hiding the flush of the earlier ones.
func (p *flushProgress) closeSegment() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.segments) > 0 {
		p.segments[len(p.segments)-1].isOpen = false
	}
}

// recordFlush returns a position up to which all batches are in tables, which may be less than an earlier result.
func (p *flushProgress) recordFlush(tables []pebble.TableInfo) (position uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var flushedSeqNum pebble.SeqNum
	for i := range tables {
		flushedSeqNum = max(flushedSeqNum, tables[i].LargestSeqNum)
	}
	count := 0
	for ; count < len(p.segments) && p.segments[count].maxSeqNum <= flushedSeqNum; count++ {
		position = p.segments[count].endPosition
	}
	p.segments = slices.Delete(p.segments, 0, count)
	return position
}
