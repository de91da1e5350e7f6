package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// query asks for what has changed in the catalog.
type query struct {
	// Since is the Version of the previous answer, or zero.
	Since uint64 `json:"since,omitempty"`
	// Groups asks for these records, and GroupsOf for those that list one of these hosts, changed or not.
	Groups    []wire.GroupID `json:"groups,omitempty"`
	GroupsOf  []wire.HostID  `json:"groups_of,omitempty"`
	AllGroups bool           `json:"all_groups,omitempty"`
}

// answer holds the requested records, and those that concern the asking host and have changed.
type answer struct {
	Version            uint64         `json:"version"`
	Epoch              uint64         `json:"epoch"`
	IsFilling          bool           `json:"filling,omitempty"`
	MinProtocolVersion uint64         `json:"min_protocol,omitempty"`
	Hosts              []HostRecord   `json:"hosts,omitempty"`
	Groups             []*GroupRecord `json:"groups,omitempty"` // ascending
}

// findGroup returns the record of id, or nil.
func (a *answer) findGroup(id wire.GroupID) *GroupRecord {
	i, exists := slices.BinarySearchFunc(a.Groups, id, func(r *GroupRecord, id wire.GroupID) int {
		return cmp.Compare(r.ID, id)
	})
	if !exists {
		return nil
	}
	return a.Groups[i]
}

func (s *State) answerQuery(host wire.HostID, q *query) *answer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a := &answer{Version: s.Version, Epoch: s.Epoch, IsFilling: s.IsFilling, MinProtocolVersion: s.MinProtocolVersion}
	addGroups := func(ids iter.Seq[wire.GroupID], since uint64) {
		for id := range ids {
			if record := s.Groups[id]; record != nil && record.Version > since {
				a.Groups = append(a.Groups, record)
			}
		}
	}
	if s.Epoch > q.Since {
		for _, record := range s.Hosts {
			if record.Version > q.Since {
				a.Hosts = append(a.Hosts, record)
			}
		}
		addGroups(maps.Keys(s.groupsByHost[allHosts]), q.Since)
	}
	addGroups(maps.Keys(s.groupsByHost[host]), q.Since)
	addGroups(slices.Values(q.Groups), 0)
	for _, other := range q.GroupsOf {
		addGroups(maps.Keys(s.groupsByHost[other]), 0)
	}
	if q.AllGroups {
		addGroups(maps.Keys(s.Groups), 0)
	}
	slices.SortFunc(a.Hosts, func(x, y HostRecord) int { return cmp.Compare(x.ID, y.ID) })
	slices.SortFunc(a.Groups, func(x, y *GroupRecord) int { return cmp.Compare(x.ID, y.ID) })
	a.Groups = slices.Compact(a.Groups)
	return a
}

// listHostsToNotify returns the hosts that must act on what c has done. sinceVersion precedes c.
func (s *State) listHostsToNotify(c *command, sinceVersion uint64) (hosts []wire.HostID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, enrollment := range c.Enrollments {
		if record := s.getGroup(enrollment.Group); record.Version > sinceVersion {
			hosts = append(hosts, record.Voters...)
		}
	}
	for _, a := range c.Actions {
		for host := range s.Hosts {
			if a.Group == 0 && s.Epoch > sinceVersion || s.groupsByHost[host][a.Group] {
				hosts = append(hosts, host)
			}
		}
	}
	return sortHosts(hosts)
}

// getProgress returns how far the state has advanced.
func (s *State) getProgress() (stamp wire.CatalogStamp, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return wire.CatalogStamp{Lineage: s.Lineage, Epoch: s.Epoch}, s.Version
}

// listVoterCandidates returns every host that the catalog knows, in ascending order.
func (s *State) listVoterCandidates() (candidates []voterCandidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.Hosts)) {
		record := s.Hosts[id]
		candidates = append(candidates, voterCandidate{
			host: id, zone: record.Zone, hasReplicas: s.voterCounts[id] > 0, isActive: record.State == HostActive,
			mustLeave: record.IsVacated || record.State == HostLost || record.IsDecommissioned,
		})
	}
	return candidates
}

func (s *State) listHosts() []wire.HostID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.Hosts))
}
