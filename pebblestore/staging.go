package pebblestore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
)

// Each staged snapshot is a tableSet in stagingDirectory. Its name has the group, the id, the applied index and the number
// of tables. Any other name is that of an unfinished one.
const (
	stagingDirectory = "staged"
	stagedNameFormat = "group-%d-id-%d-index-%d-tables-%d"
)

type stagedKey struct {
	group termraft.GroupID
	id    uint64
}

type stagedSnapshot struct {
	tableSet
	appliedIndex uint64
	// isFromEarlierRun says that the files may have been damaged since they were written.
	isFromEarlierRun bool
}

type staging struct {
	directory      directory
	temporaryCount atomic.Uint64

	mutex     sync.Mutex
	snapshots map[stagedKey]stagedSnapshot
}

// loadSnapshots removes the unfinished ones.
func (s *staging) loadSnapshots() error {
	names, err := s.directory.fs.List(s.directory.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		key, found := stagedKey{}, stagedSnapshot{tableSet: tableSet{directory: s.directory.getChild(name)}, isFromEarlierRun: true}
		if _, parseErr := fmt.Sscanf(name, stagedNameFormat, &key.group, &key.id, &found.appliedIndex, &found.tableCount); parseErr == nil {
			s.snapshots[key] = found
		} else {
			err = errors.Join(err, s.directory.fs.RemoveAll(found.directory.path))
		}
	}
	return err
}

func (s *staging) createTemporaryDirectory() (directory, error) {
	temporary := s.directory.getChild(fmt.Sprint("temporary-", s.temporaryCount.Add(1)))
	if err := s.directory.ensureExists(); err != nil {
		return temporary, err
	}
	return temporary, temporary.fs.MkdirAll(temporary.path, 0o755)
}

// addSnapshot renames the temporary directory of snapshot.
func (s *staging) addSnapshot(key stagedKey, snapshot stagedSnapshot) error {
	if err := errors.Join(s.removeSnapshot(key), snapshot.directory.syncEntries()); err != nil {
		return err
	}
	name := fmt.Sprintf(stagedNameFormat, key.group, key.id, snapshot.appliedIndex, snapshot.tableCount)
	if err := s.directory.renameEntry(s.directory.fs.PathBase(snapshot.directory.path), name); err != nil {
		return err
	}
	snapshot.directory = s.directory.getChild(name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots[key] = snapshot
	return nil
}

func (s *staging) findSnapshot(key stagedKey) (snapshot stagedSnapshot, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot, isFound = s.snapshots[key]
	return snapshot, isFound
}

func (s *staging) listIDs(group termraft.GroupID) (ids []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range maps.Keys(s.snapshots) {
		if key.group == group {
			ids = append(ids, key.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *staging) removeSnapshot(key stagedKey) error {
	snapshot, isFound := s.findSnapshot(key)
	if !isFound {
		return nil
	}
	if err := errors.Join(s.directory.fs.RemoveAll(snapshot.directory.path), s.directory.syncEntries()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.snapshots, key)
	return nil
}

func (s *staging) removeGroup(group termraft.GroupID) (err error) {
	for _, id := range s.listIDs(group) {
		err = errors.Join(err, s.removeSnapshot(stagedKey{group, id}))
	}
	return err
}

// StageSnapshot implements [termraft.StagedRestorer].
func (s *Store) StageSnapshot(id uint64, estimatedBytes int64, input io.Reader) error {
	d := s.database
	reservation, err := d.disk.Load().ReserveSpace(d.directory.path, estimatedBytes)
	if isVolumeFull(err) {
		return err
	} else if err == nil { // otherwise the host cannot measure the volume, but the writer still does
		defer reservation.Release()
	}
	decoder := snapshotDecoder{reader: bufio.NewReaderSize(input, chunkBytes), keys: &s.keys}
	if err := decoder.readHeader(); err != nil {
		return err
	}
	writer, err := s.writeTables(&decoder, nil, reservation)
	if err != nil {
		return err
	}
	if err = decoder.checkEnd(); err == nil {
		err = d.staging.addSnapshot(stagedKey{s.id, id}, stagedSnapshot{tableSet: writer.tableSet, appliedIndex: decoder.appliedIndex})
	}
	if err != nil {
		return errors.Join(err, writer.removeFiles())
	}
	return nil
}

// EncodeStagedReference implements [termraft.StagedReferencer].
func (*Store) EncodeStagedReference(id uint64) []byte { return encodeReference(id) }

// CommitStaged implements [termraft.StagedRestorer].
func (s *Store) CommitStaged(id uint64) error {
	key, encodedID := stagedKey{s.id, id}, binary.BigEndian.AppendUint64(nil, id)
	committedID, err := readValue(s.database.pebble, s.keys.stagedID)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if !bytes.Equal(committedID, encodedID) {
		snapshot, isFound := s.database.staging.findSnapshot(key)
		if !isFound {
			return fmt.Errorf("snapshot %d is not staged: %w", id, fs.ErrNotExist)
		}
		if err := s.switchToSnapshot(snapshot, encodedID); isDamage(err) && s.database.failure.Load() == nil {
			return errors.Join(fmt.Errorf("the staged snapshot %d is damaged: %w", id, fs.ErrNotExist), err, s.DiscardStaged(id))
		} else if err != nil {
			return err
		}
	}
	if err := s.syncRequiredBatches(); err != nil {
		return err
	}
	return s.DiscardStaged(id)
}

// isSmall returns false after an error, which a later read reports.
func (s stagedSnapshot) isSmall() bool {
	info, err := s.directory.fs.Stat(s.listPaths()[0])
	return err == nil && s.tableCount == 1 && info.Size() <= maxSmallStateBytes
}

func (g *groupState) hasLargeStagedSnapshot() bool {
	return slices.ContainsFunc(g.database.staging.listIDs(g.id), func(id uint64) bool {
		snapshot, isFound := g.database.staging.findSnapshot(stagedKey{g.id, id})
		return isFound && !snapshot.isSmall()
	})
}

func (s *Store) switchToSnapshot(snapshot stagedSnapshot, encodedID []byte) (err error) {
	paths := snapshot.listPaths()
	if snapshot.isSmall() && s.isSmall() && !s.mustAvoidFlush() {
		if err := errors.Join(s.startClearingBatch(), s.database.readTable(paths[0], s.addToBatch)); err != nil {
			return err
		}
		return s.commitRestoredBatch(snapshot.appliedIndex, encodedID)
	}
	for _, path := range paths {
		if snapshot.isFromEarlierRun && err == nil {
			err = s.database.readTable(path, func(_, _ []byte) error { return nil })
		}
	}
	if err != nil {
		return err
	}
	return s.ingestTables(snapshot.tableSet, snapshot.appliedIndex, encodedID)
}

// ListStaged implements [termraft.StagedRestorer].
func (s *Store) ListStaged() ([]uint64, error) { return s.database.staging.listIDs(s.id), nil }

// DiscardStaged implements [termraft.StagedRestorer].
func (s *Store) DiscardStaged(id uint64) error {
	return s.database.staging.removeSnapshot(stagedKey{s.id, id})
}
