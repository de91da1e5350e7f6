package termraft

import (
	"context"
	"errors"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GroupLocation is the catalog's knowledge of a group's members. It follows a membership change shortly afterwards.
type GroupLocation struct {
	ID     GroupID  `json:"id"`
	Voters []HostID `json:"voters"`
	// Others lists the learners, the non-voters, and the voters that a change in progress removes.
	Others []HostID `json:"others,omitempty"`
	// VoterCount is that of a managed group's [Placement], and zero for any other group.
	VoterCount int `json:"voter_count,omitempty"`
	// LeaderZones is the argument of [Host.SetLeaderZones], in ascending order.
	LeaderZones []string `json:"leader_zones,omitempty"`
}

// CreateGroup creates a group, from any host. It waits, for as long as ctx allows, until the hosts of all its voters
// have stored a replica. They start it through [Config].OnUnknownGroup, or by [Host.StartGroup]. With
// [Placement].VoterCount, it first waits until the cluster has that many hosts that can take a replica.
//
// It fails with [ErrGroupExists] if the id is in use. The id of a destroyed group can be used again; the new group has
// higher terms.
//
// If the call ends after it has sent its request, the error wraps [ErrOutcomeUnknown]. The request stays in the catalog
// until it is fulfilled, replaced or destroyed, so a retry may fail with [ErrGroupExists]. [Host.LocateGroup] then says
// where the group is.
//
// After [Host.ForceDestroyGroup], the earlier group may still serve on hosts of which the catalog has not heard. So the
// call first waits until every host has answered, other than the lost and decommissioned ones. It fails if a majority of
// the earlier voters is silent, and is not among the new ones.
func (h *Host) CreateGroup(ctx context.Context, id GroupID, placement Placement) error {
	return h.CreateGroupWithOptions(ctx, id, placement, GroupCreationOptions{})
}

// GroupCreationOptions configures [Host.CreateGroupWithOptions].
type GroupCreationOptions struct {
	// SkippedHosts lists silent hosts for which this call does not wait after [Host.ForceDestroyGroup]. They stay in the
	// cluster. The caller asserts that the destroyed group has not moved to them; otherwise two groups can serve.
	SkippedHosts []HostID
}

// CreateGroupWithOptions is [Host.CreateGroup] with options.
func (h *Host) CreateGroupWithOptions(ctx context.Context, id GroupID, placement Placement, options GroupCreationOptions) error {
	voters, err := h.checkPlacement(ctx, id, placement)
	if err == nil {
		skippedHosts := convertIDs[wire.HostID](options.SkippedHosts)
		_, err = h.callAgent(ctx, func(a *catalog.Agent) *catalog.Call {
			if placement.VoterCount > 0 {
				return a.CreateManagedGroup(wire.GroupID(id), placement.VoterCount, skippedHosts...)
			}
			return a.CreateGroup(wire.GroupID(id), voters, skippedHosts...)
		})
	}
	return wrapError(err, "create group %d", id)
}

// DestroyGroup ends a group, from any host. The group first commits its end in its own log, after which its calls fail
// with [ErrRemoved]. Every host, also one that returns later, then deletes the data and stops its replica, whose calls
// fail with [ErrClosed] from then on. The call fails with [ErrGroupNotFound] if the id has never been used.
// [GroupConfig].InitialVoters does not create the group again. The call is idempotent, and only ctx bounds it.
func (h *Host) DestroyGroup(ctx context.Context, id GroupID) error {
	return h.destroyGroup(ctx, id, false)
}

// ForceDestroyGroup is [Host.DestroyGroup] for a group that has lost its majority: it commits nothing in the group's own
// log. A majority that is only cut off keeps acknowledging proposals, and deletes them once it is reconnected.
func (h *Host) ForceDestroyGroup(ctx context.Context, id GroupID) error {
	return h.destroyGroup(ctx, id, true)
}

func (h *Host) destroyGroup(ctx context.Context, id GroupID, isForced bool) error {
	err := checkGroupID(id)
	if err == nil {
		_, err = h.callAgent(ctx, func(a *catalog.Agent) *catalog.Call { return a.DestroyGroup(wire.GroupID(id), isForced) })
	}
	return wrapError(err, "destroy group %d", id)
}

// LocateGroup asks the catalog for the hosts of a group. It returns within two election timeouts, and fails with
// [ErrGroupNotFound] if the group has not been created or has been destroyed.
func (h *Host) LocateGroup(ctx context.Context, id GroupID) (GroupLocation, error) {
	ctx, cancel := h.limitContext(ctx)
	defer cancel()
	records, err := h.callAgent(ctx, func(a *catalog.Agent) *catalog.Call { return a.LocateGroup(wire.GroupID(id)) })
	if err != nil {
		return GroupLocation{}, wrapError(err, "locate group %d", id)
	}
	return describeRecord(records[0]), nil
}

func describeRecord(record *catalogstate.GroupRecord) GroupLocation {
	location := describeLocation(GroupID(record.ID), &record.Members)
	location.VoterCount, location.LeaderZones = record.VoterCount, slices.Clone(record.LeaderZones)
	return location
}

func describeLocation(id GroupID, members *catalogstate.Members) GroupLocation {
	return GroupLocation{ID: id, Voters: convertIDs[HostID](members.Voters), Others: convertIDs[HostID](members.Others)}
}

func checkGroupID(id GroupID) error {
	if id == CatalogGroupID {
		return errors.New("the group id is 0; it must be positive")
	}
	return nil
}
