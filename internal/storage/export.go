package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Export is a snapshot of a database that only a backup reads. The log does not name its file, so the next start
// deletes that.
type Export struct {
	group    wire.GroupID
	snapshot wire.Snapshot
	inline   []byte
}

// ExportDatabase writes and closes view. It computes the sessions from the log, because those of a halted state machine
// include entries that its database lacks.
func (s *Storage) ExportDatabase(ctx context.Context, group *task.Group, view task.DatabaseView) (*Export, error) {
	snapshot, header, err := s.replaySessions(group.ID, view.AppliedIndex)
	if err != nil {
		return nil, errors.Join(err, guard.Call(view.State.Close))
	}
	snapshot.File = 1 + rand.Uint64N(math.MaxUint64)
	work := &task.SaveSnapshot{
		Group: group, Snapshot: snapshot, View: contextView{ctx, session.View{Header: header, State: view.State}},
	}
	if err = s.saveSnapshot(work); err != nil {
		return nil, err
	}
	return &Export{group: group.ID, snapshot: work.Snapshot, inline: work.Inline}, nil
}

// DiscardExport deletes the file of export, which may be nil.
func (s *Storage) DiscardExport(export *Export) {
	if export != nil && export.snapshot.File != 0 {
		_ = s.snapshots.Remove(export.group, export.snapshot.File) // the next start deletes it if this fails
	}
}

// replaySessions describes a snapshot whose last command is at commandIndex, and returns its encoded sessions.
func (s *Storage) replaySessions(id wire.GroupID, commandIndex uint64) (wire.Snapshot, []byte, error) {
	c := &groupCapture{BackupGroup: BackupGroup{ID: id}, log: s.Log, state: s.Log.GetGroupState(id)}
	if err := c.readSnapshot(); err != nil {
		return wire.Snapshot{}, nil, err
	}
	// Entry 1 is never a command, so an empty database holds the state after it.
	lastIndex := max(commandIndex, c.Snapshot.Position.Index, 1)
	if commandIndex < c.Snapshot.GetCommandIndex() || lastIndex > c.state.LastIndex {
		return wire.Snapshot{}, nil, fmt.Errorf("its database has applied index %d, expected %d to %d",
			commandIndex, c.Snapshot.GetCommandIndex(), c.state.LastIndex)
	}
	sessions, err := s.readSessions(id, &c.Snapshot)
	if err != nil {
		return wire.Snapshot{}, nil, err
	}
	c.state.LastIndex = lastIndex
	err = c.visitEntries(c.Last.Index+1, func(entries []wire.Entry) error {
		for i := range entries {
			if c.recordEntry(&entries[i]); entries[i].Kind == wire.EntrySession {
				operation, decodeErr := session.DecodeOperation(entries[i].Data)
				if decodeErr != nil {
					return decodeErr
				}
				sessions.Record(c.Last, operation)
			}
		}
		return nil
	})
	snapshot := wire.Snapshot{Position: c.Last, Membership: c.Snapshot.Membership, TrailingCount: lastIndex - commandIndex}
	return snapshot, sessions.EncodeHeader(), err
}

func (s *Storage) readSessions(id wire.GroupID, snapshot *wire.Snapshot) (*session.Table, error) {
	sessions := &session.Table{}
	if snapshot.Position.Index == 0 {
		return sessions, nil
	}
	reader, err := s.OpenSnapshotPrefix(id, snapshot)
	if err != nil {
		return nil, err
	}
	return sessions, errors.Join(sessions.ReadHeader(reader), reader.Close())
}

// contextView stops writing once ctx is done.
type contextView struct {
	ctx context.Context
	session.View
}

// WriteTo implements io.WriterTo.
func (v contextView) WriteTo(writer io.Writer) (int64, error) {
	return v.View.WriteTo(ContextWriter{Context: v.ctx, Writer: writer})
}
