package leadership

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// averagingPeriod is the time constant of a group's weight. It keeps a burst from moving a leadership.
	averagingPeriod = 10 * timing.ET
	// minGapAge is the time for which a gap in load must last if the host's busy groups explain it, and it has just
	// gained a group. That one may leave again at its next step-down.
	minGapAge = 2 * timing.ET
	// overloadTransferInterval spaces the transfers of an overloaded host. Its commit rates then measure its capacity and
	// not the demand, so each transfer would cause further ones. See journal/controllers.md.
	overloadTransferInterval = 3 * timing.ET
)
