package engine

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// minDiskBackoff lets a write that has failed once succeed before any call times out.
	minDiskBackoff = timing.ET / 32
	// maxDiskBackoff bounds the delay with which a host notices that its disk works again.
	maxDiskBackoff = timing.ET / 2
)
