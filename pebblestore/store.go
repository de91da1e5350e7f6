package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// ErrUnavailable is the error of a read while a restore is unfinished, and after its deletion.
var ErrUnavailable = errors.New("pebblestore: the replica is being restored, or was deleted")

// Store is the state machine of one run of one group.
type Store struct {
	*groupState
	batch Batch
	// historyTag goes into the markers of the next batches.
	historyTag string
	// isApplying stays set after an ApplyBatch that has failed. lastChangeCount is changeCount after the last other one.
	isApplying       bool
	lastChangeCount  uint64
	lastDurableIndex durableIndex

	// isPartial, which readMutex guards, keeps readers away from a half restored state.
	isPartial bool
}

// durableIndex is the applied index that the tables had after flushCount flushes, and during cacheEpoch.
type durableIndex struct{ value, flushCount, cacheEpoch uint64 }

var (
	_ termraft.BatchApplier           = (*Store)(nil)
	_ termraft.PersistentStateMachine = (*Store)(nil)
	_ termraft.StagedReferencer       = (*Store)(nil)
	_ termraft.DiskUser               = (*Store)(nil)
	_ termraft.HistoryTagger          = (*Store)(nil)
)

// NewStore returns the state machine of group. Only one store of a group may be running.
func (d *Database) NewStore(group termraft.GroupID) *Store {
	s := &Store{groupState: d.getGroup(group)}
	s.batch.Reader = Reader{group: s.groupState, source: &s.batch}
	s.batch.tracked.compare = d.settings.Comparer.Compare
	index, err := readAppliedIndex(d.pebble, &s.keys) // LoadAppliedIndex reports an error
	s.isPartial = err != nil || index == partialIndex
	return s
}

// NewGroupConfig returns the configuration that starts the group with s, and deletes its keys with its replica.
func (s *Store) NewGroupConfig() termraft.GroupConfig {
	return termraft.GroupConfig{ID: s.id, StateMachine: s, OnDeleted: s.deleteKeys}
}

// View calls read with a consistent state, which is linearizable after a [termraft.Group.ReadBarrier].
func (s *Store) View(read func(*Reader) error) (err error) {
	if err := s.drainBuffer(); err != nil {
		return err
	}
	s.readMutex.RLock()
	if s.isPartial {
		s.readMutex.RUnlock()
		return ErrUnavailable
	}
	reader, release, err := s.pinState()
	s.readMutex.RUnlock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release()) }()
	return read(reader)
}

// Get is a [Store.View] of one key.
func (s *Store) Get(key []byte) ([]byte, error) {
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	if s.isPartial {
		return nil, ErrUnavailable
	}
	value, err := s.readStoredValue(key)
	return value, s.database.checkReadError(err)
}

func (s *Store) setPartial(isPartial bool) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.isPartial = isPartial
}

// ApplyBatch implements [termraft.BatchApplier]. It does not sync, because the log has the entries. It may store them in
// several batches, so those before a failed one may be stored.
func (s *Store) ApplyBatch(entries []termraft.Entry, values []any) (err error) {
	if s.isApplying || s.changeCount.Load() != s.lastChangeCount { // the ranges describe changes that are lost or replaced
		s.batch.tracked.ranges = nil
	}
	s.isApplying = true
	defer func() { s.batch.hooks, s.batch.entry = nil, termraft.Entry{} }()
	s.batch.resetChanges()
	for i, entry := range entries {
		s.batch.startEntry(entry)
		if values[i], err = s.database.options.Apply(&s.batch, entry); err != nil {
			return err
		}
		if i < len(entries)-1 && s.batch.isFull() {
			if err := s.storeBatch(); err != nil {
				return err
			}
			s.batch.resetChanges()
		}
	}
	if err := s.storeBatch(); err != nil {
		return err
	}
	s.isApplying, s.lastChangeCount = false, s.changeCount.Load()
	return nil
}

// storeBatch stores the batch with the index of its current entry, and runs its hooks.
func (s *Store) storeBatch() (err error) {
	s.database.reserve.recordBatch(s.batch.changes.Len(), s.database.flusher)
	if s.batch.isBufferable() {
		err = s.bufferChanges(s.batch.changes, s.batch.entry.Index, s.historyTag)
	} else if err = s.commitBatch(s.batch.entry.Index); err == nil {
		err = s.limitTombstones(s.batch.tombstoneCount)
	}
	if err != nil {
		return err
	}
	for _, hook := range s.batch.hooks {
		hook()
	}
	return nil
}

// Apply implements [termraft.StateMachine], for tests that replay a log. A host calls ApplyBatch instead.
func (s *Store) Apply(entry termraft.Entry) any {
	var values [1]any
	if err := s.ApplyBatch([]termraft.Entry{entry}, values[:]); err != nil {
		panic(err)
	}
	return values[0]
}

func (s *Store) commitBatch(appliedIndex uint64) error {
	return s.commitChanges(s.batch.changes, appliedIndex, s.historyTag)
}

// LoadAppliedIndex implements [termraft.PersistentStateMachine].
func (s *Store) LoadAppliedIndex() (uint64, error) {
	s.claimKeys()
	if err := s.drainBuffer(); err != nil {
		return 0, err
	}
	index, err := readAppliedIndex(s.database.pebble, &s.keys)
	if err == nil {
		s.setPartial(index == partialIndex) // another store of the group may have run since NewStore
	}
	return index, err
}

func readAppliedIndex(source pebble.Reader, keys *keySpace) (uint64, error) {
	switch encoded, err := readValue(source, keys.index); {
	case errors.Is(err, ErrNotFound):
		return 0, nil
	case err != nil:
		return 0, err
	default:
		return decodeAppliedIndex(encoded)
	}
}

func decodeAppliedIndex(encoded []byte) (uint64, error) {
	if len(encoded) != 8 {
		return 0, fmt.Errorf("the applied index has %d bytes, expected 8; the database is not one of pebblestore", len(encoded))
	}
	return binary.BigEndian.Uint64(encoded), nil
}

// SyncState implements [termraft.PersistentStateMachine]. It waits only for a label or a restored state. Other batches
// become durable within about 5 s, or with [Database.Flush].
func (s *Store) SyncState() (index uint64, err error) {
	d := s.database
	if err := s.syncRequiredBatches(); err != nil {
		return 0, err
	}
	index, err = s.getDurableIndex()
	d.reserve.refillFiles()
	return index, errors.Join(err, d.checkFiles())
}

func (s *Store) syncRequiredBatches() error {
	if s.database.settings.DisableWAL {
		return s.database.flusher.waitForFlush(s.requiredPosition)
	}
	return s.database.syncLog()
}

// getDurableIndex searches the tables only if they may have changed, since the host asks several times between two flushes.
func (s *Store) getDurableIndex() (uint64, error) {
	// A new epoch follows each excision.
	current := durableIndex{flushCount: s.database.flusher.flushCount.Load(), cacheEpoch: s.cacheEpoch.Load(), value: s.lastDurableIndex.value}
	if current == s.lastDurableIndex && s.database.settings.DisableWAL {
		return current.value, nil
	}
	var err error
	if current.value, err = s.readDurableIndex(); err == nil {
		s.lastDurableIndex = current
	}
	return current.value, err
}

func (s *Store) readDurableIndex() (index uint64, err error) {
	iterator, err := s.database.pebble.NewIter(&pebble.IterOptions{
		LowerBound: s.keys.index, UpperBound: s.keys.prefix, OnlyReadGuaranteedDurable: s.database.settings.DisableWAL,
	})
	if err != nil {
		return 0, err
	}
	if iterator.SeekPrefixGE(s.keys.index) {
		index, err = decodeAppliedIndex(iterator.Value())
	}
	return index, errors.Join(err, iterator.Close())
}

// LoadLabel implements [termraft.DatabaseLabeler].
func (s *Store) LoadLabel() (string, error) {
	s.claimKeys()
	label, err := readValue(s.database.pebble, s.keys.label)
	if errors.Is(err, ErrNotFound) {
		return "", nil
	}
	return string(label), err
}

// StoreLabel implements [termraft.DatabaseLabeler].
func (s *Store) StoreLabel(label string) error {
	if stored, err := s.LoadLabel(); err != nil || stored == label { // an unchanged label needs no flush
		return err
	}
	if err := s.drainBuffer(); err != nil {
		return err
	}
	if (s.isFreshlyIngested || s.hasLargeStagedSnapshot() || s.mustAvoidFlush()) && s.ingestLabel(label) == nil { // a batch may still use the reserve
		return nil
	}
	err := s.database.runWrite(func() error {
		changes := s.database.pebble.NewBatch()
		return errors.Join(changes.Set(s.keys.label, []byte(label), nil), s.commitUnsynced(changes))
	})
	s.requiredPosition = s.writtenPosition
	return err
}

// SetHistoryTag implements [termraft.HistoryTagger].
func (s *Store) SetHistoryTag(tag string) { s.historyTag = tag }

// LoadHistoryTag implements [termraft.HistoryTagger].
func (s *Store) LoadHistoryTag() (string, error) {
	if err := s.drainBuffer(); err != nil {
		return "", err
	}
	index, indexErr := readAppliedIndex(s.database.pebble, &s.keys)
	last, chainErr := verifyChain(s.database.pebble, &s.keys)
	return last.getTag(index), errors.Join(indexErr, chainErr)
}

// SetDisk implements [termraft.DiskUser]. All tables of the database are then written within the host's budget.
func (s *Store) SetDisk(disk *termraft.Disk) { s.database.disk.Store(disk) }
