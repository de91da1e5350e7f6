package catalog

import (
	"slices"
	"time"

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
	// moveStartTimeouts is the time, in election timeouts, after which a move that has not begun no longer counts
	// towards these bounds. Its group has no leader, and must not hold up the others.
	moveStartTimeouts = 5
)

// sentMove is a move that the job has requested since firstSentAt.
type sentMove struct {
	RecordedMove
	firstSentAt time.Duration
}

// moveCounts counts the moves in progress that add, and that remove, each host.
type moveCounts struct{ incoming, outgoing map[wire.HostID]int }

// requestMoves sends each move that has not begun to the voters of its group, one of which leads it.
func (a *Agent) requestMoves(shouldRepeat bool) {
	j := &a.placementJob
	previous := j.sentMoves
	j.sentMoves = map[wire.GroupID]sentMove{}
	messages := map[wire.HostID]*message{}
	for _, record := range j.records.groups {
		if record.Move == nil {
			continue
		}
		sent := previous[record.ID]
		isNew := sent.RecordedMove != *record.Move
		if isNew {
			sent = sentMove{RecordedMove: *record.Move, firstSentAt: a.now}
		}
		j.sentMoves[record.ID] = sent
		if record.isMoveWaiting() && (isNew || shouldRepeat) {
			a.addMoveRequest(messages, record)
		}
	}
	for id, sent := range previous {
		if j.sentMoves[id] != sent && sent.Add != 0 {
			j.monitor.getHost(sent.Add).progressAt = a.now
		}
	}
	a.sendToHosts(messages)
}

func (a *Agent) addMoveRequest(messages map[wire.HostID]*message, record *GroupRecord) {
	for _, host := range record.Voters {
		if messages[host] == nil {
			messages[host] = &message{}
		}
		messages[host].Moves = append(messages[host].Moves, *record.Move)
		messages[host].addAddress(record.Move.Add, a.findRegisteredAddress(record.Move.Add))
	}
}

func (a *Agent) isMoveOverdue(record *GroupRecord) bool {
	waitingTime := a.now - a.placementJob.sentMoves[record.ID].firstSentAt
	return record.isMoveWaiting() && waitingTime >= moveStartTimeouts*a.config.ElectionTimeout
}

// countMoves leaves out the moves of groups that cannot commit.
func (a *Agent) countMoves() moveCounts {
	j := &a.placementJob
	counts := moveCounts{incoming: map[wire.HostID]int{}, outgoing: map[wire.HostID]int{}}
	for id, sent := range j.sentMoves {
		record := findGroup(j.records.groups, id)
		answering := slices.DeleteFunc(slices.Clone(record.Voters), j.monitor.isSilent)
		if len(answering) > len(record.Voters)/2 && !a.isMoveOverdue(record) {
			counts.incoming[sent.Add]++
			counts.outgoing[sent.Remove]++
		}
	}
	return counts
}

// selectMoves returns the planned moves that can begin now: the first of each group, within the bounds of its hosts.
func (a *Agent) selectMoves(counts moveCounts) (actions []action) {
	j := &a.placementJob
	limit := GetMoveLimit(slices.Max(append(slices.Clip(j.plan.ReplicaCounts), 0)))
	isConsidered := map[wire.GroupID]bool{}
	for _, move := range j.plan.Moves {
		isFirst := !isConsidered[move.Group]
		isConsidered[move.Group] = true
		isPremature := move.Reason == placement.ReasonBalance && a.isCreatingGroups()
		if !isFirst || isPremature || !a.hasCapacityFor(move, counts, limit) {
			continue
		}
		record := findGroup(j.records.groups, move.Group)
		isSuperseding := !record.isMoveWaiting() || a.isMoveOverdue(record) && record.Move.Move != move
		if record.allowsMove(move) && isSuperseding {
			counts.incoming[move.Add]++
			counts.outgoing[move.Remove]++
			actions = append(actions, action{Kind: actionMove, Group: move.Group, Move: move, Since: j.records.version})
		}
	}
	return actions
}

func (a *Agent) hasCapacityFor(move placement.Move, counts moveCounts, limit int) bool {
	canAdd := move.Add == 0 || counts.incoming[move.Add] < limit
	isFree := move.Remove == 0 || move.Reason == placement.ReasonCancel || a.placementJob.monitor.isSilent(move.Remove)
	return canAdd && (isFree || counts.outgoing[move.Remove] < sourceLimitFactor*limit)
}

// handleMoveRequests begins the moves of the groups that this host leads. A request may be a late duplicate, so the
// change names the membership for which it was planned.
func (a *Agent) handleMoveRequests(moves []RecordedMove) {
	for _, move := range moves {
		r := a.replicas.byID[move.Group]
		if r == nil || r.summary.Group == nil {
			continue
		}
		view := r.summary.Group.GetView()
		change := wire.MembershipChange{Kind: wire.ChangeAdd, Host: move.Add, Replaces: move.Remove}
		if move.Add == 0 {
			change = wire.MembershipChange{Kind: wire.ChangeRemove, Host: move.Remove}
		}
		change.BaseIndex = move.Index
		if view.IsServing && view.Membership.Lineage == move.Lineage && !a.keepsSilentVoter(view, change) {
			call := &request.Request{EntryKind: wire.EntryMembership, Data: change.AppendTo(nil), Fence: view.Term}
			a.environment.Submit(r.summary.Group, call)
		}
	}
}

// keepsSilentVoter reports whether change removes a voter that answers, and keeps one that does not. The group's leader
// knows that seconds before the catalog's, which then plans another move.
func (a *Agent) keepsSilentVoter(view *task.View, change wire.MembershipChange) bool {
	voters := describeMembership(view.Membership, false).Voters
	var silent []wire.HostID
	for i := range view.Progress {
		host, contactAt := view.Progress[i].Host, time.Duration(view.Progress[i].ContactAt.Load())
		if host != a.self && slices.Contains(voters, host) && a.now-contactAt > a.config.ElectionTimeout {
			silent = append(silent, host)
		}
	}
	return change.Kind == wire.ChangeRemove && slices.Contains(voters, change.Host) && len(silent) > 0 &&
		!slices.Contains(silent, change.Host)
}
