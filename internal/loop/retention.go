package loop

import (
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var errLogRetained = errors.New("a recovery has chosen the log of another host, and this replica keeps its own until that " +
	"host leads the group; start that host, whose status says what it waits for; if it cannot serve, repeat " +
	"`termraft recover` with new reports, or with it among the lost hosts")

var errSpareCopy = errors.New("this host is no member of the recovered group, and keeps its earlier log until that " +
	"group has a second voter; start the lost hosts with empty data directories")

// isSpareCopy reports whether r has no part in its group, and only keeps a log from which the recovery could be repeated.
func (r *replica) isSpareCopy() bool { return r.stored.isSpareCopy && r.raft.IsRetained() }

// handleRecoveredLineage takes the current message, which is from a lineage to which r may yield.
func (l *Loop) handleRecoveredLineage(r *replica, from *raft.Link) {
	switch envelope := &l.envelope; envelope.Kind {
	case wire.KindHeartbeat:
		raft.SendTo(&r.raft, from, envelope.From, wire.LaneControl, wire.MemberQuery{})
	case wire.KindMemberQueryResponse:
		wire.Dispatch(&l.decoder, wire.DecodeMemberQueryResponse, func(m wire.MemberQueryResponse) {
			if r.raft.IsReplacedBy(envelope.Lineage, &m) {
				l.deleteReplacedLog(r, &m)
			} else if m.IsServing {
				l.reportForeignGroup(r, from)
			}
		})
	default:
	}
}

// deleteReplacedLog lets r join the recovered lineage. A retained replica has applied nothing, so its run continues.
func (l *Loop) deleteReplacedLog(r *replica, m *wire.MemberQueryResponse) {
	if r.raft.IsRefilled() && r.group != nil {
		l.stopReplica(r, false) // its state machine has applied entries
	}
	switch {
	case r.raft.GetHardState().Removed && !r.raft.IsRetained():
		DiscardGroup{ID: r.id, Lineage: r.raft.GetMembership().Lineage}.handle(l)
		return
	case m.IsSoleCopy && !m.IsMember:
		r.stored.isSpareCopy = true
		return
	case r.group == nil:
		l.deleteLog(r, &request.Request{})
	default:
		l.restartEmpty(r)
	}
	if s := &r.stored; m.IsSoleCopy {
		s.heldDeletions, s.deletions = s.deletions, nil
		r.raft.RequireSnapshot(m.RecoveredAfter.Index + 1)
	}
}

// protectRetainedLog keeps the retained log and its hard state on the disk until write replaces them with data. Until
// then the empty replica's own hard state is not stored: a crash loses its id with it, as the loss of a disk would.
func (s *storedState) protectRetainedLog(write *raft.Write) {
	switch {
	case s.heldDeletions == nil:
	case s.pending != nil || len(write.Entries) > 0 || s.deletions != nil:
		s.deletions, s.heldDeletions = append(s.heldDeletions, s.deletions...), nil
		write.HasState = true
	default:
		*write = raft.Write{}
	}
}

// restartEmpty deletes the log of a running replica that has applied none of it.
func (l *Loop) restartEmpty(r *replica) {
	r.calls.AbortRequests(request.ErrSkipped)
	r.raft.Stop()
	l.deleteLog(r, &request.Request{})
	r.raft.Start()
}
