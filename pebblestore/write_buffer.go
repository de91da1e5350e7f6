package pebblestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
)

// writeBuffer merges a group's consecutive batches into one batch of Pebble. That has each key once, in ascending order,
// and one applied index and marker, so it takes a fraction of their time in the memtable. The host's log has its entries,
// as it has those of the memtables. See journal/pebble-write-buffer.md.
type writeBuffer struct {
	// drainMutex is held during a drain, which may wait for Pebble. It precedes mutex.
	drainMutex sync.Mutex

	mutex sync.Mutex
	// active takes the new batches. The records of draining do not change until they are in Pebble.
	active, draining bufferedBatches
}

// bufferedBatches holds only records of the kinds Set and Delete. Its zero value is empty.
type bufferedBatches struct {
	records *[]byte
	index   recordIndex
	// appliedIndex and historyTag are those of the last batch.
	appliedIndex uint64
	historyTag   string
}

// appendRecords returns the new length.
func (b *bufferedBatches) appendRecords(records []byte) int {
	const minCapacity = 1 << 10
	if b.records == nil {
		b.records = arraypool.Borrow(max(len(records), minCapacity))
	} else if length := len(*b.records) + len(records); length > cap(*b.records) {
		larger := arraypool.Borrow(length)
		*larger = append(*larger, *b.records...)
		arraypool.Return(b.records)
		b.records = larger
	}
	*b.records = append(*b.records, records...)
	return len(*b.records)
}

// readBufferedValue is readValue for the write buffer. isBuffered is false if only Pebble can answer for fullKey.
func (g *groupState) readBufferedValue(fullKey []byte) (value []byte, isBuffered bool, err error) {
	g.buffer.mutex.Lock()
	defer g.buffer.mutex.Unlock()
	for _, batches := range [...]*bufferedBatches{&g.buffer.active, &g.buffer.draining} {
		if batches.records == nil {
			continue
		}
		switch record, isFound := batches.index.findLastRecord(*batches.records, fullKey); {
		case !isFound:
		case record.kind == pebble.InternalKeyKindDelete:
			return nil, true, ErrNotFound
		default:
			return bytes.Clone(normalizeValue(record.value)), true, nil
		}
	}
	return nil, false, nil
}

// bufferChanges is commitChanges for a batch that has only records of the kinds Set and Delete.
func (g *groupState) bufferChanges(changes *pebble.Batch, appliedIndex uint64, historyTag string) error {
	var isFirst bool
	var oldBytes, newBytes int
	if err := g.runChange(func() error {
		g.updateCache(changes)
		g.buffer.mutex.Lock()
		defer g.buffer.mutex.Unlock()
		active, records := &g.buffer.active, changes.Reader()
		isFirst = active.records == nil
		newBytes = active.appendRecords(records)
		oldBytes, active.appliedIndex, active.historyTag = newBytes-len(records), appliedIndex, historyTag
		return changes.Close()
	}); err != nil {
		return err
	}
	if g.database.drainer.recordGrowth(g, isFirst, oldBytes, newBytes) {
		return g.drainBuffer()
	}
	return nil
}

// drainBuffer returns once all earlier batches of the group are in Pebble. Any goroutine may call it. That of the running
// store may then use the chain and the positions of g until its next batch.
func (g *groupState) drainBuffer() error {
	b, d := &g.buffer, g.database
	b.drainMutex.Lock()
	defer b.drainMutex.Unlock()
	b.mutex.Lock()
	if b.draining.records == nil { // otherwise the database has failed
		b.draining, b.active = b.active, bufferedBatches{}
	}
	batches := b.draining
	b.mutex.Unlock()
	if batches.records == nil {
		return nil
	}
	if err := d.runWrite(func() error {
		changes := d.pebble.NewBatch()
		if err := mergeRecords(changes, *batches.records, len(g.keys.prefix)); err != nil {
			return err
		}
		return g.commitWithMarker(changes, batches.appliedIndex, batches.historyTag)
	}); err != nil {
		return err
	}
	b.mutex.Lock()
	b.draining = bufferedBatches{}
	b.mutex.Unlock()
	d.drainer.bufferedBytes.Add(-int64(len(*batches.records)))
	arraypool.Return(batches.records)
	return nil
}

// sortedRecord has the first bytes of its key after the group's prefix, which decide most comparisons.
type sortedRecord struct {
	abbreviatedKey uint64
	offset         int
}

var sortBuffers = sync.Pool{New: func() any { return new([]sortedRecord) }}

// mergeRecords adds the last record of each key to changes, in ascending order.
func mergeRecords(changes *pebble.Batch, records batchrepr.Reader, prefixLength int) (err error) {
	buffer := sortBuffers.Get().(*[]sortedRecord)
	defer sortBuffers.Put(buffer)
	sorted := (*buffer)[:0]
	for offset, record := range iterateRecords(records, 0) {
		var abbreviation [8]byte
		copy(abbreviation[:], record.key[prefixLength:])
		sorted = append(sorted, sortedRecord{abbreviatedKey: binary.BigEndian.Uint64(abbreviation[:]), offset: offset})
	}
	*buffer = sorted
	compareKeys := func(a, b sortedRecord) int {
		if a.abbreviatedKey != b.abbreviatedKey {
			return cmp.Compare(a.abbreviatedKey, b.abbreviatedKey)
		}
		return bytes.Compare(decodeRecord(records, a.offset).key, decodeRecord(records, b.offset).key)
	}
	slices.SortFunc(sorted, func(a, b sortedRecord) int { return cmp.Or(compareKeys(a, b), b.offset-a.offset) })
	for _, last := range slices.CompactFunc(sorted, func(a, b sortedRecord) bool { return compareKeys(a, b) == 0 }) {
		if record := decodeRecord(records, last.offset); record.kind == pebble.InternalKeyKindDelete {
			err = errors.Join(err, changes.Delete(record.key, nil))
		} else {
			err = errors.Join(err, changes.Set(record.key, record.value, nil))
		}
	}
	return err
}
