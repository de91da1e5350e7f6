package catalogstate

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Query asks for what has changed in the catalog.
type Query struct {
	// Since is the Version of the previous answer, or zero.
	Since uint64 `json:"since,omitempty"`
	// Groups asks for these records, and GroupsOf for those that list one of these hosts, changed or not.
	Groups    []wire.GroupID `json:"groups,omitempty"`
	GroupsOf  []wire.HostID  `json:"groups_of,omitempty"`
	AllGroups bool           `json:"all_groups,omitempty"`
	// HostsSince is the version up to which the host has stored the broadcast changes of host records.
	HostsSince uint64 `json:"hosts_since,omitempty"`
	// Hosts asks for these records, changed or not.
	Hosts    []wire.HostID `json:"hosts,omitempty"`
	AllHosts bool          `json:"all_hosts,omitempty"`
	// AllGroupsSince and AllHostsSince leave out the records that have not changed after those versions.
	AllGroupsSince uint64 `json:"all_groups_since,omitempty"`
	AllHostsSince  uint64 `json:"all_hosts_since,omitempty"`
	// CountsDestinations asks for the number of hosts on which the planner may create a group.
	CountsDestinations bool `json:"count_destinations,omitempty"`
}

// Answer holds the requested records, and those that concern the asking host and have changed.
type Answer struct {
	Version                 uint64         `json:"version"`
	Epoch                   uint64         `json:"epoch"`
	LeaderZonesEpoch        uint64         `json:"leader_zones_epoch,omitempty"`
	IsCollectingHostReports bool           `json:"filling,omitempty"`
	MinProtocolVersion      uint64         `json:"min_protocol,omitempty"`
	KnownHosts              HostSet        `json:"known_hosts,omitempty"` // empty if unchanged
	Hosts                   []HostRecord   `json:"hosts,omitempty"`
	Groups                  []*GroupRecord `json:"groups,omitempty"` // ascending
	DestinationCount        int            `json:"destinations,omitempty"`
	HasUnlistedGroups       bool           `json:"unlisted_groups,omitempty"` // only for query.AllGroups
	// HasSharedHosts says that KnownHosts is in the message.
	HasSharedHosts bool `json:"shared_hosts,omitempty"`
}

// FindGroup returns the record of id among records, which ascend, or nil.
func FindGroup(records []*GroupRecord, id wire.GroupID) *GroupRecord {
	i, exists := searchGroup(records, id)
	if !exists {
		return nil
	}
	return records[i]
}

func searchGroup(records []*GroupRecord, id wire.GroupID) (index int, exists bool) {
	return slices.BinarySearchFunc(records, id, func(r *GroupRecord, id wire.GroupID) int { return cmp.Compare(r.ID, id) })
}

// AnswerQuery returns the answer to the query q of host.
func (s *State) AnswerQuery(host wire.HostID, q *Query) *Answer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a := &Answer{
		Version: s.Version, Epoch: s.Epoch, IsCollectingHostReports: s.IsCollectingHostReports,
		MinProtocolVersion: s.MinProtocolVersion, LeaderZonesEpoch: s.LeaderZonesEpoch,
	}
	addGroups := func(ids iter.Seq[wire.GroupID], since uint64) {
		for id := range ids {
			if record := s.findRecord(id, since+1); record != nil {
				a.Groups = append(a.Groups, record)
			}
		}
	}
	if s.Epoch > q.Since {
		addGroups(maps.Keys(s.groupsByHost[allHosts]), q.Since)
		addGroups(maps.Keys(s.encodedGroups), q.Since)
	}
	addGroups(s.recentChanges.listCandidates(s.groupsByHost[host], q.Since), q.Since)
	addGroups(slices.Values(q.Groups), 0)
	for _, other := range q.GroupsOf {
		addGroups(maps.Keys(s.groupsByHost[other]), 0)
	}
	if q.AllGroups {
		addGroups(maps.Keys(s.decodedGroups), q.AllGroupsSince)
		addGroups(maps.Keys(s.encodedGroups), q.AllGroupsSince)
		a.HasUnlistedGroups = s.HasUnlistedGroups
	}
	s.addHosts(a, host, q)
	if q.CountsDestinations {
		a.DestinationCount = s.destinationCount
	}
	slices.SortFunc(a.Groups, func(x, y *GroupRecord) int { return cmp.Compare(x.ID, y.ID) })
	a.Groups = slices.Compact(a.Groups)
	return a
}

// addHosts gives host the ids of all hosts, but only the records that it needs. Those of its contacts are among them,
// so that each address is stored on several hosts, and reaches a later catalog.
func (s *State) addHosts(a *Answer, host wire.HostID, q *Query) {
	ids := append([]wire.HostID{host}, q.Hosts...)
	if s.Epoch > q.HostsSince {
		a.KnownHosts = s.hostSet
		ids = append(ids, SelectContacts(s.hostIDs, host)...)
	}
	needsAll := s.IsCollectingHostReports && q.Since == 0 // the host names only those that the fill lacks
	if needsAll || q.AllHosts || s.broadcastVersion > q.HostsSince {
		for id, record := range s.Hosts {
			if needsAll || q.AllHosts && s.hostVersions[id] > q.AllHostsSince || record.BroadcastVersion > q.HostsSince {
				ids = append(ids, id)
			}
		}
	}
	for _, id := range SortHosts(ids) {
		if record, exists := s.Hosts[id]; exists {
			a.Hosts = append(a.Hosts, record)
		}
	}
}

// ListHostsToNotify returns the hosts that must act on what c has done. sinceVersion precedes c.
func (s *State) ListHostsToNotify(c *Command, sinceVersion uint64) (hosts []wire.HostID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, enrollment := range c.Enrollments {
		if record := s.getGroup(enrollment.Group); record.Version > sinceVersion {
			hosts = append(hosts, record.Voters...)
		}
	}
	for _, a := range c.Actions {
		if a.Group == 0 && s.Epoch > sinceVersion {
			hosts = append(hosts, s.hostIDs...)
		}
		for _, host := range s.hostsByGroup[a.Group] {
			if _, isKnown := s.Hosts[host]; isKnown {
				hosts = append(hosts, host)
			}
		}
	}
	return SortHosts(hosts)
}

// GetProgress returns how far the state has advanced.
func (s *State) GetProgress() (stamp wire.CatalogStamp, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return wire.CatalogStamp{Lineage: s.Lineage, Epoch: s.Epoch}, s.Version
}

// ListVoterCandidates returns every host that the catalog knows, in ascending order.
func (s *State) ListVoterCandidates() (candidates []VoterCandidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.hostIDs {
		record := s.Hosts[id]
		candidates = append(candidates, VoterCandidate{
			Host: id, Zone: record.Zone, HasReplicas: s.voterCounts[id] > 0, IsLeaving: record.IsLeaving,
			IsActive:  record.State == HostActive && record.DescribeForPlanner().Availability == placement.Live && !record.IsLeaving,
			MustLeave: record.IsVacated || record.State == HostLost || record.IsDecommissioned,
		})
	}
	return candidates
}

// ReadGroup is GetGroup for a caller outside Apply.
func (s *State) ReadGroup(id wire.GroupID) GroupRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getGroup(id)
}

// GetHost returns the record of id, or the zero value.
func (s *State) GetHost(id wire.HostID) HostRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Hosts[id]
}

// ListHosts returns the ids of all hosts in ascending order.
func (s *State) ListHosts() []wire.HostID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.hostIDs)
}

// FilterNewReports leaves out the memberships that the state has already. Every member of a group reports each one.
func (s *State) FilterNewReports(reports []Report) []Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(reports), func(reported Report) bool {
		record := s.getGroup(reported.Group)
		addsPlacement := reported.VoterCount > 0 && record.VoterCount == 0 || reported.addsLeaderZones(&record)
		return reported.Lineage != 0 && reported.Lineage == record.Lineage && reported.Index <= record.Index && !addsPlacement
	})
}

// ListPastMembers leaves out the decommissioned hosts.
func (s *State) ListPastMembers() []wire.HostID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.PastMembers), func(id wire.HostID) bool { return s.Hosts[id].IsDecommissioned })
}

// FindHost returns the record of id among records, which ascend, or the zero value.
func FindHost(records []HostRecord, id wire.HostID) HostRecord {
	i, exists := slices.BinarySearchFunc(records, id, func(r HostRecord, id wire.HostID) int { return cmp.Compare(r.ID, id) })
	if !exists {
		return HostRecord{}
	}
	return records[i]
}

// VoterCandidate is what the choice of the catalog's voters knows about one host.
type VoterCandidate struct {
	Host wire.HostID
	Zone string
	// HasReplicas says that the host votes in a group. Any other may be a spare that is switched off without notice, or
	// a lost host that has yet to be emptied, so the catalog moves to it only if its last voter is being decommissioned.
	HasReplicas                              bool
	IsActive, IsSilent, MustLeave, IsLeaving bool
}

// ReadRecords returns all records, in ascending order.
func (s *State) ReadRecords() (hosts []HostRecord, groups []*GroupRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.hostIDs {
		hosts = append(hosts, s.Hosts[id])
	}
	return hosts, s.listRecords()
}
