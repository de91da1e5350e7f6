package replay

import "github.com/lorimer-scheduling/termraft/internal/timing"

// chunkTimeout is the time after which a chunk stops counting, so that blocked state machines do not stop the other
// groups.
const chunkTimeout = timing.ET / 2
