package apply

import (
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// beginChange precedes whatever advances the applied index, to an entry of term. publishEvents or skipEvents must follow.
func (m *Machine) beginChange(term uint64) {
	if term > m.applyTerm {
		m.applyTerm = term
		m.Group.ApplyTerm.Store(term)
	}
	if m.Events != nil {
		m.Events.BeginChange()
	}
}

// publishEvents follows the entries of items, which have been applied unless err is set.
func (m *Machine) publishEvents(items []task.ApplyItem, err error) {
	switch {
	case m.Events == nil:
	case err != nil:
		m.Events.AbortChange()
	case items[len(items)-1].Entry.Index < m.resumeIndex:
		m.Events.SkipTo(items[len(items)-1].Entry.Position(), items[len(items)-1].Entry.Index+1 == m.resumeIndex)
	default:
		m.Events.PublishEntries(len(items), func(i int) wire.Position { return items[i].Entry.Position() })
	}
}

// skipEvents follows the restore of a snapshot at position, which has succeeded unless err is set.
func (m *Machine) skipEvents(position wire.Position, err error) {
	switch {
	case m.Events == nil:
	case err != nil:
		m.Events.AbortChange()
	default:
		m.Events.SkipTo(position, position.Index+1 >= m.resumeIndex)
	}
}

func (m *Machine) getEmitter() *watch.Emitter {
	if m.Events == nil {
		return nil
	}
	return &m.Events.Emitter
}
