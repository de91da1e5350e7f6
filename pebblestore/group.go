package pebblestore

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// groupState is shared by all stores of one group. It keeps the cache of values equal to the database.
type groupState struct {
	database *Database
	id       termraft.GroupID
	keys     keySpace
	buffer   writeBuffer

	// A drain of buffer changes chain, writtenPosition and isFreshlyIngested, so one must precede any other use of them.
	chain chain
	// writtenPosition is the flusher's position of the last batch, and requiredPosition that of the last one that SyncState
	// must make durable.
	writtenPosition, requiredPosition uint64
	// isFreshlyIngested says that no batch has followed the last ingestion of a state.
	isFreshlyIngested bool
	// isUnclaimed says that the keys are from before Open, and that no run has read them.
	isUnclaimed atomic.Bool

	// readMutex is held by each read that may run beside the store's goroutine, until it has its value or its iterator.
	readMutex  sync.RWMutex
	cacheEpoch atomic.Uint64
	// changeCount is odd from before a change of the database until the cache has it too. Reads bypass the cache meanwhile.
	changeCount atomic.Uint64
}

func (d *Database) getGroup(id termraft.GroupID) *groupState {
	d.groupMutex.Lock()
	defer d.groupMutex.Unlock()
	if d.groups[id] == nil {
		d.groups[id] = &groupState{database: d, id: id, keys: newKeySpace(id)}
		d.groups[id].invalidateCache()
	}
	return d.groups[id]
}

func (g *groupState) invalidateCache() { g.cacheEpoch.Store(g.database.lastCacheEpoch.Add(1)) }

func (g *groupState) makeCacheKey(key []byte) cacheKey {
	return g.database.values.makeKey(g.cacheEpoch.Load(), key)
}

// readStoredValue may run concurrently with a change.
func (g *groupState) readStoredValue(key []byte) ([]byte, error) {
	d, changeCount := g.database, g.changeCount.Load()
	isUnchanged := func() bool { return changeCount%2 == 0 && g.changeCount.Load() == changeCount }
	cached := g.makeCacheKey(key)
	if value := d.values.copyValue(cached); value != nil && isUnchanged() {
		return value, nil
	}
	fullKey := slices.Concat(g.keys.prefix, key)
	value, isBuffered, err := g.readBufferedValue(fullKey)
	if !isBuffered {
		value, err = readValue(d.pebble, fullKey)
	}
	if err == nil {
		d.values.addValue(cached, value, isUnchanged)
	}
	return value, err
}

// runChange calls change, which must also update or invalidate the cache. Only the running store of the group may call it.
func (g *groupState) runChange(change func() error) error {
	g.changeCount.Add(1)
	err := g.database.runWrite(change)
	if err == nil { // otherwise the database has failed, and the cache may differ from it
		g.changeCount.Add(1)
	}
	return err
}

// commitChanges stores changes with appliedIndex and historyTag, and closes them.
func (g *groupState) commitChanges(changes *pebble.Batch, appliedIndex uint64, historyTag string) error {
	if err := g.drainBuffer(); err != nil {
		return err
	}
	return g.runChange(func() error {
		g.updateCache(changes)
		return g.commitWithMarker(changes, appliedIndex, historyTag)
	})
}

// commitWithMarker must be called through runWrite.
func (g *groupState) commitWithMarker(changes *pebble.Batch, appliedIndex uint64, historyTag string) error {
	marker := encodeMarker(appliedIndex, historyTag)
	if err := errors.Join(changes.Set(g.keys.index, marker[:8], nil), g.chain.appendBatch(changes, &g.keys, marker)); err != nil {
		return err
	}
	return g.commitUnsynced(changes)
}

// commitUnsynced must be called through runWrite.
func (g *groupState) commitUnsynced(changes *pebble.Batch) (err error) {
	g.isFreshlyIngested = false
	g.writtenPosition, err = g.database.flusher.commitBatch(changes)
	return err
}

func (g *groupState) updateCache(changes *pebble.Batch) {
	values := g.database.values
	for _, record := range iterateRecords(changes.Reader(), 0) {
		if !bytes.HasPrefix(record.key, g.keys.prefix) {
			continue
		}
		switch cached := g.makeCacheKey(record.key[len(g.keys.prefix):]); record.kind { //nolint:exhaustive // the others have no known value
		case pebble.InternalKeyKindSet:
			values.updateValue(cached, record.value)
		case pebble.InternalKeyKindRangeDelete:
			g.invalidateCache()
		default:
			values.removeValue(cached)
		}
	}
}
