package proposal

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// maxExpectedLatency bounds the time that a waiting proposal is expected to need, so that one slow commit does not
	// refuse them all.
	maxExpectedLatency = timing.ET / 2
	// latencyMargin refuses a waiting proposal while its outcome is certain, if it would probably end as Unknown.
	latencyMargin = timing.ET / 4
	// minDistantLatency is the commit latency up to which a window grows whatever its base latency is, so that the
	// round trips to the group's voters need not be looked up.
	minDistantLatency = timing.ET / 32
	// lateCheckInterval spaces the searches for such proposals, each of which visits every caller of the backlog.
	lateCheckInterval = timing.ET / 50
	// lostAttemptTimeout is the age at which a forwarded attempt may have been lost. It leaves time to repeat the
	// attempt.
	lostAttemptTimeout = timing.ET / 4
)
