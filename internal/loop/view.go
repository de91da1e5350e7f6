package loop

import (
	"errors"
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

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

// publishView replaces the group's view if its state has changed. Unless isFullRefresh is set, it looks only at what must
// be seen at once.
func (l *Loop) publishView(r *replica, isFullRefresh bool) {
	group := r.group
	p := &r.raft
	urgent := urgentState{
		term: p.GetTerm(), leader: p.GetLeader(), membership: p.GetMembership(),
		isServing: p.IsServingLeader(), isCampaigning: p.IsCampaigning(), isRemoved: p.IsRemoved(),
	}
	if !isFullRefresh && urgent == r.published {
		return
	}
	if urgent.leader != r.published.leader || urgent.term != r.published.term {
		l.recordLeaderChange(r)
	}
	r.publishCommit()
	// Set after the comparison, so that every flush checks again while it is true: the promotion job must see at once
	// that it has become false.
	urgent.hasPromotable = p.HasPromotable()
	r.published = urgent
	view := group.GetView()
	state := task.State{
		Term: urgent.term, Leader: urgent.leader, Membership: urgent.membership,
		IsLeader: p.IsLeader(), IsServing: urgent.isServing, IsCampaigning: urgent.isCampaigning,
		IsVoter: p.IsVoter(), Recovering: p.IsRecovering(), Removed: urgent.isRemoved, IsSpareCopy: r.isSpareCopy(),
		HasPromotable: urgent.hasPromotable, MinAppVersion: l.computeMinAppVersion(r), Err: l.getStatusError(r),
		IsMembershipCommitted: urgent.membership.Position.Index <= r.publishedCommit, IsRebuilding: r.getCallError(nil) != nil,
	}
	isNew := state.Err != nil && (view.Err == nil || view.Err.Error() != state.Err.Error())
	if isNew && !errors.Is(state.Err, l.getDiskError(r)) { // that one is logged once for the host
		l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "replica is not serving", Group: r.id, Err: state.Err})
	}
	if state != view.State {
		l.replaceView(group, state)
	}
	l.publishProgress(r)
	l.summarizeReplica(r)
}

func (l *Loop) publishProgress(r *replica) {
	view := r.group.GetView()
	for i := range view.Progress {
		progress := &view.Progress[i]
		match, contactAt := r.raft.GetProgress(progress.Host)
		contactAt = l.estimateContact(r, progress, contactAt)
		if match != progress.MatchIndex.Load() {
			progress.MatchIndex.Store(match)
		}
		if int64(contactAt) != progress.ContactAt.Load() {
			progress.ContactAt.Store(int64(contactAt))
		}
		if clock := r.raft.GetContactClock(progress.Host); clock != progress.ContactClock.Load() {
			progress.ContactClock.Store(clock)
		}
		if isUnable := r.raft.IsFollowerUnableToApply(progress.Host); isUnable != progress.IsUnableToApply.Load() {
			progress.IsUnableToApply.Store(isUnable)
		}
	}
}

// computeMinAppVersion counts a member that has never been heard from as version zero.
func (l *Loop) computeMinAppVersion(r *replica) uint64 {
	return l.peers.GetMinAppVersion(r.raft.GetLinks(), l.config.AppVersion)
}

func (l *Loop) replaceView(group *task.Group, state task.State) {
	group.PublishState(state)
	l.output.Changed = append(l.output.Changed, group)
}
