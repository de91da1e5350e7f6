package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// IsReplaying reports whether the state machine has yet to restore the snapshot, or to apply the entries that were
// committed when a leader first contacted this run of the replica. That target does not move with the commit index, so
// a replica reaches it under continuous load. HasApplyFault covers one that falls behind afterwards. A learner must also
// apply all before its membership: it may have been removed and added again in one run, and must not vote if an entry halts it.
func (r *Replica) IsReplaying() bool {
	return r.applied < max(r.applyTarget, r.log.base.Index) || r.hasLearnerBacklog(r.environment.Host, r.applied)
}

// hasLearnerBacklog reports whether host is a learner, and an entry after applied precedes the membership.
func (r *Replica) hasLearnerBacklog(host wire.HostID, applied uint64) bool {
	return applied+1 < r.membership.Position.Index && findLearner(r.membership, host) >= 0
}

// mayHideBacklog reports whether f may be a learner of protocol version 6, whose CanApply ignores hasLearnerBacklog.
func (r *Replica) mayHideBacklog(f *follower) bool {
	return !r.environment.IsProtocol7Finalized && r.hasLearnerBacklog(f.link.Host, f.applied)
}

// IsCatchingUp reports whether the replica has a backlog from its start, or follows a leader whose log is far ahead.
func (r *Replica) IsCatchingUp() bool {
	return r.IsReplaying() || r.leadership == nil && !r.following.isKeepingUp
}

// canApply reports whether the state machine works and has caught up. It does not depend on leader jobs.
func (r *Replica) canApply() bool {
	return !r.faults.HasApplyFault && r.getReportedRepairIndex() == 0 && !r.IsReplaying()
}

// isServing reports whether the log of f keeps up, and its state machine has caught up.
func (r *Replica) isServing(f *follower) bool { return f.canApply && r.isKeepingUp(f) }
