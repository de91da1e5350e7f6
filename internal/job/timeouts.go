package job

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// minBackoff doubles with each failure of a job, so that maxFailures of them take about two election timeouts.
	minBackoff = timing.ET / 32
	// stuckTimeout is the time after its cancellation from which a run counts as stuck. Its calls have ended by then.
	stuckTimeout = 3 * timing.ET
	// healthyRunDuration is the time after which a run ends a series of failures.
	healthyRunDuration = 10 * timing.ET
)
