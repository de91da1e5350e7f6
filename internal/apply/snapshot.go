package apply

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// countedView lets a group's stop wait until user code has finished with a snapshot.
type countedView struct {
	session.View
	open *sync.WaitGroup
}

// Close implements io.Closer.
func (v countedView) Close() error {
	defer v.open.Done()
	return v.View.Close()
}

// captureSnapshot starts the task that writes a snapshot, or posts it back with the error.
func (m *Machine) captureSnapshot(work *task.SaveSnapshot) {
	work.CheckIndex = m.findCheckIndex(work.Snapshot.Position.Index)
	work.View, work.Err = m.openView(work)
	m.Sink.PostCompletion(task.ViewCaptured{Group: m.Group})
	if work.Err != nil {
		m.Sink.PostCompletion(work)
	} else {
		m.Sink.StartTask(work)
	}
}

// findCheckIndex returns the least index of a hash check that covers the current state, which is at index. A check at index
// itself does so only if the hash is still the same, because something other than Apply may have modified the state.
func (m *Machine) findCheckIndex(index uint64) uint64 {
	if m.haltErr == nil && m.lastCheck.Index == index {
		if hash, err := guard.CallForValue(m.computeHash); err == nil && hash == m.lastCheck.Hash {
			return index
		}
	}
	return index + 1
}

// openView returns a point-in-time view of the sessions and, unless work is for a checkpoint, of the state machine.
// The caller must close it if it is an io.Closer.
func (m *Machine) openView(work *task.SaveSnapshot) (io.WriterTo, error) {
	if m.haltErr != nil {
		return nil, m.haltErr
	}
	work.Snapshot.TrailingCount = work.Snapshot.Position.Index - min(m.commandIndex, work.Snapshot.Position.Index)
	if m.Database != nil {
		// Also for a full snapshot: a database that is behind the snapshot at a restart needs a Restore.
		durableIndex, err := m.syncDatabase()
		if err != nil {
			return nil, err
		}
		if work.Snapshot.DatabaseTagID, err = m.readTagID(); err != nil {
			return nil, err
		}
		if work.Snapshot.IsCheckpoint {
			header, err := m.selectCheckpoint(work, durableIndex)
			return bytes.NewReader(header), err
		}
	}
	view, err := m.openStateView(m.sessions.EncodeHeader())
	if err != nil {
		return nil, err
	}
	return view, nil
}

// openStateView returns a view that writes header, then the state.
func (m *Machine) openStateView(header []byte) (countedView, error) {
	state, err := guard.CallForValue(m.StateMachine.Snapshot)
	if err != nil {
		return countedView{}, fmt.Errorf("StateMachine.Snapshot: %w", err)
	}
	if state == nil {
		return countedView{}, errors.New("StateMachine.Snapshot returned a nil io.WriterTo")
	}
	m.openViews.Add(1)
	return countedView{View: session.View{Header: header, State: state}, open: &m.openViews}, nil
}

func (m *Machine) restore(work *task.Restore) {
	defer m.Sink.PostCompletion(work)
	openSnapshot := m.Storage.OpenSnapshot
	if work.KeepsState {
		openSnapshot = m.Storage.OpenSnapshotPrefix
	}
	reader, err := openSnapshot(m.Group.ID, &work.Snapshot)
	if err != nil {
		work.Err = err
		return
	}
	m.beginChange(work.Snapshot.Position.Term)
	work.Err = errors.Join(m.readSnapshot(work, interruptibleReader{reader, m.Group}), reader.Close())
	m.skipEvents(work.Snapshot.Position, work.Err)
	m.Group.RestoreReadCount.Store(0)
	if work.Err == nil {
		m.haltErr = nil
		m.Group.Feed.KeepRecords(m.Group.RestoredIndex.Load(), m.Group.AppliedIndex.Load())
		m.Group.RestoredIndex.Store(work.Snapshot.Position.Index)
		m.Group.AppliedIndex.Store(work.Snapshot.Position.Index)
	}
}

// interruptibleReader fails once group has stopped, so that the stop does not wait for the rest of a Restore.
type interruptibleReader struct {
	reader io.Reader
	group  *task.Group
}

func (r interruptibleReader) Read(data []byte) (int, error) {
	if r.group.GetView().Stopped {
		return 0, request.ErrClosed
	}
	r.group.RestoreReadCount.Add(1)
	return r.reader.Read(data)
}

func (m *Machine) readSnapshot(work *task.Restore, reader io.Reader) error {
	if err := m.sessions.ReadHeader(reader); err != nil {
		return err
	}
	if err := m.checkAppVersion(); err != nil {
		m.halt(err)
		return err
	}
	if !work.KeepsState || work.TermStart.ID != 0 { // otherwise the database's own tag may still apply
		if err := m.setTag(work.TermStart); err != nil {
			return err
		}
	}
	if work.KeepsState {
		return nil
	}
	m.resumeIndex = 0
	m.commandIndex = work.Snapshot.GetCommandIndex()
	m.checkpoint = nil
	var err error
	if work.Snapshot.StagedID != 0 {
		err = m.commitStaged(work)
	} else {
		err = guard.Call(func() error { return m.StateMachine.Restore(reader) })
	}
	if err == nil && m.Database != nil {
		_, err = m.syncDatabase()
	}
	if err == nil {
		m.checkRestoredTag()
		err = m.storeLabel(work.Snapshot.Membership.Lineage)
	}
	return err
}
