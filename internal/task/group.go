package task

import (
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/pipe"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Group is the handle of one run of a replica, from its start to its stop. Any goroutine may read its published state
// without waiting for the loop.
type Group struct {
	// The fields before ID are those that every Apply uses, and fit in one cache line.

	// Driver leads from this handle to the group's jobs and state machine. The loop itself never calls it.
	Driver Driver
	// AppliedIndex is written by the apply worker.
	AppliedIndex atomic.Uint64
	// Applied wakes the readers that wait for AppliedIndex.
	Applied feed.Signal
	// IsApplyAwaited asks the apply worker to report its progress. Otherwise the loop reads AppliedIndex when it next
	// handles the replica, which saves a step for most entries.
	IsApplyAwaited atomic.Bool
	// HasApplyBacklog says that a record has had to wait for the busy state machine. The loop then passes further
	// entries through the replica's log, which limits their memory.
	HasApplyBacklog atomic.Bool
	// IsStopped is set just before the view says so. The apply worker reads it for every entry.
	IsStopped atomic.Bool

	ID            wire.GroupID
	InitialVoters []wire.HostID // ascending
	VoterCount    int           // with which InitialVoters creates the group
	// IsFromCallback says that the host has started the run on its own request, and the program has neither claimed nor stopped it.
	IsFromCallback atomic.Bool
	// IsDisputed says that a voter has another state hash, and that no majority has decided. The loop writes it.
	IsDisputed atomic.Bool
	// Quota admits the group's calls. Its owner sets Quota.Host, and the loop its limit.
	Quota admission.GroupQuota

	// The loop writes CommitIndex, the apply worker RestoredIndex, and the job supervisor JobsFaulty.
	CommitIndex, RestoredIndex atomic.Uint64
	JobsFaulty                 atomic.Bool
	// ApplyTerm is the highest term among the entries and snapshots that the apply worker has taken up. It writes that.
	ApplyTerm atomic.Uint64
	// RestoreReadCount counts the snapshot reads of the restore in progress, and is zero without one. The apply worker writes it.
	RestoreReadCount atomic.Uint32
	// SnapshotWriteCount counts the writes of the views that SaveSnapshot tasks store. Those tasks write it.
	SnapshotWriteCount atomic.Uint32
	// JobsFailingUntil is the monotonic time until which the replica avoids leadership because a job keeps failing.
	JobsFailingUntil atomic.Int64

	// HasDatabase, HasLabel and HasHash describe the state machine. They are set before the start.
	HasDatabase, HasLabel, HasHash bool
	// Stager is the database, if that can stage a snapshot. It is set before the start.
	Stager pipe.Stager
	// HashConfirmation is a divergence.Confirmation, which the loop writes if HasHash is set.
	HashConfirmation atomic.Uint32
	// BackupCount is the number of backups in progress, during which no checkpoint replaces a full snapshot.
	BackupCount atomic.Int32

	// RunningIndex is the group's index among the loop's running replicas. Only the loop may use it.
	RunningIndex int

	view     atomic.Pointer[View]
	lifetime lifetime

	// Feed is the state of the change stream.
	Feed feed.Feed
}

// Driver is the owner of a Group outside the loop.
type Driver interface {
	// HandleView is called after the group has got a new View. It must not block.
	HandleView()
}

// NewGroup returns a handle to pass to loop.StartGroup.
func NewGroup(id wire.GroupID, initialVoters []wire.HostID) *Group {
	group := &Group{ID: id, InitialVoters: initialVoters}
	group.view.Store(&View{State: State{Membership: &wire.Membership{}}, Superseded: make(chan struct{})})
	return group
}

// GetView returns the latest view.
func (g *Group) GetView() *View { return g.view.Load() }

// PublishState replaces the view with one of state. Only the loop calls it.
func (g *Group) PublishState(state State) {
	previous := g.view.Load()
	view := &View{State: state, Progress: previous.Progress, Superseded: make(chan struct{})}
	if state.Membership != previous.Membership {
		hosts := state.Membership.ListHosts()
		view.Progress = make([]Progress, len(hosts))
		for i, host := range hosts {
			view.Progress[i].Host = host
			for j := range previous.Progress {
				if earlier := &previous.Progress[j]; earlier.Host == host {
					view.Progress[i].Silence = earlier.Silence
					view.Progress[i].ContactAt.Store(int64(earlier.GetContactTime()))
				}
			}
		}
	}
	g.view.Store(view)
	close(previous.Superseded)
}

// State is the part of a replica's status that changes rarely.
type State struct {
	Term       uint64
	Leader     wire.HostID
	Membership *wire.Membership
	// IsServing says that the replica leads and has applied the first entry of Term, so that its jobs may run.
	IsLeader, IsServing, IsCampaigning bool

	// The remaining fields may be as old as the last housekeeping.
	IsVoter, Recovering, Removed, Stopped bool
	// IsMembershipCommitted makes the end of a membership change a new state, which Group.Watch then yields.
	IsMembershipCommitted bool
	// IsSpareCopy says that a recovered group serves without this replica, which keeps its log for a repeated recovery.
	IsSpareCopy bool
	// HasPromotable says that a ChangePromote would have an effect.
	HasPromotable bool
	// IsRebuilding says that a halt in Err will end with the snapshot that a rebuild waits for.
	IsRebuilding  bool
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
	// ContactClock, unless nil, holds a time that stands for ContactAt while the replica sleeps.
	ContactClock atomic.Pointer[atomic.Int64]
	// IsUnableToApply says that this replica leads, and that the state machine on Host has halted or is far behind.
	IsUnableToApply atomic.Bool
	// Silence belongs to the loop.
	Silence Silence
}

// GetContactTime returns the monotonic time of the last contact with the member, or zero.
func (p *Progress) GetContactTime() time.Duration {
	contactAt := p.ContactAt.Load()
	if clock := p.ContactClock.Load(); clock != nil {
		contactAt = max(contactAt, clock.Load())
	}
	return time.Duration(contactAt)
}

// Silence says for how long a replica has led without an answer from a member.
type Silence struct {
	Duration time.Duration
	// ObservedAt is the end of Duration, or zero if the replica does not lead.
	ObservedAt time.Duration
}
