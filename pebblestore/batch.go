package pebblestore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/lorimer-scheduling/termraft"
)

// A batch is stored after the entry at which it reaches one of these limits, since it keeps every version of its keys.
const (
	maxBatchBytes, maxBatchRecords = 1 << 20, 4096
	// maxRollbackBatchBytes applies to a batch that has had a rollback, since each one copies the batch and indexes it again.
	maxRollbackBatchBytes = 1 << 10
)

// Batch collects changes of one group, which are stored atomically with its applied index. Its reads see them. It is
// valid only during [Options].Apply, and copies the keys and the values that it gets.
type Batch struct {
	Reader
	changes    *pebble.Batch
	keyBuffer  []byte
	hooks      []func()
	entry      termraft.Entry
	entryStart batchPosition
	index      recordIndex
	tracked    trackedRanges
	// hasMerge and tombstoneCount, which counts range tombstones, may also describe records that have been rolled back.
	hasMerge, hasRollback bool
	tombstoneCount        int
}

type batchPosition struct {
	byteCount, hookCount int
	recordCount          uint32
}

func (b *Batch) makeKey(key []byte) []byte {
	b.keyBuffer = append(append(b.keyBuffer[:0], b.group.keys.prefix...), key...)
	return b.keyBuffer
}

// Set stores value under key.
func (b *Batch) Set(key, value []byte) error {
	key = b.makeKey(key)
	b.tracked.recordWrite(key)
	return b.changes.Set(key, value, nil)
}

// Merge combines value with that of key. Pebble's default operator appends it.
func (b *Batch) Merge(key, value []byte) error {
	key, b.hasMerge = b.makeKey(key), true
	b.tracked.recordWrite(key)
	return b.changes.Merge(key, value, nil)
}

// Delete removes key, if it exists.
func (b *Batch) Delete(key []byte) error { return b.changes.Delete(b.makeKey(key), nil) }

// RunAfterStore calls hook once the batch is stored, so that the reads of its [Store] see it, and before its proposals
// return. Hooks run in order on the goroutine of Apply. They do not run for a batch that fails or for a snapshot, and run
// again for the entries that a restart repeats.
func (b *Batch) RunAfterStore(hook func()) { b.hooks = append(b.hooks, hook) }

// RollBackEntry discards the changes, the hooks and the events of the current call of Apply, and keeps those of earlier entries.
func (b *Batch) RollBackEntry() error {
	b.entry.DiscardEvents()
	b.hooks = slices.Delete(b.hooks, b.entryStart.hookCount, len(b.hooks))
	if b.changes.Count() == b.entryStart.recordCount {
		return nil
	}
	for _, record := range iterateRecords(b.changes.Repr(), b.entryStart.byteCount) {
		b.tracked.recordRollback(record)
	}
	b.hasRollback = true
	encoded := bytes.Clone(b.changes.Repr()[:b.entryStart.byteCount])
	batchrepr.SetCount(encoded, b.entryStart.recordCount)
	b.replaceChanges() // a Scan may still read the old batch, so that is not closed
	return b.changes.SetRepr(encoded)
}

func (b *Batch) resetChanges() {
	b.replaceChanges()
	b.hooks, b.hasMerge, b.hasRollback, b.tombstoneCount = nil, false, false, 0
}

func (b *Batch) replaceChanges() {
	b.changes = b.group.database.pebble.NewBatch()
	b.index.clearOffsets()
}

func (b *Batch) isBufferable() bool {
	return !b.hasMerge && b.tombstoneCount == 0 && b.changes.Len() <= min(b.group.database.drainer.groupLimitBytes, maxBufferedBatchBytes)
}

// isFull reports whether the batch must be stored before the next entry. The first read after each range tombstone
// fragments all those of the batch.
func (b *Batch) isFull() bool {
	return b.changes.Len() >= maxBatchBytes || b.changes.Count() >= maxBatchRecords || b.tombstoneCount > 0 ||
		b.hasRollback && b.changes.Len() >= maxRollbackBatchBytes
}

func (b *Batch) startEntry(entry termraft.Entry) {
	b.entry = entry
	b.entryStart = batchPosition{byteCount: b.changes.Len(), hookCount: len(b.hooks), recordCount: b.changes.Count()}
}

// getValue implements readSource.
func (b *Batch) getValue(key []byte) ([]byte, error) {
	if b.changes.Empty() {
		return b.group.readStoredValue(key)
	}
	fullKey := b.makeKey(key)
	if b.tombstoneCount == 0 && !b.group.database.hasCustomComparer {
		switch record, isChanged := b.index.findLastRecord(b.changes.Reader(), fullKey); {
		case !isChanged:
			return b.group.readStoredValue(key)
		case record.kind == pebble.InternalKeyKindSet:
			return bytes.Clone(normalizeValue(record.value)), nil
		case record.kind == pebble.InternalKeyKindDelete:
			return nil, ErrNotFound
		}
	}
	if err := b.ensureIndexed(); err != nil {
		return nil, err
	}
	return readValue(b.changes, fullKey)
}

// newIterator implements readSource.
func (b *Batch) newIterator(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := b.ensureIndexed(); err != nil {
		return nil, err
	}
	return b.changes.NewIter(bounds)
}

// ensureIndexed spares a batch that is not scanned the cost of an index.
func (b *Batch) ensureIndexed() error {
	if b.changes.Indexed() {
		return nil
	}
	if err := b.group.drainBuffer(); err != nil { // an indexed batch reads from Pebble
		return err
	}
	unindexed := b.changes
	b.changes = b.group.database.pebble.NewIndexedBatch()
	return errors.Join(b.changes.Apply(unindexed, nil), unindexed.Close())
}
