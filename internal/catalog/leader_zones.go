package catalog

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// LeaderPreference is the part of a group's record that says where its leader should be. See journal/leader-zones.md.
type LeaderPreference struct {
	// LeaderZones ascends. LeaderZonesVersion is the version of the state at its last change.
	LeaderZones        []string `json:"leader_zones,omitempty"`
	LeaderZonesVersion uint64   `json:"leader_zones_version,omitempty"`
	// PreferredLeaders lists the voters in LeaderZones. The state derives it, because a host does not know its peers' zones.
	PreferredLeaders []wire.HostID `json:"preferred_leaders,omitempty"`
}

// SetLeaderZones begins a call that records zones, which ascend, for a group. RequireProtocol6 must precede it.
func (a *Agent) SetLeaderZones(id wire.GroupID, zones []string) *Call {
	call := a.startGroupCall(id, func(call *Call, record *GroupRecord) {
		unknownIndex := slices.IndexFunc(zones, func(zone string) bool { return !a.client.hasHostInZone(zone) })
		switch {
		case !a.registry.IsProtocol6Finalized():
			call.finish(wire.ErrUpgradeNotFinalized)
		case a.client.isCollectingHostReports:
			call.Err = a.describeFill()
		case record.State != GroupCreated:
			call.finish(ErrGroupNotFound)
		case slices.Equal(record.LeaderZones, zones):
			call.finish(nil)
		case unknownIndex >= 0:
			call.finish(fmt.Errorf("%w: no host has the zone %q", request.ErrInvalidChange, zones[unknownIndex]))
		default:
			call.action = record.buildAction(actionSetLeaderZones)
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

func (s *State) applyLeaderZones(a *action) {
	if record := s.getGroup(a.Group); a.matches(&record) && record.LeaderZonesVersion <= a.Since {
		s.setLeaderZones(record, a.LeaderZones)
	}
}

// adoptRestoredLeaderZones takes the zones of a backup, unless an operator has set others since.
func (s *State) adoptRestoredLeaderZones(reported *report) {
	if record := s.getGroup(reported.Group); reported.addsLeaderZones(&record) {
		s.setLeaderZones(record, reported.LeaderZones)
	}
}

func (r *report) addsLeaderZones(record *GroupRecord) bool {
	return len(r.LeaderZones) > 0 && record.LeaderZonesVersion == 0 && record.Generation == 0 && record.Lineage == r.Lineage
}

func (s *State) setLeaderZones(record GroupRecord, zones []string) {
	record.LeaderZones, record.LeaderZonesVersion = zones, s.Version
	s.putLeaderPreference(record)
}

// putLeaderPreference raises the epoch, so that a voter which misses the notice still fetches record. Voters with different
// preferences would pass the leadership back and forth.
func (s *State) putLeaderPreference(record GroupRecord) {
	s.putGroup(record)
	s.Epoch, s.LeaderZonesEpoch = s.Version, s.Version
}

// followZoneChange updates the PreferredLeaders of the groups in which host votes.
func (s *State) followZoneChange(host wire.HostID) {
	for id := range s.groupsByHost[host] {
		if record := s.decodedGroups[id]; len(record.LeaderZones) > 0 && slices.Contains(record.Voters, host) {
			s.putLeaderPreference(*record)
		}
	}
}

func (s *State) listPreferredLeaders(record *GroupRecord) (hosts []wire.HostID) {
	for _, host := range record.Voters {
		if len(record.LeaderZones) > 0 && slices.Contains(record.LeaderZones, s.Hosts[host].Zone) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
