package sim

import "github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"

// moveInterruptionRate is the probability that the destination of a move fails before it has caught up.
const moveInterruptionRate = 0.25

// interruptMove may take the destination of a new move away, about when the group first reaches it, for long enough that
// the catalog cancels the move. Faults at random times rarely hit that interval.
func (w *world) interruptMove(move *catalogstate.RecordedMove) {
	s := &w.settings
	if move.Add == 0 || len(s.faultKinds) == 0 || s.isGraceful || !w.canInjectFault() || !w.drawChance(moveInterruptionRate) {
		return
	}
	w.schedule(w.drawDuration(s.electionTimeout/2), func() {
		if w.canInjectFault() {
			w.hosts[move.Add-1].injectFault(faultKind{name: "interrupted move", inject: injectLongOutage})
		}
	})
}

// keepsMovedReplica reports whether h has more than a tombstone of the current lineage of g, which has left it.
func (h *host) keepsMovedReplica(g *groupRecord) bool {
	protocol := h.getRaft(g)
	if protocol == nil || protocol.GetLastIndex() > 0 {
		return protocol != nil && protocol.GetMembership().Lineage == g.lineage
	}
	return h.getReplica(g) != nil || !protocol.GetHardState().Tombstone
}
