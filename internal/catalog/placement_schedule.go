package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The delays are for each group of the catalog, and are about five times the cost of what they separate.
const (
	refreshDelayPerGroup = 2 * time.Microsecond
	// inactiveRefreshDelayPerGroup applies while no group is managed, so that only the first managed one waits for it.
	inactiveRefreshDelayPerGroup = 15 * time.Microsecond
	planDelayPerGroup            = 15 * time.Microsecond
	// reviewDelayFactor times the delay between plans passes before a plan that nothing has contradicted is made again.
	reviewDelayFactor = 20
)

// schedule is the part of the last plan that the job has yet to carry out. Most changes of the catalog are the steps of
// that plan, so the job follows it until something else changes.
type schedule struct {
	// version is that of the records from which the plan was made.
	version uint64
	// assignedVersion is that of the state up to which assignments has considered the requested groups, and takenVersion
	// its value at the last command.
	assignedVersion, takenVersion uint64
	// assignments chooses the initial voters of pending groups, and moves holds the unfinished moves of the others.
	assignments []catalogstate.Action
	moves       []placement.Move
	moveLimit   int
	execution
	// removals holds the groups that had a recorded removal. The plan takes that for withdrawn, but it may still happen.
	removals map[wire.GroupID]bool
	// isOutdated says that the records have changed in a way that the plan has not foreseen.
	isOutdated bool
	// planAt is the earliest time for replacing an outdated plan, and reviewAt for replacing any other.
	planAt, reviewAt time.Duration
}

// execution is the progress of the optional moves of a plan, and of the earlier plans that it continues.
type execution struct {
	// usableHosts holds the hosts for which the moves were planned.
	usableHosts []wire.HostID
	// hasBegun says that any group has begun an optional move, and begunGroups says it of each group.
	hasBegun    bool
	begunGroups map[wire.GroupID]bool
}

// refreshRecords copies the state, and compares it with the plan.
func (a *Agent) refreshRecords() {
	j := &a.placementJob
	previous := j.records
	j.records = j.state.CopyRecords(&previous)
	j.refreshAt = a.now + time.Duration(len(j.records.Groups))*refreshDelayPerGroup
	a.observeFormation()
	j.isActive = j.records.NeedPlacement()
	if !j.isActive {
		j.refreshAt = a.now + time.Duration(len(j.records.Groups))*inactiveRefreshDelayPerGroup
		j.plan, j.schedule = placement.Plan{}, schedule{}
		j.monitor = hostMonitor{}
		j.tickAt = 0
		return
	}
	s := &j.schedule
	hasMoves := len(s.moves) > 0
	isSameHost := func(x, y catalogstate.HostRecord) bool {
		return x.DescribeForPlanner() == y.DescribeForPlanner() && x.Condition == y.Condition ||
			!hasMoves && x.IsSameExceptForSizes(&y)
	}
	s.isOutdated = s.isOutdated || s.version == 0 || !slices.EqualFunc(previous.Hosts, j.records.Hosts, isSameHost) ||
		!s.holdsFor(previous.Groups, j.records.Groups)
	s.dropFinishedMoves(j.records.Groups)
}

// holdsFor reports whether the plan has foreseen the changes from the records previous to current.
func (s *schedule) holdsFor(previous, current []*catalogstate.GroupRecord) bool {
	for _, record := range current {
		switch {
		case len(previous) > 0 && previous[0] == record:
			previous = previous[1:]
		case len(previous) > 0 && previous[0].ID == record.ID:
			if s.removals[record.ID] || !isPlannedChange(previous[0], record) {
				return false
			}
			previous = previous[1:]
		case !record.IsLeftToAssigner():
			return false
		}
	}
	return len(previous) == 0
}

// isPlannedChange reports whether a plan that was made for previous still holds for current.
func isPlannedChange(previous, current *catalogstate.GroupRecord) bool {
	if previous.ID != current.ID || previous.PlacementVersion != current.PlacementVersion ||
		previous.VoterCount != current.VoterCount || !slices.Equal(previous.NonVoters, current.NonVoters) {
		return false
	}
	isNewMove := current.Move != nil && (previous.Move == nil || *previous.Move != *current.Move)
	isAssignment := previous.NeedsVoters() && current.State != catalogstate.GroupDestroyed &&
		current.RequestID == previous.RequestID && current.Generation == previous.Generation+1
	return isNewMove || isAssignment || slices.Equal(previous.ListFutureVoters(), current.ListFutureVoters())
}

// maintainPlan plans again if that is due, and reports whether it has.
func (a *Agent) maintainPlan() bool {
	j, s := &a.placementJob, &a.placementJob.schedule
	dueAt := s.reviewAt
	if s.isOutdated {
		dueAt = s.planAt
	}
	if s.version == j.records.Version || !a.isDue(dueAt) {
		return false
	}
	if _, version := j.state.GetProgress(); version != j.records.Version { // the plan must count what has been assigned since
		if a.refreshRecords(); !j.isActive {
			return false
		}
	}
	view := catalogstate.BuildView(j.records.Hosts, j.records.Groups)
	continued := s.carryOverMoves(view, j.records.Groups, a.isClusterForming())
	j.plan = placement.MakePlan(view)
	delay := time.Duration(len(j.records.Groups)) * planDelayPerGroup
	*s = schedule{
		version: j.records.Version, moveLimit: GetMoveLimit(slices.Max(append(slices.Clip(j.plan.ReplicaCounts), 0))),
		planAt: a.now + delay, reviewAt: a.now + reviewDelayFactor*delay, removals: map[wire.GroupID]bool{},
		execution: continued, assignedVersion: j.records.Version,
	}
	for _, record := range j.records.Groups {
		if record.Move != nil && record.Move.Add == 0 {
			s.removals[record.ID] = true
		}
	}
	initialVoters := map[wire.GroupID][]wire.HostID{}
	for _, move := range j.plan.Moves {
		record := j.records.GetGroup(move.Group)
		if record.State != catalogstate.GroupPending {
			s.moves = append(s.moves, move)
		} else if move.Reason == placement.ReasonVoterCount {
			// A group is created only if it can have all its voters.
			initialVoters[move.Group] = append(initialVoters[move.Group], move.Add)
			if len(initialVoters[move.Group]) == record.VoterCount {
				s.addAssignment(record, catalogstate.SortHosts(initialVoters[move.Group]))
			}
		}
	}
	j.plan.Moves = nil
	return true
}

func (s *schedule) collectMovesByGroup() map[wire.GroupID][]placement.Move {
	moves := map[wire.GroupID][]placement.Move{}
	for _, move := range s.moves {
		moves[move.Group] = append(moves[move.Group], move)
	}
	return moves
}

// carryOverMoves sets FinalVoters in view, and returns the next schedule's part that continues this one. The groups that
// have not begun to move are planned anew if the usable hosts have changed, or if isForming is set.
func (s *schedule) carryOverMoves(view *placement.View, groups []*catalogstate.GroupRecord, isForming bool) execution {
	next := execution{usableHosts: view.ListUsableHosts(), begunGroups: map[wire.GroupID]bool{}}
	next.hasBegun = s.hasBegun && len(s.moves) > 0 && !isForming && slices.Equal(s.usableHosts, next.usableHosts)
	moves := s.collectMovesByGroup()
	for i := range view.Groups {
		if g := &view.Groups[i]; len(moves[g.ID]) > 0 && (next.hasBegun || s.begunGroups[g.ID]) {
			g.FinalVoters = placement.ComputeFinalVoters(catalogstate.FindGroup(groups, g.ID).ListFutureVoters(), moves[g.ID])
			next.begunGroups[g.ID] = s.begunGroups[g.ID]
		}
	}
	return next
}

func (s *schedule) dropFinishedMoves(groups []*catalogstate.GroupRecord) {
	isWaiting := map[wire.GroupID]bool{}
	s.moves = slices.DeleteFunc(s.moves, func(move placement.Move) bool {
		if isWaiting[move.Group] {
			return false
		}
		record := catalogstate.FindGroup(groups, move.Group)
		isFinished := record == nil ||
			(move.Add == 0 || slices.Contains(record.Voters, move.Add)) && !record.HasHost(move.Remove)
		isWaiting[move.Group] = !isFinished
		return isFinished
	})
}
