package catalogstate

import (
	"slices"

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

func (s *State) applyLeaderZones(a *Action) {
	if record := s.getGroup(a.Group); a.matches(&record) && record.LeaderZonesVersion <= a.Since {
		s.setLeaderZones(record, a.LeaderZones)
	}
}

// adoptRestoredLeaderZones takes the zones of a backup, unless an operator has set others since.
func (s *State) adoptRestoredLeaderZones(reported *Report) {
	if record := s.getGroup(reported.Group); reported.addsLeaderZones(&record) {
		s.setLeaderZones(record, reported.LeaderZones)
	}
}

func (r *Report) addsLeaderZones(record *GroupRecord) bool {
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
