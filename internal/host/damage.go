package host

import (
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ReportDamage returns err, the result of a read of group id's stored data outside the loop. If that data is damaged,
// the loop replaces it while the state is still intact in memory.
func (h *Host) ReportDamage(id wire.GroupID, err error) error {
	if event, isDamage := loop.NewDamageEvent(id, err); isDamage {
		h.Engine.PostEvent(event)
	}
	return err
}
