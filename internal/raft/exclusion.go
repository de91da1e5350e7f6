package raft

import "errors"

// ErrHostDecommissioned is the cause with which a replica on a decommissioned host halts.
var ErrHostDecommissioned = errors.New("this host is decommissioned, so its groups have moved or were destroyed; " +
	"backup --allow-stale (BackupOptions.AllowStale) saves the entries that it still has")

// HaltAsExcluded halts a running replica whose host is lost or else decommissioned. A removed replica of a
// decommissioned host keeps redirecting its clients.
func (r *Replica) HaltAsExcluded(isLost bool) {
	if isLost {
		r.halt(errHostLost)
	} else if !r.state.Removed {
		r.halt(ErrHostDecommissioned)
	}
}

// HaltWithCause halts the replica for a cause that concerns its whole host.
func (r *Replica) HaltWithCause(cause error) { r.halt(cause) }
