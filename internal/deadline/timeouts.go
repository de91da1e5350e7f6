package deadline

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// callBound is the time within which every call returns. It lets a call outlast one election.
	callBound = 2 * timing.ET
	// checkInterval is the period of the checks, which equals the loop's tick.
	checkInterval = timing.ET / 10
	// minMargin is left for a late check and for waking the caller.
	minMargin = timing.ET * 3 / 10
	// maxMargin bounds the part of the margin that minSchedulingMargin sets.
	maxMargin = timing.ET / 2
	// minCallTimeout lets calls commit on a host that is always late.
	minCallTimeout = timing.ET * 7 / 10
)
