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

// addPlacement must follow addGroup. status may be nil.
func (m *clusterModel) addPlacement(status *termraft.PlacementStatus) {
	if status == nil {
		return
	}
	m.summary.Placement = &PlacementSummary{
		ManagedGroupCount: status.ManagedGroupCount, ActiveMoveCount: len(status.ActiveMoves),
		PlannedMoveCount: len(status.PlannedMoves), BlockedGroupCount: len(status.BlockedGroups),
		ActiveMoves:   selectPage(status.ActiveMoves, 0, maxSampleMoves),
		BlockedGroups: selectPage(status.BlockedGroups, 0, maxSampleMoves),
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
