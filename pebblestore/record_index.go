package pebblestore

import (
	"bytes"
	"hash/maphash"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// maxRetainedOffsets bounds the map that an idle store keeps after a large batch.
const maxRetainedOffsets = 64

var recordSeed = maphash.MakeSeed()

// batchRecord refers to the memory of its batch.
type batchRecord struct {
	kind       pebble.InternalKeyKind
	key, value []byte
}

// iterateRecords yields each record from startOffset on, with its offset. Pebble has encoded records in this process, so
// they are well-formed.
func iterateRecords(records batchrepr.Reader, startOffset int) iter.Seq2[int, batchRecord] {
	return func(yield func(int, batchRecord) bool) {
		for unread := records[startOffset:]; len(unread) > 0; {
			offset := len(records) - len(unread)
			if !yield(offset, readRecord(&unread)) {
				return
			}
		}
	}
}

func readRecord(records *batchrepr.Reader) batchRecord {
	kind, key, value, _, err := records.Next()
	if err != nil {
		panic(err)
	}
	return batchRecord{kind: kind, key: key, value: value}
}

func decodeRecord(records batchrepr.Reader, offset int) batchRecord {
	records = records[offset:]
	return readRecord(&records)
}

// recordIndex finds keys in records that only grow. It spares a Get the cost of Pebble's index, and is built by the
// first search. Its zero value is empty.
type recordIndex struct {
	// lastOffsets maps each key in the first scannedBytes to the offset of its last record. A key takes the first number,
	// from its hash on, that no other key has.
	lastOffsets  map[uint64]int
	scannedBytes int
}

func (x *recordIndex) clearOffsets() {
	if x.scannedBytes = 0; len(x.lastOffsets) > maxRetainedOffsets {
		x.lastOffsets = nil
	}
	clear(x.lastOffsets)
}

func (x *recordIndex) findLastRecord(records batchrepr.Reader, key []byte) (record batchRecord, isFound bool) {
	if x.lastOffsets == nil {
		x.lastOffsets = map[uint64]int{}
	}
	for offset, unscanned := range iterateRecords(records, x.scannedBytes) {
		slot, _, _ := x.findSlot(records, unscanned.key)
		x.lastOffsets[slot] = offset
	}
	x.scannedBytes = len(records)
	_, record, isFound = x.findSlot(records, key)
	return record, isFound
}

func (x *recordIndex) findSlot(records batchrepr.Reader, key []byte) (slot uint64, record batchRecord, isFound bool) {
	for slot = maphash.Bytes(recordSeed, key); ; slot++ {
		offset, isTaken := x.lastOffsets[slot]
		if !isTaken {
			return slot, batchRecord{}, false
		}
		if record = decodeRecord(records, offset); bytes.Equal(record.key, key) {
			return slot, record, true
		}
	}
}
