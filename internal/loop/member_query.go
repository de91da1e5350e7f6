package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// handleMemberQuery takes the current message for the running replica r. On a host with many groups, an ordinary query wakes no replica,
// because a peer that has lost its disk asks about all of them.
func (l *Loop) handleMemberQuery(r *replica, from *raft.Link) {
	switch {
	case wire.DecodeMemberQuery(&l.decoder).HasWaitingCall:
		l.handleWaitingCall(r, from)
	case !l.hasManyGroups():
		l.markDirty(r)
		r.raft.Step(from, &l.envelope, &l.decoder)
	case r.raft.GetLastIndex() > 0:
		r.raft.HandleMemberQuery(from, &l.envelope)
	default:
		r.raft.Step(from, &l.envelope, &l.decoder)
		l.queueFlush(r) // it may have found its group
	}
}

// reportWaitingCalls follows the flush of the calls of r.
func (l *Loop) reportWaitingCalls(r *replica) {
	if r.raft.IsRemoved() && r.calls.HasAttempts() {
		r.raft.ReportUnresolvedAttempts()
	} else if r.calls.CountRequests() > 0 {
		r.raft.ReportWaitingCall()
	}
}

// handleWaitingCall begins the work of r for which a call on the host of from waits.
func (l *Loop) handleWaitingCall(r *replica, from *raft.Link) {
	sender := wire.Member{Host: from.Host, Replica: l.envelope.From}
	r.raft.AwaitLeader()
	switch {
	case r.raft.HasFollowerOn(from):
		if !from.Down && l.takeUrgentSlot(rejoinWindow, r) { // the slot of an absent host would end at once
			l.wakeForTick(r)
			r.raft.BeginRejoinOf(from)
		}
	case r.raft.IsLeader() && l.envelope.Lineage != 0: // an empty replica has forwarded nothing
		l.markDirty(r)
		r.raft.AdoptRemovedFollower(from, sender.Replica)
	default:
		r.raft.RecordWaitingCall(sender)
		l.watchElection(r)
	}
}
