// Package apply runs state machines outside the event loop.
package apply

import (
	"errors"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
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
	// PostEvent passes event to the loop.
	PostEvent(event loop.Event)
	// PostApplied tells the loop that group's AppliedIndex has advanced.
	PostApplied(group *loop.Group)
	// StartTask runs task in the background, then passes it to the loop.
	StartTask(task loop.Task)
}

// Machine carries out the loop's apply items for one group. It starts no goroutine.
type Machine struct {
	Group        *loop.Group
	StateMachine StateMachine
	Storage      *storage.Storage
	Sink         Sink

	haltErr error
}

// Run carries out items in order. Calls must not overlap. Entries are skipped once the group has stopped.
func (m *Machine) Run(items []loop.ApplyItem) {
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
	m.Sink.PostApplied(m.Group)
}

// applyEntries applies the entries at the start of items, and returns how many it has consumed.
func (m *Machine) applyEntries(items []loop.ApplyItem) (count int) {
	err := guard.Call(func() error {
		for count < len(items) && items[count].Restore == nil && items[count].Capture == nil {
			count++
			if m.Group.GetView().Stopped {
				m.haltErr = errStopped
				break
			}
			m.applyEntry(&items[count-1])
		}
		return nil
	})
	if err != nil {
		m.haltErr = fmt.Errorf("apply entry %d: %w", items[count-1].Entry.Index, err)
		m.Sink.PostEvent(loop.Halted{Group: m.Group, Err: m.haltErr})
	}
	return count
}

var errStopped = errors.New("the group has stopped")

func (m *Machine) applyEntry(item *loop.ApplyItem) {
	var value any
	position := item.Entry.Position()
	if item.Entry.Kind == wire.EntryCommand {
		value = m.StateMachine.Apply(position, item.Entry.Data)
	}
	m.Group.AppliedIndex.Store(position.Index)
	if item.Request != nil {
		item.Request.Complete(position, value, nil)
	}
}

func (m *Machine) capture(task *loop.SaveSnapshotTask) {
	if task.Err = m.haltErr; task.Err == nil {
		task.Err = guard.Call(func() (err error) {
			if task.View, err = m.StateMachine.Snapshot(); err == nil && task.View == nil {
				return errors.New("StateMachine.Snapshot returned a nil io.WriterTo")
			}
			return err
		})
	}
	if task.Err != nil {
		m.Sink.PostEvent(task)
	} else {
		m.Sink.StartTask(task)
	}
}

func (m *Machine) restore(task *loop.RestoreTask) {
	defer m.Sink.PostEvent(task)
	reader, err := m.Storage.OpenSnapshot(m.Group.ID, &task.Snapshot)
	if task.Err = err; err != nil {
		return
	}
	task.Err = errors.Join(guard.Call(func() error { return m.StateMachine.Restore(reader) }), reader.Close())
	if task.Err == nil {
		m.Group.RestoredIndex.Store(task.Snapshot.Position.Index)
		m.Group.AppliedIndex.Store(task.Snapshot.Position.Index)
	}
}
