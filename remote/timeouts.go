package remote

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// minRetryDelay is the first backoff of a call that another host may serve at once.
	minRetryDelay = timing.ET / 200
	// minOverloadRetryDelay is the first backoff after a refusal for overload. It is about the queueing delay that
	// admission allows.
	minOverloadRetryDelay = timing.ET / 20
)
