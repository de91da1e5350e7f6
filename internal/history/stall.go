package history

import "time"

// The age from which the library ends a call, and the scheduling delay that it must tolerate, in thousandths of the
// election timeout. They restate docs/internals/fleet.md and are deliberately not derived from loop.GetCallTimeout: the checker
// imports nothing of the library, so that a change of the library's deadline cannot change which calls are excused.
const (
	callTimeoutPerMille      = 1700
	schedulingMarginPerMille = 175
)

// Stall is a period in which a timer of a host's process was overdue, as that process measured it.
type Stall struct {
	Interval
	// CPU is the process's CPU time from when it set the timer until End. For the rest of the period, no thread ran.
	CPU time.Duration
}

// measureStalls returns the least time within interval for which the process with stalls did not run at all.
func measureStalls(stalls []Stall, interval Interval) (total time.Duration) {
	for _, stall := range stalls {
		total += max(0, interval.MeasureOverlap(stall.Start, stall.End)-stall.CPU)
	}
	return total
}
