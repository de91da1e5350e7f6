package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetMoveLimit returns the bound on the moves in progress to one host. A move takes a few election timeouts however
// small its group is, so hosts with many replicas, which are small ones, make more at a time.
func GetMoveLimit(maxReplicaCount int) int { return min(max(16, maxReplicaCount/16), 256) }

const (
	// sourceLimitFactor gives the bound on the moves from a running host, which only hands over its leaderships.
	sourceLimitFactor = 4
	// regroupLimitDivisor gives the bounds for the moves that only regroup. No group needs them, and in a scattered
	// cluster all hosts make them at once.
	regroupLimitDivisor = 8
	// maxStallCount bounds the doublings of the time that a learner gets to catch up.
	maxStallCount = 8
	// moveStartTimeouts is the time, in election timeouts, after which a move that has not begun no longer counts
	// towards these bounds. Its group has no leader, and must not hold up the others.
	moveStartTimeouts = 5
)

// sentMove is a move that the job has requested since firstSentAt.
type sentMove struct {
	catalogstate.RecordedMove
	firstSentAt time.Duration
}

// moveCounts counts the moves in progress that add, and that remove, each host.
type moveCounts struct {
	incoming, outgoing map[wire.HostID]int
	// cancellations holds the most cancellations that a group which is moving to the host has had.
	cancellations map[wire.HostID]int
}

// requestMoves sends each move that has not begun to the voters of its group, one of which leads it.
func (a *Agent) requestMoves(shouldRepeat bool) {
	j := &a.placementJob
	previous := j.sentMoves
	j.sentMoves = map[wire.GroupID]sentMove{}
	messages := map[wire.HostID]*message{}
	for _, record := range j.records.Groups {
		if record.Move == nil {
			continue
		}
		sent := previous[record.ID]
		isNew := sent.RecordedMove != *record.Move
		if isNew {
			sent = sentMove{RecordedMove: *record.Move, firstSentAt: a.now}
			if sent.Reason == placement.ReasonCancel && catalogstate.FindHost(j.records.Hosts, sent.Remove).Availability == placement.Stalled {
				j.cancellationCounts[record.ID] = min(j.cancellationCounts[record.ID]+1, maxStallCount)
			}
		}
		j.sentMoves[record.ID] = sent
		if record.IsMoveWaiting() && (isNew || shouldRepeat) {
			a.addMoveRequest(messages, record)
		}
	}
	for id, sent := range previous {
		if j.sentMoves[id] != sent && sent.Add != 0 {
			j.monitor.getHost(sent.Add).progressAt = a.now
			if record := catalogstate.FindGroup(j.records.Groups, id); record == nil || slices.Contains(record.Voters, sent.Add) {
				delete(j.cancellationCounts, id)
			}
		}
	}
	a.sendToHosts(messages)
}

func (a *Agent) addMoveRequest(messages map[wire.HostID]*message, record *catalogstate.GroupRecord) {
	for _, host := range record.Voters {
		if messages[host] == nil {
			messages[host] = &message{}
		}
		messages[host].Moves = append(messages[host].Moves, *record.Move)
		messages[host].addAddress(record.Move.Add, a.findRegisteredAddress(record.Move.Add))
	}
}

func (a *Agent) isMoveOverdue(record *catalogstate.GroupRecord) bool {
	waitingTime := a.now - a.placementJob.sentMoves[record.ID].firstSentAt
	return record.IsMoveWaiting() && waitingTime >= moveStartTimeouts*a.config.ElectionTimeout
}

// canCommit reports whether a majority of the group's voters answers, and no move of the group is overdue.
func (a *Agent) canCommit(record *catalogstate.GroupRecord) bool {
	answering := slices.DeleteFunc(slices.Clone(record.Voters), a.placementJob.monitor.isSilent)
	return len(answering) > len(record.Voters)/2 && !a.isMoveOverdue(record)
}

// listTransfers returns the moves in progress and the planned ones, by group. It leaves out the groups that cannot
// proceed, which must not hold up the others.
func (a *Agent) listTransfers() (transfers []placement.Transfer) {
	j := &a.placementJob
	plannedMoves := j.schedule.collectMovesByGroup()
	for _, record := range j.records.Groups {
		moves := plannedMoves[record.ID]
		if record.Move != nil && (len(moves) == 0 || moves[0] != record.Move.Move) {
			moves = slices.Insert(moves, 0, record.Move.Move)
		}
		if len(moves) > 0 && (record.Move != nil || record.AllowsMove(moves[0])) && a.canCommit(record) {
			transfers = append(transfers, placement.Transfer{
				Voters: record.Voters, Moves: moves, IsInProgress: record.Move != nil, HasBegun: j.schedule.begunGroups[record.ID],
			})
		}
	}
	return transfers
}

// countMoves leaves out the moves of groups that cannot commit, and those whose learner has caught up.
func (a *Agent) countMoves() moveCounts {
	j := &a.placementJob
	counts := moveCounts{incoming: map[wire.HostID]int{}, outgoing: map[wire.HostID]int{}}
	counts.cancellations = map[wire.HostID]int{}
	for id, sent := range j.sentMoves {
		record := j.records.GetGroup(id)
		if a.canCommit(record) && !record.HasOutgoingVoters() {
			counts.cancellations[sent.Add] = max(counts.cancellations[sent.Add], j.cancellationCounts[id])
			counts.incoming[sent.Add]++
			counts.outgoing[sent.Remove]++
		}
	}
	return counts
}

// selectMoves returns the planned moves that can begin now: the first of each group, within the bounds of its hosts.
func (a *Agent) selectMoves(counts moveCounts) (actions []catalogstate.Action) {
	j := &a.placementJob
	if len(j.schedule.moves) == 0 {
		return nil
	}
	isIncomplete, isDeferred := a.isClusterForming(), j.plan.FindDeferredGroups(a.listTransfers())
	isConsidered := map[wire.GroupID]bool{}
	for _, move := range j.schedule.moves {
		if len(actions) == catalogstate.MaxExchangeReplicas {
			break
		}
		isFirst := !isConsidered[move.Group]
		isConsidered[move.Group] = true
		if !isFirst || move.Reason.IsOptional() && (isIncomplete || isDeferred[move.Group]) || !a.hasCapacityFor(move, counts) {
			continue
		}
		record := j.records.GetGroup(move.Group)
		isSuperseding := !record.IsMoveWaiting() || a.isMoveOverdue(record) && record.Move.Move != move
		if record.AllowsMove(move) && isSuperseding {
			counts.incoming[move.Add]++
			counts.outgoing[move.Remove]++
			j.schedule.begunGroups[move.Group] = move.Reason.IsOptional()
			j.schedule.hasBegun = j.schedule.hasBegun || move.Reason.IsOptional()
			actions = append(actions, catalogstate.Action{Kind: catalogstate.ActionMove, Group: move.Group, Move: move, Since: j.records.Version})
		}
	}
	return actions
}

func (a *Agent) hasCapacityFor(move placement.Move, counts moveCounts) bool {
	limit := a.placementJob.schedule.moveLimit
	if move.Reason == placement.ReasonRegroup {
		limit /= regroupLimitDivisor
	}
	// A starting host has not reported its disk space, which the plan takes for unlimited.
	canAdd := move.Add == 0 || counts.incoming[move.Add] < limit && !catalogstate.FindHost(a.placementJob.records.Hosts, move.Add).IsStarting
	isFree := move.Remove == 0 || move.Reason == placement.ReasonCancel || a.placementJob.monitor.isSilent(move.Remove)
	return canAdd && (isFree || counts.outgoing[move.Remove] < sourceLimitFactor*limit)
}

// handleMoveRequests begins the moves of the groups that this host leads. A request may be a late duplicate, so the
// change names the membership for which it was planned.
func (a *Agent) handleMoveRequests(moves []catalogstate.RecordedMove) {
	for _, move := range moves {
		r := a.replicas.byID[move.Group]
		if r == nil || r.summary.Group == nil {
			continue
		}
		view := r.summary.Group.GetView()
		change := buildChange(move.Move)
		change.BaseIndex = move.Index
		if view.IsServing && view.Membership.Lineage == move.Lineage && !a.keepsSilentVoter(view, change) {
			call := &request.Request{EntryKind: wire.EntryMembership, Data: change.AppendTo(nil), Fence: view.Term}
			a.environment.Submit(r.summary.Group, call)
		}
	}
}

func buildChange(move placement.Move) wire.MembershipChange {
	if move.Add == 0 {
		return wire.MembershipChange{Kind: wire.ChangeRemove, Host: move.Remove}
	}
	return wire.MembershipChange{Kind: wire.ChangeAdd, Host: move.Add, Replaces: move.Remove}
}

// keepsSilentVoter reports whether change removes a voter that works, and keeps one that does not. The group's leader
// knows that seconds before the catalog's, which then plans another move.
func (a *Agent) keepsSilentVoter(view *task.View, change wire.MembershipChange) bool {
	voters := catalogstate.DescribeMembership(view.Membership, false).Voters
	var silent []wire.HostID
	for i := range view.Progress {
		host, contactAt := view.Progress[i].Host, view.Progress[i].GetContactTime()
		hasFailed := a.now-contactAt > a.config.ElectionTimeout || view.Progress[i].IsUnableToApply.Load()
		if host != a.self && slices.Contains(voters, host) && hasFailed {
			silent = append(silent, host)
		}
	}
	return change.Kind == wire.ChangeRemove && slices.Contains(voters, change.Host) && len(silent) > 0 &&
		!slices.Contains(silent, change.Host)
}
