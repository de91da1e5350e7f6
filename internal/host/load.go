package host

import (
	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/health"
)

// GetApplyLatency returns the durations of the runs of all state machines.
func (h *Host) GetApplyLatency() *health.Histogram { return h.pool.GetLatency() }

// GetLoad returns the counters of the replica's state machine.
func (r *Replica) GetLoad() apply.Load { return r.host.pool.GetLoad(getMailbox(r.Handle)) }

// GetApplyUtilization is apply.Pool.GetUtilization for the replica's state machine.
func (r *Replica) GetApplyUtilization() float64 {
	return r.host.pool.GetUtilization(getMailbox(r.Handle))
}
