package termraft

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Role is a replica's part in its group.
type Role uint8

// The roles. A Learner receives the log and does not vote.
const (
	Follower Role = iota
	Candidate
	Leader
	Learner
)

// String returns the role's name in lower case.
func (r Role) String() string {
	switch r {
	case Candidate:
		return "candidate"
	case Leader:
		return "leader"
	case Learner:
		return "learner"
	}
	return "follower"
}

// Member is one host of a group.
type Member struct {
	HostID HostID
	Voter  bool
	// MatchIndex is the last entry known to be on the member's disk, and LastContact the time of its last message.
	// Both are up to one heartbeat interval old, and only the leader knows them for all members.
	MatchIndex  uint64
	LastContact time.Time
}

// Status is what a replica knows about its group.
type Status struct {
	Role Role
	// Leader is zero while no leader is known.
	Leader                          HostID
	Term, CommitIndex, AppliedIndex uint64
	// Members has one element for each host, in ascending order. It is empty until the replica has entries.
	Members []Member
	// Recovering says that the replica's data was lost, damaged, rolled back or copied, and that it does not vote until
	// it has caught up. Removed says that the host is no longer a member.
	Recovering, Removed bool
	// Err says why the replica is not serving, or why it avoids leadership.
	Err error
}

// Status returns the replica's status. It never blocks.
func (g *Group) Status() Status { return g.buildStatus(g.handle.GetView()) }

func (g *Group) buildStatus(view *loop.View) Status {
	status := Status{
		Leader: HostID(view.Leader), Term: view.Term, AppliedIndex: g.handle.AppliedIndex.Load(),
		Members: make([]Member, len(view.Progress)), Recovering: view.Recovering, Removed: view.Removed, Err: view.Err,
	}
	status.CommitIndex = max(status.AppliedIndex, g.handle.CommitIndex.Load())
	switch {
	case view.IsLeader:
		status.Role = Leader
	case view.IsCampaigning:
		status.Role = Candidate
	case !view.IsVoter && len(view.Progress) > 0:
		status.Role = Learner
	}
	for i := range view.Progress {
		progress, member := &view.Progress[i], &status.Members[i]
		isHost := func(voter wire.Member) bool { return voter.Host == progress.Host }
		member.HostID, member.MatchIndex = HostID(progress.Host), progress.MatchIndex.Load()
		member.Voter = slices.ContainsFunc(view.Membership.Voters, isHost) ||
			slices.ContainsFunc(view.Membership.Outgoing, isHost)
		if contactAt := progress.ContactAt.Load(); contactAt != 0 {
			member.LastContact = g.host.engine.ConvertTime(time.Duration(contactAt))
		}
	}
	return status
}

// Watch yields the current status, then the latest one after each change of role, term, leader, members or health.
// A slow consumer skips intermediate states and delays nobody; it can tell from Term that it has. The sequence ends
// when ctx is done, or after the status of a stopped group.
func (g *Group) Watch(ctx context.Context) iter.Seq[Status] {
	return func(yield func(Status) bool) {
		var previous loop.State
		for isFirst := true; ctx.Err() == nil; isFirst = false {
			view := g.handle.GetView()
			state := view.State
			state.HasPromotable, state.MinAppVersion = false, 0
			if (isFirst || state != previous) && !yield(g.buildStatus(view)) || view.Stopped {
				return
			}
			previous = state
			select {
			case <-view.Superseded:
			case <-ctx.Done():
			}
		}
	}
}

// Stats holds a host's counters, which start at zero in [Open], and its gauges.
type Stats struct {
	// Groups counts the running replicas, and Leaders those that lead.
	Groups, Leaders int
	// LeaderChanges counts the elections that this host has won.
	LeaderChanges uint64
	// PendingBytes is the size of the calls in progress, and LogMemoryBytes that of the entries held in memory.
	PendingBytes, LogMemoryBytes int64
	// DiskBytes is the size of the write-ahead log.
	DiskBytes int64
	// DiskErr is set while writes fail or stall.
	DiskErr error

	LoopSteps, Syncs                  uint64
	SnapshotsSaved, SnapshotsReceived uint64
	// IdentityResets counts the times that the host found its data lost, damaged, rolled back or copied.
	IdentityResets uint64
	// StuckJobs counts the runs that ignore their cancellation now, and JobFailures all runs that have failed.
	StuckJobs   int
	JobFailures uint64

	ConnectedPeers                          int
	BytesSent, BytesReceived, FramesDropped uint64
}

// Stats returns the host's counters and gauges. It never blocks.
func (h *Host) Stats() Stats {
	s, network := h.engine.Stats, h.engine.Transport.Stats()
	stats := Stats{
		Groups: int(h.ledger.GroupCount.Load()), Leaders: int(s.Leaders.Load()), LeaderChanges: s.ElectionsWon.Load(),
		PendingBytes: h.ledger.Bytes.Load(), LogMemoryBytes: s.MemoryBytes.Load(),
		DiskBytes: h.engine.Storage.Log.DiskBytes(), LoopSteps: s.Steps.Load(), Syncs: s.Syncs.Load(),
		SnapshotsSaved: s.SnapshotsSaved.Load(), SnapshotsReceived: s.SnapshotsReceived.Load(),
		IdentityResets: s.IdentityResets.Load(),
		StuckJobs:      int(h.jobCounters.Stuck.Load()), JobFailures: h.jobCounters.Failures.Load(),
		ConnectedPeers: network.ConnectedPeers, FramesDropped: network.FramesDropped,
		BytesSent: network.BytesSent, BytesReceived: network.BytesReceived,
	}
	if err := s.DiskErr.Load(); err != nil {
		stats.DiskErr = *err
	}
	return stats
}
