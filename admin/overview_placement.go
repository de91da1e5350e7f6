package admin

import (
	"github.com/lorimer-scheduling/termraft"
)

// PlacementSummary condenses a [termraft.PlacementStatus].
type PlacementSummary struct {
	ManagedGroupCount int `json:"managed_group_count"`
	ActiveMoveCount   int `json:"active_move_count"`
	PlannedMoveCount  int `json:"planned_move_count"`
	BlockedGroupCount int `json:"blocked_group_count"`
	// ActiveMoves and BlockedGroups hold the first few.
	ActiveMoves   []termraft.Move         `json:"active_moves"`
	BlockedGroups []termraft.BlockedGroup `json:"blocked_groups"`
}

const maxSampleMoves = 5

// isEffectOfMove reports whether f describes a normal step of a move, which needs no operator. The placement's section
// shows the progress instead. A destination that does not answer the survey is still a problem.
func (g *clusterGroup) isEffectOfMove(f finding) bool {
	isDestination := g.addedHost != 0 && f.member == g.addedHost
	switch f.kind {
	case ProblemLearner, ProblemRemoved: // the catalog's record of the move may begin later, and ends earlier
		return isDestination || g.VoterCount > 0
	case ProblemUnreachable, ProblemStopped, ProblemLagging:
		return isDestination
	default:
		return false
	}
}

// addPlacement must follow addGroup. status may be nil.
func (m *clusterModel) addPlacement(status *termraft.PlacementStatus, groups map[termraft.GroupID]*clusterGroup) {
	if status == nil {
		return
	}
	m.summary.Placement = &PlacementSummary{
		ManagedGroupCount: status.ManagedGroupCount, ActiveMoveCount: len(status.ActiveMoves),
		PlannedMoveCount: len(status.PlannedMoves), BlockedGroupCount: len(status.BlockedGroups),
		ActiveMoves:   selectPage(status.ActiveMoves, 0, maxSampleMoves),
		BlockedGroups: selectPage(status.BlockedGroups, 0, maxSampleMoves),
	}
	for _, move := range status.ActiveMoves {
		if g := groups[move.Group]; g != nil {
			g.addedHost = move.Add
		}
	}
	if status.RepairPaused {
		m.problems.addFinding(repairPausedFinding, 0)
	}
	for _, placement := range status.Hosts {
		host := m.hosts[placement.ID]
		if host != nil && placement.Leaving {
			host.Notes = append(host.Notes, "leaving")
		}
		if host != nil && (placement.Availability == "full" || placement.Availability == "crashing") {
			host.Notes = append(host.Notes, placement.Availability)
		}
		if host != nil && placement.PlannedReplicaCount != placement.ReplicaCount {
			host.Notes = append(host.Notes, formatQuantity(placement.PlannedReplicaCount, "replica")+" planned")
		}
	}
}
