// Package apply runs state machines outside the event loop.
package apply

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StateMachine is the user's replicated state.
type StateMachine interface {
	Apply(position wire.Position, data []byte) any
	Snapshot() (io.WriterTo, error)
	Restore(reader io.Reader) error
}

// Sink takes what a Machine produces. Its methods must not block.
type Sink interface {
	// PostCompletion passes completion to the loop.
	PostCompletion(completion task.Completion)
	// PostApplied tells the loop that group's AppliedIndex has advanced.
	PostApplied(group *task.Group)
	// StartTask runs work in the background, then passes it to the loop.
	StartTask(work task.Task)
}

// Machine carries out the loop's apply items for one group. It does nothing in the background.
type Machine struct {
	Group        *task.Group
	StateMachine StateMachine
	Storage      *storage.Storage
	Sink         Sink

	sessions  session.Table
	haltErr   error
	openViews sync.WaitGroup
}

// Run carries out items in order. Calls must not overlap. Entries are skipped once the group has stopped. If Apply
// calls runtime.Goexit, the goroutine ends after the last item.
func (m *Machine) Run(items []task.ApplyItem) {
	for len(items) > 0 {
		count := 1
		switch item := &items[0]; {
		case item.Restore != nil:
			m.restore(item.Restore)
		case item.Capture != nil:
			m.capture(item.Capture)
		case m.haltErr == nil:
			count = m.applyEntries(items)
		}
		items = items[count:]
	}
	if m.Group.IsApplyAwaited.Load() {
		m.Sink.PostApplied(m.Group)
	}
}

// applyEntries applies the entries at the start of items, and returns how many it has consumed.
func (m *Machine) applyEntries(items []task.ApplyItem) (count int) {
	copies := arenas.Get().(*arena)
	defer arenas.Put(copies)
	guard.Run(func() error {
		for count < len(items) && items[count].Restore == nil && items[count].Capture == nil {
			item := &items[count]
			count++
			if m.Group.IsStopped.Load() {
				m.haltErr = errStopped
				break
			}
			if data := copies.cloneBytes(item.Entry.Data); item.Entry.Kind != wire.EntrySession {
				m.applyEntry(item, data)
			} else if err := m.applySessionEntry(item, data); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		if err == nil {
			return
		}
		m.haltErr = fmt.Errorf("apply entry %d: %w", items[count-1].Entry.Index, err)
		m.Sink.PostCompletion(task.Halted{Group: m.Group, Err: m.haltErr})
		if errors.Is(err, guard.ErrGoexit) {
			m.Run(items[count:]) // the caller does not continue, and the loop waits for the tasks among these
		}
	})
	return count
}

var errStopped = errors.New("the group has stopped")

func (m *Machine) applyEntry(item *task.ApplyItem, data []byte) {
	var value any
	position := item.Entry.Position()
	if item.Entry.Kind == wire.EntryCommand {
		value = m.StateMachine.Apply(position, data)
	}
	m.Group.AppliedIndex.Store(position.Index)
	if item.Request != nil {
		item.Request.Complete(position, value, nil)
	}
}

// applySessionEntry returns an error for an operation that this build does not know. Skipping it would diverge.
func (m *Machine) applySessionEntry(item *task.ApplyItem, data []byte) error {
	operation, err := session.DecodeOperation(data)
	if err != nil {
		return err
	}
	result := m.sessions.Apply(item.Entry.Position(), operation, m.StateMachine)
	m.Group.AppliedIndex.Store(item.Entry.Index)
	switch {
	case item.Request == nil:
	case result.Position.Index == 0:
		item.Request.Abort(result.Err)
	default:
		item.Request.Complete(result.Position, result.Value, result.Err)
	}
	return nil
}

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

// capture starts the task that writes a snapshot, or posts it back with the error.
func (m *Machine) capture(work *task.SaveSnapshot) {
	work.View, work.Err = m.openView()
	m.Sink.PostCompletion(task.ViewCaptured{Group: m.Group})
	if work.Err != nil {
		m.Sink.PostCompletion(work)
	} else {
		m.Sink.StartTask(work)
	}
}

// openView returns a point-in-time view of the sessions and the state machine. The caller must close it.
func (m *Machine) openView() (io.WriterTo, error) {
	if m.haltErr != nil {
		return nil, m.haltErr
	}
	state, err := guard.CallForValue(m.StateMachine.Snapshot)
	if err != nil {
		return nil, fmt.Errorf("StateMachine.Snapshot: %w", err)
	}
	if state == nil {
		return nil, errors.New("StateMachine.Snapshot returned a nil io.WriterTo")
	}
	m.openViews.Add(1)
	return countedView{View: session.View{Header: m.sessions.EncodeHeader(), State: state}, open: &m.openViews}, nil
}

func (m *Machine) restore(work *task.Restore) {
	defer m.Sink.PostCompletion(work)
	reader, err := m.Storage.OpenSnapshot(m.Group.ID, &work.Snapshot)
	if err != nil {
		work.Err = err
		return
	}
	err = m.sessions.ReadHeader(reader)
	if err == nil {
		err = guard.Call(func() error { return m.StateMachine.Restore(reader) })
	}
	work.Err = errors.Join(err, reader.Close())
	if work.Err == nil {
		m.Group.RestoredIndex.Store(work.Snapshot.Position.Index)
		m.Group.AppliedIndex.Store(work.Snapshot.Position.Index)
	}
}
