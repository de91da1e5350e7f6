package termrafttest

import "github.com/lorimer-scheduling/termraft"

// Unwrap returns the test's own state machine, in which package remote looks for a Querier, and the host for a StateLister.
func (r *replica[M]) Unwrap() termraft.StateMachine { return r.machine }
