package termraft

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Role is a replica's part in its group.
type Role uint8

// The roles. A Learner receives the log and does not vote yet. A NonVoter is never promoted.
const (
	Follower Role = iota
	Candidate
	Leader
	Learner
	NonVoter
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
	case NonVoter:
		return "non-voter"
	}
	return "follower"
}

// Member is one host of a group.
type Member struct {
	HostID HostID
	Voter  bool
	// NonVoter says that [Group.AddNonVoter] keeps the member from being promoted. A learner is neither.
	NonVoter bool
	// Replaces is the voter that this learner's promotion will remove, or zero.
	Replaces HostID
	// MatchIndex is the last entry known to be on the member's disk, and LastContact the time of its last message.
	// Only the leader knows them for all members, and refreshes them once per round of heartbeats. While a new
	// leader awaits a member's first answer, LastContact is that of any message from the member's host.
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
	// ChangingMembers says that the change that led to Members is not yet complete and committed.
	ChangingMembers bool
	// Recovering says that the replica's data was lost, damaged, rolled back or copied, and that it does not vote until
	// it has caught up. Removed says that the host is no longer a member.
	Recovering, Removed bool
	// Err says why the replica is not serving, or why it avoids leadership.
	Err error
}

// Status returns the replica's status. It never blocks.
func (g *Group) Status() Status { return g.buildStatus(g.handle.GetView()) }

func (g *Group) buildStatus(view *task.View) Status {
	status := Status{
		Leader: HostID(view.Leader), Term: view.Term, AppliedIndex: g.handle.AppliedIndex.Load(),
		Members: make([]Member, len(view.Progress)), Recovering: view.Recovering, Removed: view.Removed, Err: view.Err,
	}
	status.CommitIndex = max(status.AppliedIndex, g.handle.CommitIndex.Load())
	status.ChangingMembers = view.Membership.IsJoint() || view.Membership.Position.Index > status.CommitIndex
	switch {
	case view.IsLeader:
		status.Role = Leader
	case view.IsCampaigning:
		status.Role = Candidate
	case slices.Contains(view.Membership.NonVoters, wire.HostID(g.host.ID())):
		status.Role = NonVoter
	case !view.IsVoter && len(view.Progress) > 0:
		status.Role = Learner
	}
	for i := range view.Progress {
		progress, member := &view.Progress[i], &status.Members[i]
		isHost := func(voter wire.Member) bool { return voter.Host == progress.Host }
		member.HostID, member.MatchIndex = HostID(progress.Host), progress.MatchIndex.Load()
		member.Voter = slices.ContainsFunc(view.Membership.Voters, isHost) ||
			slices.ContainsFunc(view.Membership.Outgoing, isHost)
		member.NonVoter = slices.Contains(view.Membership.NonVoters, progress.Host)
		for _, learner := range view.Membership.Learners {
			if learner.Host == progress.Host {
				member.Replaces = HostID(learner.Replaces)
			}
		}
		if contactAt := progress.GetContactTime(); contactAt != 0 {
			member.LastContact = g.host.engine.ConvertTime(contactAt)
		}
	}
	return status
}

// Watch yields the current status, then the latest one after each change of role, term, leader, members or health.
// A slow consumer skips intermediate states and delays nobody; it can tell from Term that it has. The sequence ends
// when ctx is done, or after the status of a stopped group.
func (g *Group) Watch(ctx context.Context) iter.Seq[Status] {
	return func(yield func(Status) bool) {
		var previous task.State
		for isFirst := true; ctx.Err() == nil; isFirst = false {
			view := g.handle.GetView()
			state := view.State
			state.HasPromotable, state.MinAppVersion = false, 0
			hasChanged := isFirst || state != previous
			if hasChanged && !yield(g.buildStatus(view)) {
				return
			}
			if view.Stopped {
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
