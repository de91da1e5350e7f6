package storage

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// entryChunkBytes is the size of one read of the log, and of one list of entries in a backup.
	entryChunkBytes = 1 << 20
	// maxRetainedEntryBytes bounds the entries that are held in memory, where a compaction cannot take them from a slow
	// writer. A longer log usually belongs to a stopped or halted replica, which does not compact.
	maxRetainedEntryBytes = 64 << 20
)

var (
	errEmptyReplica = errors.New("the host has none of its entries")
	errLogChanged   = errors.New("its log was truncated while it was being written")
	// ErrStateInDatabase says that a group has only a checkpoint, and no Export.
	ErrStateInDatabase = errors.New("its state is in the database of its PersistentStateMachine, " +
		"which only a running replica can read; start the group on one of its hosts")
)

// BackupScope says what a backup holds of one group.
type BackupScope uint8

// The scopes. A log is the latest snapshot and all later entries, committed or not.
const (
	ScopeStaleLog   BackupScope = iota // the log, which may lack committed entries
	ScopeCurrentLog                    // the log, which has every committed entry
	ScopeSnapshot                      // the snapshot alone, which covers every entry committed before the backup began
)

// groupCapture is a group's durable snapshot and log at one instant.
type groupCapture struct {
	BackupGroup
	log              *wal.Log
	state            wal.GroupState
	inline           []byte
	export           *Export        // or nil
	retainedChunks   [][]wire.Entry // the first entries after the snapshot
	maxRetainedBytes int
}

// captureGroup starts over if a snapshot, a compaction or a truncation interferes.
func (s *Storage) captureGroup(
	ctx context.Context, id wire.GroupID, scope BackupScope, export *Export, maxRetainedBytes int,
) (*groupCapture, error) {
	for ctx.Err() == nil {
		c := &groupCapture{
			BackupGroup: BackupGroup{ID: id, IsStale: scope == ScopeStaleLog}, log: s.Log, state: s.Log.GetGroupState(id),
			export: export, maxRetainedBytes: maxRetainedBytes,
		}
		if scope == ScopeSnapshot {
			c.state.LastIndex = 0
		}
		err := c.scanLog(ctx)
		state := s.Log.GetGroupState(id)
		if state.TruncationCount == c.state.TruncationCount && (err == nil || state.BaseIndex == c.state.BaseIndex) {
			return c, err
		}
	}
	return nil, ctx.Err()
}

// readSnapshot selects the later of the stored snapshot, if there is one, and the export.
func (c *groupCapture) readSnapshot() (err error) {
	if c.Snapshot, c.inline, err = c.log.ReadSnapshot(c.ID); err != nil && !errors.Is(err, wal.ErrUnavailable) {
		return err
	}
	if c.export != nil && c.export.snapshot.Position.Index >= c.Snapshot.Position.Index {
		c.Snapshot = c.export.snapshot
		c.inline = c.export.inline
	}
	c.Snapshot.Provenance = wire.Provenance{} // every replica of a restored group starts from this state
	c.Snapshot.DatabaseTagID = 0
	c.Last = c.Snapshot.Position
	return nil
}

func (c *groupCapture) recordEntry(entry *wire.Entry) {
	c.Last = entry.Position()
	if entry.Kind == wire.EntryMembership {
		c.Snapshot.Membership = wire.DecodeMembership(new(wire.NewDecoder(entry.Data)))
	}
}

func (c *groupCapture) scanLog(ctx context.Context) error {
	if err := c.readSnapshot(); err != nil {
		return err
	}
	entryBytes := 0
	err := c.visitEntries(c.Last.Index+1, func(entries []wire.Entry) error {
		for i := range entries {
			entryBytes += entries[i].Size()
			c.recordEntry(&entries[i])
		}
		if entryBytes <= c.maxRetainedBytes {
			c.retainedChunks = append(c.retainedChunks, entries)
		}
		return ctx.Err()
	})
	if err == nil && c.Snapshot.Membership == nil {
		return errEmptyReplica
	}
	return err
}

// visitEntries reads the captured log from index next to its end.
func (c *groupCapture) visitEntries(next uint64, visit func([]wire.Entry) error) error {
	for next <= c.state.LastIndex {
		entries, err := c.log.ReadEntries(c.ID, next, c.state.LastIndex, entryChunkBytes)
		if c.log.GetGroupState(c.ID).TruncationCount != c.state.TruncationCount {
			return errLogChanged
		}
		if err != nil {
			return err
		}
		if err = visit(entries); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
	return nil
}

func (c *groupCapture) writeGroup(backup *BackupWriter, payload io.Reader) error {
	if err := backup.writeGroup(c.BackupGroup, payload); err != nil {
		return err
	}
	next := c.Snapshot.Position.Index + 1
	for _, entries := range c.retainedChunks {
		if err := backup.writeEntries(entries); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
	return c.visitEntries(next, backup.writeEntries)
}

// LogDescription describes the durable log of a group.
type LogDescription struct {
	BackupGroup
	Replica    wire.ReplicaID
	IsDiverged bool
}

// DescribeLog reads the log of a group, which may be running. An empty replica is an error.
func (s *Storage) DescribeLog(ctx context.Context, id wire.GroupID) (LogDescription, error) {
	capture, err := s.captureGroup(ctx, id, ScopeStaleLog, nil, 0)
	if err != nil {
		return LogDescription{}, err
	}
	return LogDescription{capture.BackupGroup, capture.state.Replica, capture.state.Diverged}, nil
}

// IsGroupSmall reports whether the durable snapshot of a group and its later entries have at most maxBytes. A failed read
// counts as more.
func (s *Storage) IsGroupSmall(id wire.GroupID, maxBytes int) bool {
	snapshot, _, err := s.Log.ReadSnapshot(id)
	if err != nil && !errors.Is(err, wal.ErrUnavailable) || snapshot.IsCheckpoint || snapshot.Size > uint64(maxBytes) {
		return false
	}
	first, last, totalBytes := snapshot.Position.Index+1, s.Log.GetGroupState(id).LastIndex, int(snapshot.Size)
	if first > last {
		return true
	}
	entries, err := s.Log.ReadEntries(id, first, last, maxBytes)
	for i := range entries {
		totalBytes += entries[i].Size()
	}
	return err == nil && uint64(len(entries)) > last-first && totalBytes <= maxBytes
}

// BackUpGroup writes the durable data of a group, which may be running. It fails instead of writing damaged bytes.
// export is nil, or replaces the stored snapshot.
func (s *Storage) BackUpGroup(
	ctx context.Context, backup *BackupWriter, id wire.GroupID, scope BackupScope, export *Export,
) (BackupGroup, error) {
	for failedFile := uint64(0); ; {
		capture, err := s.captureGroup(ctx, id, scope, export, maxRetainedEntryBytes)
		if err != nil {
			return BackupGroup{}, err
		}
		if capture.Snapshot.IsCheckpoint {
			return BackupGroup{}, ErrStateInDatabase
		}
		payload := io.NopCloser(bytes.NewReader(capture.inline))
		if capture.Snapshot.File != 0 {
			payload, err = s.snapshots.OpenReader(id, capture.Snapshot)
		}
		if err == nil {
			return capture.BackupGroup, errors.Join(capture.writeGroup(backup, payload), payload.Close())
		}
		if capture.Snapshot.File == failedFile {
			return BackupGroup{}, err
		}
		failedFile = capture.Snapshot.File // a newer snapshot may have replaced it
	}
}
