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

// Extensions holds the optional interfaces of a StateMachine. Each may be nil.
type Extensions struct {
	// BatchApplier is called instead of StateMachine.Apply.
	BatchApplier BatchApplier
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
	// The fields before Storage are those that every run uses.
	Group *task.Group
	Extensions
	haltErr error
	// firstInProgress and lastInProgress are the indexes that a halt reports.
	firstInProgress, lastInProgress uint64
	StateMachine                    StateMachine

	Storage *storage.Storage
	Sink    Sink

	sessions  session.Table
	openViews sync.WaitGroup
}

// maxUnreportedCalls bounds the Apply calls for which the loop waits before it learns of their progress.
const maxUnreportedCalls = 16

// Run carries out items in order. Calls must not overlap. Entries are skipped once the group has stopped. If Apply
// calls runtime.Goexit, the goroutine ends after the last item.
func (m *Machine) Run(items []task.ApplyItem) {
	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	m.run(items, memory)
}

func (m *Machine) run(items []task.ApplyItem, memory *scratch) {
	for len(items) > 0 {
		count := 1
		switch item := &items[0]; {
		case item.Restore != nil:
			m.restore(item.Restore)
		case item.Capture != nil:
			m.capture(item.Capture)
		case m.haltErr == nil:
			count = m.applyEntries(items, memory)
		}
		items = items[count:]
		if m.Group.IsApplyAwaited.Load() {
			m.Sink.PostApplied(m.Group)
		}
	}
}

// applyEntries applies entries at the start of items, and returns how many it has consumed.
func (m *Machine) applyEntries(items []task.ApplyItem, memory *scratch) (count int) {
	maxCount := len(items)
	if m.BatchApplier == nil {
		maxCount = min(maxCount, maxUnreportedCalls)
	}
	for count < maxCount && items[count].Restore == nil && items[count].Capture == nil {
		count++
	}
	guard.Run(func() error {
		if m.BatchApplier != nil {
			return m.applyBatch(items[:count], memory)
		}
		return m.applyEach(items[:count], &memory.copies)
	}, func(err error) {
		if err == nil {
			return
		}
		m.haltAtEntries(err)
		if errors.Is(err, guard.ErrGoexit) {
			m.run(items[count:], memory) // the caller does not continue, and the loop waits for the tasks among these
		}
	})
	return count
}

var errStopped = errors.New("the group has stopped")

func (m *Machine) haltAtEntries(cause error) {
	switch {
	case errors.Is(cause, errStopped):
		m.haltErr = cause
	case m.firstInProgress == m.lastInProgress:
		m.halt(fmt.Errorf("apply entry %d: %w", m.lastInProgress, cause))
	default:
		m.halt(fmt.Errorf("apply entries %d to %d: %w", m.firstInProgress, m.lastInProgress, cause))
	}
}

func (m *Machine) halt(cause error) {
	m.haltErr = cause
	m.Sink.PostCompletion(task.Halted{Group: m.Group, Err: cause})
}

// applyEach calls Apply for each command among items, with a copy of its data.
func (m *Machine) applyEach(items []task.ApplyItem, copies *arena) error {
	for i := range items {
		item := &items[i]
		if m.Group.IsStopped.Load() {
			return errStopped
		}
		m.firstInProgress = item.Entry.Index
		m.lastInProgress = item.Entry.Index
		if item.Entry.Kind != wire.EntrySession {
			m.applyEntry(item, copies)
		} else if err := m.applySessionEntry(item, copies); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) applyEntry(item *task.ApplyItem, copies *arena) {
	var value any
	if item.Entry.Kind == wire.EntryCommand {
		value = m.StateMachine.Apply(item.Entry.Position(), copies.cloneBytes(item.Entry.Data))
	}
	m.Group.AppliedIndex.Store(item.Entry.Index)
	completeRequest(item, value)
}

// applySessionEntry returns an error for an operation that this build does not know. Skipping it would diverge.
func (m *Machine) applySessionEntry(item *task.ApplyItem, copies *arena) error {
	operation, err := session.DecodeOperation(item.Entry.Data)
	if err != nil {
		return err
	}
	effect := m.sessions.Record(item.Entry.Position(), operation)
	if effect.IsNewCommand {
		effect.SetValue(m.StateMachine.Apply(item.Entry.Position(), copies.cloneBytes(operation.Data)))
	}
	m.Group.AppliedIndex.Store(item.Entry.Index)
	completeSessionRequest(item, &effect)
	return nil
}

func completeRequest(item *task.ApplyItem, value any) {
	if item.Request != nil {
		item.Request.Complete(item.Entry.Position(), value, nil)
	}
}

func completeSessionRequest(item *task.ApplyItem, effect *session.Effect) {
	if item.Request == nil {
		return
	}
	if result := effect.GetResult(); result.Position.Index == 0 {
		item.Request.Abort(result.Err)
	} else {
		item.Request.Complete(result.Position, result.Value, result.Err)
	}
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
