package apply

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Entry has the fields of the root package's Entry.
type Entry struct {
	Index, Term uint64
	Data        []byte
	Emitter     *watch.Emitter
}

// BatchApplier applies several commands in one call. It neither modifies nor retains their Data.
type BatchApplier interface {
	ApplyBatch(entries []Entry, values []any) error
}

// scratch is the memory of one run of a machine. It belongs to a worker and not to a group, so it stays in the CPU
// cache, and its size does not depend on the number of groups.
type scratch struct {
	copies   arena
	items    []task.ApplyItem
	entries  []Entry
	values   []any
	sessions []session.Effect
	decoder  wire.Decoder
	// runStartedAt is the time at which the worker took up its current run.
	runStartedAt time.Duration
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// applyBatch passes the commands among items to one ApplyBatch call, and then ends the requests.
func (m *Machine) applyBatch(items []task.ApplyItem, s *scratch) error {
	m.firstInProgress = items[0].Entry.Index
	m.lastInProgress = items[len(items)-1].Entry.Index
	if m.Group.IsStopped.Load() {
		return errStopped
	}
	defer s.clearBatch()
	if err := m.collectCommands(items, s); err != nil {
		return err
	}
	s.values = slices.Grow(s.values, len(s.entries))[:len(s.entries)]
	if len(s.entries) > 0 {
		m.commandIndex = s.entries[len(s.entries)-1].Index
		if err := m.BatchApplier.ApplyBatch(s.entries, s.values); err != nil {
			return fmt.Errorf("ApplyBatch: %w", err)
		}
	}
	m.Group.AppliedIndex.Store(m.lastInProgress)
	completeBatch(items, s.values, s.sessions)
	return nil
}

func (m *Machine) collectCommands(items []task.ApplyItem, s *scratch) error {
	emitter := m.getEmitter()
	for i := range items {
		entry := &items[i].Entry
		switch entry.Kind {
		case wire.EntryCommand:
			s.entries = append(s.entries, Entry{Index: entry.Index, Term: entry.Term, Data: entry.Data, Emitter: emitter})
		case wire.EntrySession:
			effect, command, err := m.recordSessionEntry(entry)
			if err != nil {
				return err
			}
			s.sessions = append(s.sessions, effect)
			if effect.IsNewCommand {
				s.entries = append(s.entries, Entry{Index: entry.Index, Term: entry.Term, Data: command, Emitter: emitter})
			}
		}
	}
	return nil
}

// completeBatch ends the requests of items, with one of values for each command that was applied, and one of effects
// for each session entry.
func completeBatch(items []task.ApplyItem, values []any, effects []session.Effect) {
	for i := range items {
		switch item := &items[i]; item.Entry.Kind {
		case wire.EntryCommand:
			completeRequest(item, values[0])
			values = values[1:]
		case wire.EntrySession:
			if effects[0].IsNewCommand {
				effects[0].SetValue(values[0])
				values = values[1:]
			}
			completeSessionRequest(item, &effects[0])
			effects = effects[1:]
		default:
			completeRequest(item, nil)
		}
	}
}

// clearBatch drops the references of a batch. For the usual one or two entries, loops are faster than calls of clear.
func (s *scratch) clearBatch() {
	for i := range s.entries {
		s.entries[i].Data, s.entries[i].Emitter = nil, nil
	}
	for i := len(s.values) - 1; i >= 0; i-- {
		s.values[i] = nil
	}
	clear(s.sessions)
	s.entries = s.entries[:0]
	s.values = s.values[:0]
	s.sessions = s.sessions[:0]
}
