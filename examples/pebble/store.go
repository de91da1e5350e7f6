package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// A command is its operation, the length of the key, the key and the value.
const (
	operationSet byte = iota
	operationAppend
)

func encodeCommand(operation byte, key string, value []byte) []byte {
	command := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(key)+len(value)), operation)
	return append(append(binary.AppendUvarint(command, uint64(len(key))), key...), value...)
}

// store is the state machine of one group. The groups of a host share one database, and so its syncs and its cache.
// A group's id is the database key of its applied index, and with one more byte the prefix of its values or
// the key of its label.
type store struct {
	database                      *pebble.DB
	indexKey, keyPrefix, keyLimit []byte
	labelKey                      []byte

	// restoreMutex keeps readers away from a half restored state.
	restoreMutex sync.RWMutex
	isPartial    bool
	keyBuffer    []byte
}

var (
	_ termraft.BatchApplier           = (*store)(nil)
	_ termraft.PersistentStateMachine = (*store)(nil)
	_ termraft.DatabaseLabeler        = (*store)(nil)
)

func newStore(database *pebble.DB, group termraft.GroupID) *store {
	makeKey := func(suffix ...byte) []byte {
		return append(binary.BigEndian.AppendUint64(nil, uint64(group)), suffix...)
	}
	return &store{
		database: database, indexKey: makeKey(), keyPrefix: makeKey(0), keyLimit: makeKey(1), labelKey: makeKey(2),
	}
}

// ApplyBatch writes entries and the last index atomically. It does not sync, because the log has the entries.
func (s *store) ApplyBatch(entries []termraft.Entry, _ []any) error {
	batch := s.database.NewBatch()
	for _, entry := range entries {
		if err := s.addCommand(batch, entry.Data); err != nil {
			return err
		}
	}
	return s.commitBatch(batch, entries[len(entries)-1].Index)
}

// Apply is for tests that replay a log. A host calls ApplyBatch instead.
func (s *store) Apply(entry termraft.Entry) any {
	if err := s.ApplyBatch([]termraft.Entry{entry}, nil); err != nil {
		panic(err)
	}
	return nil
}

func (s *store) addCommand(batch *pebble.Batch, command []byte) error {
	keyLength, lengthBytes := binary.Uvarint(command[1:])
	content := command[1+lengthBytes:]
	s.keyBuffer = append(append(s.keyBuffer[:0], s.keyPrefix...), content[:keyLength]...)
	switch command[0] {
	case operationSet:
		return batch.Set(s.keyBuffer, content[keyLength:], nil)
	case operationAppend:
		return batch.Merge(s.keyBuffer, content[keyLength:], nil)
	}
	return fmt.Errorf("operation %d is unknown to this build", command[0])
}

func (s *store) commitBatch(batch *pebble.Batch, appliedIndex uint64) error {
	if err := batch.Set(s.indexKey, binary.BigEndian.AppendUint64(nil, appliedIndex), nil); err != nil {
		return err
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

func (s *store) LoadAppliedIndex() (uint64, error) {
	encoded, err := s.readKey(s.indexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(encoded), nil
}

// SyncState syncs Pebble's own log, and with it every earlier batch.
func (s *store) SyncState() (uint64, error) {
	if err := s.database.LogData(nil, pebble.Sync); err != nil {
		return 0, err
	}
	return s.LoadAppliedIndex()
}

func (s *store) LoadLabel() (string, error) {
	label, err := s.readKey(s.labelKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return "", nil
	}
	return string(label), err
}

func (s *store) StoreLabel(label string) error {
	return s.database.Set(s.labelKey, []byte(label), pebble.NoSync)
}

// deleteState deletes the index and the values, so that a later group with this id can start empty.
func (s *store) deleteState() {
	s.setPartial(true) // a read may have passed its barrier
	if err := s.database.DeleteRange(s.indexKey, s.keyLimit, pebble.Sync); err != nil {
		log.Printf("delete the state of a group: %v", err)
	}
}

// readValue is linearizable after a ReadBarrier.
func (s *store) readValue(key string) ([]byte, error) {
	s.restoreMutex.RLock()
	defer s.restoreMutex.RUnlock()
	if s.isPartial {
		return nil, errors.New("the replica is being restored, or was deleted")
	}
	return s.readKey(append(bytes.Clone(s.keyPrefix), key...))
}

func (s *store) readKey(key []byte) ([]byte, error) {
	value, closer, err := s.database.Get(key)
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
