package pebblestore

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// partialIndex is the applied index of a group whose state was deleted for a restore. It fits no log.
const partialIndex = math.MaxUint64

// maxSmallStateBytes is the size up to which a state is restored by a batch. Tables of their own would give
// thousands of small groups as many files and syncs.
const maxSmallStateBytes = 256 << 10

// minPreloadedBytes is the size from which a restore adds a value to the cache. Smaller ones would double its CPU time.
const minPreloadedBytes = 512

// Restore implements [termraft.StateMachine]. It replaces the state atomically. If the new state does not fit beside the old
// one, it deletes the old one and fails with ENOSPC, and the host then repeats it.
func (s *Store) Restore(input io.Reader) error {
	decoder := snapshotDecoder{reader: bufio.NewReader(input), keys: &s.keys}
	if err := decoder.readHeader(); err != nil {
		return err
	}
	if decoder.isReference {
		return s.CommitStaged(decoder.stagedID)
	}
	if err := s.startClearingBatch(); err != nil {
		return err
	}
	isComplete, err := decoder.readRecords(maxSmallStateBytes, s.addToBatch)
	if err != nil {
		return err
	}
	if isComplete && s.isSmall() && !s.mustAvoidFlush() {
		return s.commitRestoredBatch(decoder.appliedIndex, nil)
	}
	writer, err := s.writeTables(&decoder, s.batch.changes, nil)
	if err == nil {
		err = errors.Join(s.ingestTables(writer.tableSet, decoder.appliedIndex, nil), writer.removeFiles())
	}
	if isVolumeFull(err) {
		err = errors.Join(err, s.discardState())
	}
	return err
}

func (s *Store) addToBatch(key, value []byte) error { return s.batch.changes.Set(key, value, nil) }

// startClearingBatch starts a batch that deletes all values of the group.
func (s *Store) startClearingBatch() error {
	s.batch.resetChanges()
	return s.batch.addTombstone(pebble.KeyRange{Start: s.keys.prefix, End: s.keys.limit})
}

// commitRestoredBatch stores stagedID, which is nil unless the state was staged.
func (s *Store) commitRestoredBatch(appliedIndex uint64, stagedID []byte) error {
	if err := errors.Join(s.batch.changes.Set(s.keys.stagedID, stagedID, nil), s.commitBatch(appliedIndex)); err != nil {
		return err
	}
	s.requiredPosition = s.writtenPosition
	s.setPartial(appliedIndex == partialIndex)
	return nil
}

// writeTables returns a temporary directory with the applied index, the values that firstRecords sets, and the rest of
// the snapshot. firstRecords may be nil. It changes nothing else, and leaves nothing after an error.
func (g *groupState) writeTables(decoder *snapshotDecoder, firstRecords *pebble.Batch, reservation *termraft.SpaceReservation) (*tableSetWriter, error) {
	temporary, err := g.database.staging.createTemporaryDirectory()
	if err != nil {
		return nil, err
	}
	writer := &tableSetWriter{tableSet: tableSet{directory: temporary}, database: g.database, reservation: reservation}
	writer.cacheEpoch = g.database.lastCacheEpoch.Add(1)
	addValue := func(key, value []byte) error {
		if values := g.database.values; len(value) >= minPreloadedBytes {
			values.updateValue(values.makeKey(writer.cacheEpoch, key[len(g.keys.prefix):]), value)
		}
		return writer.addRecord(key, value)
	}
	err = writer.addRecord(g.keys.index, encodeMarker(decoder.appliedIndex, ""))
	if firstRecords != nil {
		for records := firstRecords.Reader(); len(records) > 0 && err == nil; {
			kind, key, value, _, readErr := records.Next()
			if err = readErr; kind == pebble.InternalKeyKindSet {
				err = addValue(key, value)
			}
		}
	}
	if err == nil {
		_, err = decoder.readRecords(math.MaxInt64, addValue)
	}
	if err = errors.Join(err, writer.finishTable()); err != nil {
		return nil, errors.Join(err, writer.removeFiles())
	}
	return writer, nil
}

// ingestTables durably replaces all keys of the group by those of tables, a new chain, the label and stagedID.
func (s *Store) ingestTables(tables tableSet, appliedIndex uint64, stagedID []byte) error {
	label, err := s.LoadLabel()
	if err != nil {
		return err
	}
	newChain, writer := startChain(), &tableSetWriter{tableSet: tables, database: s.database}
	for _, record := range [][2][]byte{
		{s.keys.limit, nil}, {s.keys.makeMarker(newChain.serial), encodeMarker(appliedIndex, s.historyTag)},
		{s.keys.label, []byte(label)}, {s.keys.stagedID, stagedID},
	} {
		if err == nil {
			err = writer.addRecord(record[0], record[1])
		}
	}
	if err := errors.Join(err, writer.finishTable()); err != nil {
		return err
	}
	if err := s.runExcision(func(span pebble.KeyRange) error {
		_, err := s.database.pebble.IngestAndExcise(context.Background(), writer.listPaths(), nil, nil, span)
		if err == nil && tables.cacheEpoch != 0 {
			s.cacheEpoch.Store(tables.cacheEpoch)
		}
		return err
	}); err != nil {
		return err
	}
	s.chain, s.isFreshlyIngested = newChain, true
	s.setPartial(appliedIndex == partialIndex)
	return nil
}

// ingestLabel stores the label that precedes or follows a restore durably, without a flush. During the rebuild of a host, those small
// flushes would keep the compaction of level 0 busy, and double the writes.
func (g *groupState) ingestLabel(label string) (err error) {
	d := g.database
	writer := &tableSetWriter{database: d}
	if writer.directory, err = d.staging.createTemporaryDirectory(); err != nil {
		return err
	}
	defer func() { _ = writer.removeFiles() }() // the next Open removes the rest
	if err := errors.Join(writer.addRecord(g.keys.label, []byte(label)), writer.finishTable()); err != nil {
		return err
	}
	failure := d.runWrite(func() error {
		err = d.pebble.Ingest(context.Background(), writer.listPaths())
		return nil
	})
	return errors.Join(failure, err)
}

// runExcision calls excise with all keys of the group. An error of excise leaves the database unchanged.
func (g *groupState) runExcision(excise func(pebble.KeyRange) error) (err error) {
	if err := g.drainBuffer(); err != nil {
		return err
	}
	// Pebble would flush the group's keys too, but hold up the commits of all groups meanwhile.
	if flusher := g.database.flusher; g.writtenPosition > flusher.estimateFlushedPosition() {
		if err := flusher.waitForFlush(g.writtenPosition); err != nil {
			return err
		}
	}
	g.database.flusher.measureFreeBytes() // an excision starts the compactions of blob files
	// Pebble removes the old keys before it publishes the sequence number of the ingested ones, so a read would find neither.
	g.readMutex.Lock()
	defer g.readMutex.Unlock()
	failure := g.runChange(func() error {
		g.invalidateCache()
		err = excise(pebble.KeyRange{Start: g.keys.index, End: g.keys.end})
		return nil
	})
	return errors.Join(failure, err)
}

func (g *groupState) estimateStoredBytes() uint64 {
	byteCount, _ := g.database.pebble.EstimateDiskUsage(g.keys.index, g.keys.end) // the next read reports an error
	return byteCount
}

func (g *groupState) isSmall() bool { return g.estimateStoredBytes() <= maxSmallStateBytes }

// mustAvoidFlush reports whether a flush does not fit, and an ingestion of the group's keys would need none.
func (g *groupState) mustAvoidFlush() bool {
	flusher := g.database.flusher
	return !flusher.hasSpaceForFlush() && g.drainBuffer() == nil && g.writtenPosition <= flusher.estimateFlushedPosition()
}

// discardState frees the space of the state for its replacement, and keeps the label.
func (s *Store) discardState() error {
	s.setPartial(true)
	if err := errors.Join(s.startClearingBatch(), s.commitRestoredBatch(partialIndex, nil)); err != nil {
		return err
	}
	s.database.reclaimer.addGroup(s.groupState) // its compaction begins with a flush
	return nil
}
