package apply

import (
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recordOperation passes operation to the sessions, and tells the change stream if they refuse its command.
func (m *Machine) recordOperation(position wire.Position, operation session.Operation) session.Effect {
	effect := m.sessions.Record(position, operation)
	if operation.Kind == session.KindCommand && !effect.IsNewCommand {
		m.Group.Feed.RecordSkipped(position.Index)
	}
	return effect
}
