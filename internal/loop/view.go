package loop

import (
	"log/slog"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Group is the handle of one run of a replica, from its start to its stop. Any goroutine may read its published state
// without waiting for the loop.
type Group struct {
	ID            wire.GroupID
	InitialVoters []wire.HostID // ascending
	// Driver leads from this handle to the group's jobs and state machine. The loop itself never calls it.
	Driver Driver
	// Quota admits the group's calls. Its owner sets Quota.Host, and the loop its limit.
	Quota admission.GroupQuota

	// The loop writes CommitIndex, the apply worker AppliedIndex and RestoredIndex, and the job supervisor JobsUnfit.
	CommitIndex, AppliedIndex, RestoredIndex atomic.Uint64
	JobsUnfit                                atomic.Bool
	// JobsFailingUntil is the monotonic time until which the replica avoids leadership because a job keeps failing.
	JobsFailingUntil atomic.Int64

	// IsApplyAwaited asks the apply worker to report its progress. Otherwise the loop reads AppliedIndex when it next
	// handles the replica, which saves a step for most entries.
	IsApplyAwaited atomic.Bool
	// IsStopped is set just before the view says so. The apply worker reads it for every entry.
	IsStopped atomic.Bool

	view    atomic.Pointer[View]
	replica *replica // owned by the loop; nil before the start and after the stop
}

// Driver is the owner of a Group outside the loop.
type Driver interface {
	// HandleView is called after the group has got a new View. It must not block.
	HandleView()
}

// NewGroup returns a handle to pass to StartGroup.
func NewGroup(id wire.GroupID, initialVoters []wire.HostID) *Group {
	group := &Group{ID: id, InitialVoters: initialVoters}
	group.view.Store(&View{State: State{Membership: &wire.Membership{}}, Superseded: make(chan struct{})})
	return group
}

// GetView returns the latest view.
func (g *Group) GetView() *View { return g.view.Load() }

// State is the part of a replica's status that changes rarely.
type State struct {
	Term       uint64
	Leader     wire.HostID
	Membership *wire.Membership
	// IsServing says that the replica leads and has applied the first entry of Term, so that its jobs may run.
	IsLeader, IsServing, IsCampaigning bool

	// The remaining fields may be as old as the last housekeeping.
	IsVoter, Recovering, Removed, Stopped bool
	// HasPromotable says that a ChangePromote would have an effect.
	HasPromotable bool
	MinAppVersion uint64
	Err           error
}

// View is an immutable State, with the members' progress.
type View struct {
	State
	Progress []Progress // ascending by host
	// Superseded is closed when a newer view exists.
	Superseded chan struct{}
}

// Progress is what a replica knows about one member. It is updated by housekeeping.
type Progress struct {
	Host       wire.HostID
	MatchIndex atomic.Uint64
	ContactAt  atomic.Int64 // monotonic time, or zero
}

// urgentState is the part of a State whose changes are published in the same step.
type urgentState struct {
	term                                               uint64
	leader                                             wire.HostID
	membership                                         *wire.Membership
	isServing, isCampaigning, isRemoved, hasPromotable bool
}

func (r *replica) publishCommit() {
	if commit := r.raft.GetCommit(); commit != r.publishedCommit {
		r.publishedCommit = commit
		r.group.CommitIndex.Store(commit)
	}
}

// publishView replaces the group's view if its state has changed. Unless isThorough is set, it looks only at what must
// be seen at once.
func (l *Loop) publishView(r *replica, isThorough bool) {
	group, p := r.group, &r.raft
	urgent := urgentState{
		term: p.GetTerm(), leader: p.GetLeader(), membership: p.GetMembership(),
		isServing: p.IsServingLeader(), isCampaigning: p.IsCampaigning(), isRemoved: p.IsRemoved(),
	}
	if !isThorough && urgent == r.published {
		return
	}
	r.publishCommit()
	// Set after the comparison, so that every flush checks again while it is true: the promotion job must see at once
	// that it has become false.
	urgent.hasPromotable = p.HasPromotable()
	r.published = urgent
	view := group.view.Load()
	state := State{
		Term: urgent.term, Leader: urgent.leader, Membership: urgent.membership,
		IsLeader: p.IsLeader(), IsServing: urgent.isServing, IsCampaigning: urgent.isCampaigning,
		IsVoter: p.IsVoter(), Recovering: p.IsRecovering(), Removed: urgent.isRemoved,
		HasPromotable: urgent.hasPromotable, MinAppVersion: l.computeMinAppVersion(r), Err: l.getFitnessError(r),
	}
	if state.Err == nil {
		state.Err = l.describeObstacle(r)
	}
	if state.Err != nil && (view.Err == nil || view.Err.Error() != state.Err.Error()) {
		l.notify(Notice{Level: slog.LevelWarn, Message: "replica is not serving", Group: r.id, Err: state.Err})
	}
	if state.Err == nil {
		state.Err = l.getDiskError(r)
	}
	if state != view.State {
		l.replaceView(group, state)
	}
	r.publishProgress()
	l.summarizeReplica(r)
}

func (r *replica) publishProgress() {
	view := r.group.view.Load()
	for i := range view.Progress {
		progress := &view.Progress[i]
		match, contactAt := r.raft.GetProgress(progress.Host)
		if match != progress.MatchIndex.Load() {
			progress.MatchIndex.Store(match)
		}
		if int64(contactAt) != progress.ContactAt.Load() {
			progress.ContactAt.Store(int64(contactAt))
		}
	}
}

func (l *Loop) replaceView(group *Group, state State) {
	previous := group.view.Load()
	view := &View{State: state, Progress: previous.Progress, Superseded: make(chan struct{})}
	if state.Membership != previous.Membership {
		hosts := state.Membership.ListHosts()
		view.Progress = make([]Progress, len(hosts))
		for i, host := range hosts {
			view.Progress[i].Host = host
		}
	}
	group.view.Store(view)
	close(previous.Superseded)
	l.output.Changed = append(l.output.Changed, group)
}

// computeMinAppVersion counts a member that has never been heard from as version zero.
func (l *Loop) computeMinAppVersion(r *replica) uint64 {
	version := l.config.AppVersion
	for _, link := range r.raft.GetLinks() {
		version = min(version, l.getPeer(link).state.AppVersion)
	}
	return version
}
