package admission

import "github.com/lorimer-scheduling/termraft/internal/timing"

// maxTargetLatency keeps a window's target below the deadline of a call.
const maxTargetLatency = timing.ET * 5 / 4
