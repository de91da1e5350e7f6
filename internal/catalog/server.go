package catalog

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// server is this host's replica of the catalog.
type server struct {
	group   *task.Group // nil while no replica runs
	state   *State
	summary loop.ReplicaSummary
	// lookupAt is the earliest time at which a replica without a leader asks for the catalog's members again.
	lookupAt time.Duration
}
