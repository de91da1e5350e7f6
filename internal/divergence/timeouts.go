package divergence

import "github.com/lorimer-scheduling/termraft/internal/timing"

// hashReportTimeout is how long a replica waits for the hashes of the other voters, which heartbeats carry.
const hashReportTimeout = timing.ET / 2
