package peer

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// contactTimeout is how long a starting sole voter, which needs no answer to lead, gives other hosts to connect.
	contactTimeout = timing.ET / 2
	// runningPeerTimeout is the silence after which a peer no longer counts as running. It spans many heartbeats.
	runningPeerTimeout = 3 * timing.ET
)
