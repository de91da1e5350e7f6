package admin

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// checkTimeout is the bound of a library call, which the checks make.
	checkTimeout = 2 * timing.ET
	// diagnosisTimeout is how long a request waits for a condition before it reports a problem. It outlasts a
	// leadership transfer.
	diagnosisTimeout = timing.ET / 2
)
