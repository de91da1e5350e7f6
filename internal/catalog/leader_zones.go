package catalog

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// SetLeaderZones begins a call that records zones, which ascend, for a group. RequireProtocol6 must precede it.
func (a *Agent) SetLeaderZones(id wire.GroupID, zones []string) *Call {
	call := a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		unknownIndex := slices.IndexFunc(zones, func(zone string) bool { return !a.client.hasHostInZone(zone) })
		switch {
		case !a.registry.IsProtocol6Finalized():
			call.finish(wire.ErrUpgradeNotFinalized)
		case a.client.isCollectingHostReports:
			call.Err = a.describeFill()
		case record.State != catalogstate.GroupCreated:
			call.finish(ErrGroupNotFound)
		case slices.Equal(record.LeaderZones, zones):
			call.finish(nil)
		case unknownIndex >= 0:
			call.finish(fmt.Errorf("%w: no host has the zone %q", request.ErrInvalidChange, zones[unknownIndex]))
		default:
			call.action = record.BuildAction(catalogstate.ActionSetLeaderZones)
			call.action.LeaderZones = zones
			call.action.Since = a.client.version
		}
	})
	call.query.AllHosts = len(zones) > 0
	return call
}

func (c *client) hasHostInZone(zone string) bool {
	for _, host := range c.hosts {
		if host.Zone == zone && !host.IsDecommissioned {
			return true
		}
	}
	return false
}
