package termraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	planner "github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Placement says where the voters of a group are. Exactly one field must be set. See docs/placement.md.
type Placement struct {
	// Voters lists their hosts. The cluster moves such a group only off a host that is decommissioned.
	Voters []HostID
	// VoterCount makes the group managed: the cluster keeps that many voters on running hosts, spread over zones and
	// evenly over the hosts. It leaves non-voters alone. A call that changes the voters pins the group; see [Group.AddMember].
	// A host starts a replica that it gets through [Config].OnUnknownGroup. It stops and deletes one that has moved away.
	VoterCount int
}

// checkPlacement returns the voters of a valid placement in ascending order.
func (h *Host) checkPlacement(ctx context.Context, id GroupID, placement Placement) ([]wire.HostID, error) {
	if len(placement.Voters) == 0 && placement.VoterCount <= 0 {
		return nil, fmt.Errorf("Placement.Voters is empty, so VoterCount must be positive, not %d", placement.VoterCount)
	}
	if len(placement.Voters) > 0 && placement.VoterCount != 0 {
		return nil, fmt.Errorf("Placement.Voters is set, so VoterCount must be 0, not %d", placement.VoterCount)
	}
	err := errors.Join(checkGroupID(id), checkVoters("Placement.Voters", placement.Voters))
	for _, voter := range placement.Voters {
		if err == nil && !h.findAddress(ctx, voter) {
			err = h.newNoAddressError(voter)
		}
	}
	return slices.Sorted(slices.Values(convertIDs[wire.HostID](placement.Voters))), err
}

// SetGroupPlacement changes the placement of a group, from any host. It returns once the catalog has recorded it, and
// only ctx bounds it. The cluster then moves the group, adding each voter before it removes another. The placement
// supersedes all earlier membership calls, so it needs a majority of the group's voters too.
//
// It fails with [ErrGroupNotFound], or with [ErrInvalidChange] if a host of Voters has not joined or is decommissioned.
func (h *Host) SetGroupPlacement(ctx context.Context, id GroupID, placement Placement) error {
	voters, err := h.checkPlacement(ctx, id, placement)
	if err == nil {
		_, err = h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
			return agent.PlaceGroup(wire.GroupID(id), voters, placement.VoterCount)
		})
	}
	return wrapError(err, "set the placement of group %d", id)
}

// ManageGroup is [Host.SetGroupPlacement] with the number of voters that the group has, or is about to have.
func (h *Host) ManageGroup(ctx context.Context, id GroupID) error {
	return wrapError(h.placeGroup(ctx, id, (*catalog.Agent).ManageGroup), "manage group %d", id)
}

// PinGroup is [Host.SetGroupPlacement] with the voters that the group has once a move in progress has finished. It
// needs only the catalog.
func (h *Host) PinGroup(ctx context.Context, id GroupID) error {
	pinGroup := func(agent *catalog.Agent, id wire.GroupID) *catalog.Call { return agent.PlaceGroup(id, nil, 0) }
	return wrapError(h.placeGroup(ctx, id, pinGroup), "pin group %d", id)
}

func (h *Host) placeGroup(
	ctx context.Context, id GroupID, begin func(*catalog.Agent, wire.GroupID) *catalog.Call,
) error {
	err := checkGroupID(id)
	if err == nil {
		_, err = h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return begin(agent, wire.GroupID(id)) })
	}
	return err
}

// ConfirmRepair replaces the replicas of managed groups on every host that is silent now, without waiting for
// [Config].DeadHostTimeout. It is the answer to [PlacementStatus].RepairPaused. No data is given up, and a host that
// returns gets replicas again. Only ctx bounds the call, which returns before the repair has finished.
func (h *Host) ConfirmRepair(ctx context.Context) error {
	_, err := h.callAgent(ctx, (*catalog.Agent).ConfirmRepair)
	return wrapError(err, "confirm the repair of cluster %q", h.config.ClusterID)
}

// PlacementStatus describes the moves that the cluster is making, and those that it will make if nothing changes.
type PlacementStatus struct {
	// Hosts ascends by id, and leaves out the decommissioned ones.
	Hosts             []HostPlacement `json:"hosts"`
	GroupCount        int             `json:"group_count"`
	ManagedGroupCount int             `json:"managed_group_count"`
	ActiveMoves       []Move          `json:"active_moves"`
	PlannedMoves      []Move          `json:"planned_moves"`
	BlockedGroups     []BlockedGroup  `json:"blocked_groups"`
	// RepairPaused says that at least two hosts, and a tenth of all, are silent or crashing. Their replicas are not replaced, and
	// none are balanced, until fewer are silent or [Host.ConfirmRepair] is called.
	RepairPaused bool `json:"repair_paused"`
}

// HostPlacement is one host of a [PlacementStatus].
type HostPlacement struct {
	ID   HostID `json:"id"`
	Zone string `json:"zone,omitempty"`
	// Availability is "live", "silent", "dead", or "stalled" if the host answers but catches up with no new replica.
	// A host whose disk takes no writes counts as silent. One that has been "full" or "crashing" for
	// [Config].DeadHostTimeout loses its replicas.
	// The cluster watches its hosts only while it has a managed group or a move to make.
	Availability string `json:"availability"`
	// Leaving says that the host is being decommissioned.
	Leaving bool `json:"leaving"`
	// AcceptsReplicas is false if the host lacks [Config].OnUnknownGroup, or has been vacated or declared lost.
	AcceptsReplicas bool `json:"accepts_replicas"`
	// Spare is [Config].Spare.
	Spare               bool `json:"spare"`
	ReplicaCount        int  `json:"replica_count"`
	PlannedReplicaCount int  `json:"planned_replica_count"`
	// SpareBytes is the disk space that added replicas may take, as last reported. It is nil if that is unknown.
	SpareBytes *int64 `json:"spare_bytes,omitempty"`
}

// Move adds a voter to a group, removes a member, or replaces one voter by another.
type Move struct {
	Group  GroupID `json:"group"`
	Add    HostID  `json:"add,omitempty"`
	Remove HostID  `json:"remove,omitempty"`
	// Reason is "repair", "decommission", "requested", "voter count", "zones", "balance", "regroup" or "cancel".
	Reason string `json:"reason"`
}

// BlockedGroup is a group that needs a move, for Reason, and cannot make it because of Cause.
type BlockedGroup struct {
	Group  GroupID `json:"group"`
	Reason string  `json:"reason"`
	Cause  string  `json:"cause"`
}

// DescribePlacement reads the catalog, within two election timeouts, and plans the moves. It changes nothing.
func (h *Host) DescribePlacement(ctx context.Context) (PlacementStatus, error) {
	ctx, cancel := h.limitContext(ctx)
	defer cancel()
	groups, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.Synchronize(true) })
	var hosts []catalogstate.HostRecord
	if err == nil {
		h.agent.Use(func(agent *catalog.Agent) {
			hosts = agent.Describe().Hosts
			_, err = agent.GetHealth() // nothing moves while the catalog is being filled
		})
	}
	if err != nil {
		return PlacementStatus{}, wrapError(err, "describe the placement of cluster %q", h.config.ClusterID)
	}
	return describePlacement(catalogstate.BuildView(hosts, groups), groups), nil
}

func describePlacement(view *planner.View, groups []*catalogstate.GroupRecord) PlacementStatus {
	plan := planner.MakePlan(view)
	status := PlacementStatus{
		ActiveMoves: []Move{}, PlannedMoves: []Move{}, BlockedGroups: []BlockedGroup{}, RepairPaused: plan.IsMassFailure,
	}
	replicaCounts := status.countGroups(groups)
	for i, host := range view.Hosts {
		if host.IsLeaving && host.Availability == planner.Dead && replicaCounts[host.ID] == 0 {
			continue
		}
		status.Hosts = append(status.Hosts, HostPlacement{
			ID: HostID(host.ID), Zone: host.Zone, Availability: host.Availability.String(), Leaving: host.IsLeaving,
			AcceptsReplicas: host.AcceptsReplicas, Spare: host.IsSpare, ReplicaCount: replicaCounts[host.ID],
			PlannedReplicaCount: plan.ReplicaCounts[i],
		})
		if host.HasSpaceLimit {
			status.Hosts[len(status.Hosts)-1].SpareBytes = new(max(host.SpareBytes, 0))
		}
	}
	for _, move := range plan.Moves {
		status.PlannedMoves = append(status.PlannedMoves, describeMove(move))
	}
	for _, blocked := range plan.Blocked {
		status.BlockedGroups = append(status.BlockedGroups, BlockedGroup{
			Group: GroupID(blocked.Group), Reason: string(blocked.Need), Cause: string(blocked.Cause),
		})
	}
	return status
}

// countGroups adds the groups and their moves to s, and returns the number of replicas of each host.
func (s *PlacementStatus) countGroups(groups []*catalogstate.GroupRecord) map[wire.HostID]int {
	replicaCounts := map[wire.HostID]int{}
	for _, record := range groups {
		if record.State != catalogstate.GroupCreated {
			continue
		}
		s.GroupCount++
		if record.VoterCount > 0 {
			s.ManagedGroupCount++
		}
		if record.Move != nil {
			s.ActiveMoves = append(s.ActiveMoves, describeMove(record.Move.Move))
		}
		for _, host := range record.ListHosts() {
			replicaCounts[host]++
		}
	}
	return replicaCounts
}

func describeMove(move planner.Move) Move {
	return Move{
		Group: GroupID(move.Group), Add: HostID(move.Add), Remove: HostID(move.Remove), Reason: string(move.Reason),
	}
}
