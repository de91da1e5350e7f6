package termraft

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxLeaderZones bounds the size of a group's record in the catalog.
const maxLeaderZones = 8

// SetLeaderZones makes a group prefer a leader whose [Config].Zone is among zones, which rank equally. No zones end the
// preference. The call works on any host, returns once the catalog has recorded the zones, and only ctx bounds it.
//
// A leader elsewhere hands over once it has led for three election timeouts, and a voter in zones is healthy and caught up.
// So the preference yields to a failure, a drain or an impairment, and to [Group.TransferLeadership] until that term ends.
// It moves no replica. It outlasts restarts and moves, and is part of a backup.
//
// It fails with [ErrGroupNotFound], with [ErrUpgradeNotFinalized], or with [ErrInvalidChange] if no host has one of zones.
func (h *Host) SetLeaderZones(ctx context.Context, id GroupID, zones []string) error {
	zones = slices.Compact(slices.Sorted(slices.Values(zones)))
	err := checkLeaderZones(zones)
	if err == nil {
		err = h.core.RequireProtocol6(ctx)
	}
	if err == nil {
		err = h.placeGroup(ctx, id, func(agent *catalog.Agent, id wire.GroupID) *catalog.Call {
			return agent.SetLeaderZones(id, zones)
		})
	}
	return wrapError(err, "set the leader zones of group %d", id)
}

func checkLeaderZones(zones []string) error {
	if len(zones) > maxLeaderZones || slices.Contains(zones, "") {
		return fmt.Errorf("%w: zones is %q; it must have at most %d zones, and no empty one", ErrInvalidChange, zones, maxLeaderZones)
	}
	return nil
}
