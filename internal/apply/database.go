package apply

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Database is a state machine that stores its state, together with the index of its last command.
type Database interface {
	LoadAppliedIndex() (uint64, error)
	SyncState() (uint64, error)
}

// checkpoint is the library's own part of the state at one index.
type checkpoint struct {
	snapshot wire.Snapshot
	header   []byte
	// appendedBytes is task.SaveSnapshot.AppendedBytes at the index of snapshot.
	appendedBytes uint64
}

// readDatabase reads the label even if the index is unreadable, for CheckOwner.
func (m *Machine) readDatabase() (index uint64, stored label, err error) {
	m.hasReadDatabase = true
	index, indexErr := guard.CallForValue(m.Database.LoadAppliedIndex)
	if stored, err = m.loadLabel(); indexErr != nil {
		err = fmt.Errorf("PersistentStateMachine.LoadAppliedIndex: %w", indexErr)
	}
	return index, stored, err
}

func (m *Machine) loadDatabase(work *task.LoadDatabase) {
	m.Storage.SetDatabase(m.Group.ID, true)
	index, stored, err := m.readDatabase()
	if err == nil && index != 0 { // an empty database fits every log
		err = m.loadTag(work, index, stored)
	}
	if err == nil {
		err = m.loadStaged(work)
	}
	if err != nil {
		m.halt(err)
		return
	}
	work.Lineage = stored.lineage
	if m.Histories != nil && stored != (label{}) {
		work.History = m.Histories.CompareHistory(stored.historyID, m.Group.ID, index)
	}
	m.commandIndex = index
	m.resumeIndex = index + 1
	work.AppliedIndex = index
	m.Sink.PostCompletion(work)
}

// replayEntry passes an entry that the database already has to the sessions alone.
func (m *Machine) replayEntry(entry *wire.Entry) {
	if entry.Kind == wire.EntrySession {
		if _, _, err := m.recordSessionEntry(entry); err != nil {
			m.halt(fmt.Errorf("apply entry %d: %w", entry.Index, err))
			return
		}
	}
	m.Group.AppliedIndex.Store(entry.Index)
}

// syncDatabase halts the machine after an error, because a sync that is repeated can succeed without the lost writes.
func (m *Machine) syncDatabase() (durableIndex uint64, err error) {
	if durableIndex, err = guard.CallForValue(m.Database.SyncState); err != nil {
		err = fmt.Errorf("PersistentStateMachine.SyncState: %w", err)
		m.halt(err)
	}
	return durableIndex, err
}

// selectCheckpoint returns the sessions of a checkpoint whose commands end by durableIndex, and updates work to
// describe it. Sessions cannot be rewound, so for a database that syncs with a lag it keeps one for a later call.
func (m *Machine) selectCheckpoint(work *task.SaveSnapshot, durableIndex uint64) (header []byte, err error) {
	earlier := m.checkpoint
	if earlier != nil && earlier.snapshot.GetCommandIndex() > durableIndex {
		return nil, task.ErrDatabaseBehind
	}
	header = m.sessions.EncodeHeader()
	if m.commandIndex <= durableIndex {
		m.checkpoint = nil
		return header, nil
	}
	m.checkpoint = &checkpoint{snapshot: work.Snapshot, header: header, appendedBytes: work.AppendedBytes}
	if earlier == nil {
		return nil, task.ErrDatabaseBehind
	}
	earlier.snapshot.File = work.Snapshot.File
	work.Snapshot, work.AppendedBytes = earlier.snapshot, earlier.appendedBytes
	return earlier.header, nil
}

// openDatabaseView asks the database for its index, because a call that has halted the machine may have stored some of
// its entries.
func (m *Machine) openDatabaseView(work *task.OpenDatabaseView) {
	var view task.DatabaseView
	if view.AppliedIndex, view.Err = guard.CallForValue(m.Database.LoadAppliedIndex); view.Err == nil {
		view.State, view.Err = m.openStateView(nil)
	}
	select {
	case work.Result <- view:
	case <-work.Cancelled:
		if view.Err == nil {
			_ = guard.Call(view.State.Close) // no caller is left to take the error
		}
	}
}
