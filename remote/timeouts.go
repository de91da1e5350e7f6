package remote

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// minRetryDelay is the first backoff of a call that another host may serve at once.
	minRetryDelay = timing.ET / 200
	// minOverloadRetryDelay is the first backoff after a refusal for overload. It is about the queueing delay that
	// admission allows.
	minOverloadRetryDelay = timing.ET / 20
	// failureLifetime is the time after which a failed connection no longer counts against its host. It exceeds the longest
	// backoff and handshake together, so the count of a host that keeps failing grows.
	failureLifetime = 10 * timing.ET
)
