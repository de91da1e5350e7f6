package loop

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Group is the handle of one run of a replica, from its start to its stop. Any goroutine may read its published state
// without waiting for the loop.
type Group struct {
	ID            wire.GroupID
	InitialVoters []wire.HostID // ascending
	// Driver carries out the group's part of an Output. The loop itself never calls it.
	Driver Driver

	// The loop writes CommitIndex and Redundant, the apply worker AppliedIndex and RestoredIndex, and the job
	// supervisor JobsUnfit.
	CommitIndex, AppliedIndex, RestoredIndex atomic.Uint64
	Redundant, JobsUnfit                     atomic.Bool

	view    atomic.Pointer[View]
	replica *replica // owned by the loop; nil before the start and after the stop
}

// Driver runs one group's state machine and jobs. Its methods must not block.
type Driver interface {
	// EnqueueApply copies items to the end of the state machine's queue.
	EnqueueApply(items []ApplyItem)
	// HandleView is called after the group has got a new View.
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

	// The remaining fields may be up to one tick old.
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

// Progress is what a replica knows about one member. It is updated at each tick.
type Progress struct {
	Host       wire.HostID
	MatchIndex atomic.Uint64
	ContactAt  atomic.Int64 // monotonic time, or zero
}

var obstacleErrors = [...]error{
	raft.ObstacleLostMajority: errors.New("a majority of the voters has lost or copied its data; " +
		"adopt the copied directories, or recover the group from the remaining replicas"),
	raft.ObstacleFormationMismatch: errors.New("another host was started with different InitialVoters for this group"),
	raft.ObstacleFormationVeto:     errors.New("the group exists on other hosts; waiting for its leader to add this one"),
}

// publishView replaces the group's view if its state has changed. Unless isThorough is set, it looks only at what must
// be seen at once.
func (l *Loop) publishView(r *replica, isThorough bool) {
	group, p := r.group, r.raft
	view := group.view.Load()
	if commit := p.GetCommit(); commit != group.CommitIndex.Load() {
		group.CommitIndex.Store(commit)
	}
	if !isThorough && view.Term == p.GetTerm() && view.Leader == p.GetLeader() && view.Membership == p.GetMembership() &&
		view.IsServing == p.IsServingLeader() && view.IsCampaigning == p.IsCampaigning() && view.Removed == p.IsRemoved() &&
		!view.HasPromotable {
		return
	}
	state := State{
		Term: p.GetTerm(), Leader: p.GetLeader(), Membership: p.GetMembership(),
		IsLeader: p.IsLeader(), IsServing: p.IsServingLeader(), IsCampaigning: p.IsCampaigning(),
		IsVoter: p.IsVoter(), Recovering: p.IsRecovering(), Removed: p.IsRemoved(), HasPromotable: p.HasPromotable(),
		MinAppVersion: l.computeMinAppVersion(r), Err: l.getApplyError(r),
	}
	if state.Err == nil {
		state.Err = obstacleErrors[p.GetObstacle()]
	}
	if state.Err != nil && (view.Err == nil || view.Err.Error() != state.Err.Error()) {
		l.notify(Notice{Level: slog.LevelWarn, Message: "replica is not serving", Group: r.id, Err: state.Err})
	}
	if state.Err == nil {
		state.Err = l.disk.err
	}
	if state != view.State {
		view = l.replaceView(group, state)
	}
	for i := range view.Progress {
		progress := &view.Progress[i]
		match, contactAt := p.GetProgress(progress.Host)
		if match != progress.MatchIndex.Load() {
			progress.MatchIndex.Store(match)
		}
		if int64(contactAt) != progress.ContactAt.Load() {
			progress.ContactAt.Store(int64(contactAt))
		}
	}
	if redundant := p.IsRedundant(); redundant != group.Redundant.Load() {
		group.Redundant.Store(redundant)
	}
}

func (l *Loop) replaceView(group *Group, state State) *View {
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
	return view
}

// computeMinAppVersion counts a member that has never been heard from as version zero.
func (l *Loop) computeMinAppVersion(r *replica) uint64 {
	version := l.config.AppVersion
	for _, link := range r.raft.GetLinks() {
		version = min(version, l.getPeer(link).state.AppVersion)
	}
	return version
}

// Stats holds the host's counters and gauges. Any goroutine may read them.
type Stats struct {
	Steps, Syncs, ElectionsWon, SnapshotsSaved, SnapshotsReceived, IdentityResets atomic.Uint64
	// MemoryBytes is the size of the entries in memory, and InflightBytes that of the unacknowledged appends.
	Leaders, MemoryBytes, InflightBytes atomic.Int64
	// Handovers counts, on a draining host, the leaderships that another replica could take over.
	Handovers atomic.Int64
	// IsWriting says that something has yet to become durable.
	IsWriting atomic.Bool
	DiskErr   atomic.Pointer[error]
}

// GetStats returns the host's statistics.
func (l *Loop) GetStats() *Stats { return &l.stats }

func (l *Loop) publishStats() {
	e, s := &l.environment, &l.stats
	s.Steps.Store(l.stepCount)
	s.ElectionsWon.Store(e.ElectionsWon)
	s.MemoryBytes.Store(int64(e.MemoryBytes))
	s.IsWriting.Store(l.disk.isWriting)
	hasNewLeaderCount := s.Leaders.Swap(int64(e.LeaderCount)) != int64(e.LeaderCount)
	hasTicked := l.timers.tickAt == e.Now+e.GetHeartbeatInterval()
	if l.draining && (hasNewLeaderCount || hasTicked) {
		l.countHandovers()
	}
	if hasTicked {
		inflightBytes := 0
		for _, link := range e.Links {
			inflightBytes += link.InflightBytes
		}
		s.InflightBytes.Store(int64(inflightBytes))
	}
}
