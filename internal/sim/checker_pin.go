package sim

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// pinHistory orders the manual changes of a group and the calls that set its placement.
type pinHistory struct {
	// appendedAt holds when a leader appended each manual change.
	appendedAt map[wire.Position]time.Duration
	// placementCount counts the calls in progress, and placementEndedAt is when the last one ended.
	placementCount   int
	placementEndedAt time.Duration
	// hasChangeWithoutPin says that the operator has submitted a change before the finalization, which looks like a move.
	hasChangeWithoutPin bool
}

// checkPin checks that next keeps the last manual change of previous, and begins no move unless a placement has followed it.
func (w *world) checkPin(g *groupRecord, previous, next *wire.Membership) {
	pins := &g.pins
	switch {
	case previous.PinnedAt.IsNewerThan(next.PinnedAt):
		w.fail("placement", "group %d drops the pin of %+v", g.id, *previous)
	case next.PinnedAt == next.Position:
		if pins.appendedAt == nil {
			pins.appendedAt = map[wire.Position]time.Duration{}
		}
		pins.appendedAt[next.PinnedAt] = w.now
	case pins.placementCount == 0 && pins.placementEndedAt < pins.appendedAt[next.PinnedAt] && !w.settings.hasOnlyPlannedChanges:
		move := findBegunMove(g, previous, next)
		if move.Add|move.Remove != 0 && (!pins.hasChangeWithoutPin || g.hasRecordedMove(previous, move)) {
			w.fail("placement", "group %d begins %+v, although no placement has followed the manual change of %+v", g.id, move, *previous)
		}
	}
}
