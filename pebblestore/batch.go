package pebblestore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/lorimer-scheduling/termraft"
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
	// hasMerge and hasRangeDeletion may also describe records that have been rolled back.
	hasMerge, hasRangeDeletion bool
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
func (b *Batch) Set(key, value []byte) error { return b.changes.Set(b.makeKey(key), value, nil) }

// Merge combines value with that of key. Pebble's default operator appends it.
func (b *Batch) Merge(key, value []byte) error {
	b.hasMerge = true
	return b.changes.Merge(b.makeKey(key), value, nil)
}

// Delete removes key, if it exists.
func (b *Batch) Delete(key []byte) error { return b.changes.Delete(b.makeKey(key), nil) }

// DeleteRange removes the keys from start to before end. A nil end is no bound.
func (b *Batch) DeleteRange(start, end []byte) error {
	b.hasRangeDeletion = true
	lower, upper := b.group.keys.makeRange(start, end)
	return b.changes.DeleteRange(lower, upper, nil)
}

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
	encoded := bytes.Clone(b.changes.Repr()[:b.entryStart.byteCount])
	batchrepr.SetCount(encoded, b.entryStart.recordCount)
	b.replaceChanges() // a Scan may still read the old batch, so that is not closed
	return b.changes.SetRepr(encoded)
}

func (b *Batch) resetChanges() {
	b.replaceChanges()
	b.hasMerge, b.hasRangeDeletion = false, false
}

func (b *Batch) replaceChanges() {
	b.changes = b.group.database.pebble.NewBatch()
	b.index.clearOffsets()
}

func (b *Batch) isBufferable() bool {
	return !b.hasMerge && !b.hasRangeDeletion && b.changes.Len() <= min(b.group.database.drainer.groupLimitBytes, maxBufferedBatchBytes)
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
	if !b.hasRangeDeletion && !b.group.database.hasCustomComparer {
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
