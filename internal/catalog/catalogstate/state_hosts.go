package catalogstate

import (
	"cmp"
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *State) putHost(id wire.HostID, record HostRecord) {
	record.ID = id
	record.Version = s.Version
	if record.IsDecommissioned {
		record.State = HostDecommissioned
	}
	previous, exists := s.Hosts[id]
	if !exists {
		previous = HostRecord{State: HostActive, HostSettings: record.HostSettings}
		i, _ := slices.BinarySearch(s.hostIDs, id)
		s.hostIDs = slices.Insert(s.hostIDs, i, id)
		s.hostSet = MergeRanges(s.hostSet, []HostRange{{id, id}})
		s.Epoch = s.Version
	}
	if record.differsForPeers(&previous) {
		record.BroadcastVersion = s.Version
		s.Epoch = s.Version
		s.broadcastVersion = s.Version
	}
	hasNewZone := record.Zone != s.Hosts[id].Zone
	s.storeHost(id, record)
	if hasNewZone {
		s.followZoneChange(id)
	}
}

func (s *State) storeHost(id wire.HostID, record HostRecord) {
	s.destinationCount += countDestination(record) - countDestination(s.Hosts[id])
	s.Hosts[id] = record
	s.hostVersions[id] = s.Version
}

func (r *HostRecord) differsForPeers(other *HostRecord) bool {
	return r.State != other.State || r.Address != other.Address || r.Exclusion != other.Exclusion
}

// setVacated leaves the version alone, because only the catalog's leader reads the flag.
func (s *State) setVacated(id wire.HostID, isVacated bool) {
	if record, exists := s.Hosts[id]; exists && record.IsVacated != isVacated {
		record.IsVacated = isVacated
		s.storeHost(id, record)
	}
}

// beginLineage handles the first command of a new or recovered catalog. Unless the cluster is new too, the catalog may
// lack groups, so every host must report again.
func (s *State) beginLineage(c *Command) {
	s.Lineage = c.CatalogLineage
	s.IsCollectingHostReports = NeedsReconstruction(s.Lineage)
	if !s.IsCollectingHostReports {
		return
	}
	for _, id := range c.CatalogHosts {
		s.mergeNamedHost(&HostRecord{ID: id, State: HostAwaited})
	}
	s.beginRound()
	for _, record := range s.decodedGroups {
		if len(record.Enrollments) > 0 { // the lost part of the log may have used them
			changed := *record
			changed.Enrollments = nil
			s.putGroup(changed)
		}
	}
}

// beginRound makes every host report again, if the catalog is being filled. It follows each loss of a directory: a group
// may have moved from that directory to a host that had already reported. It also follows a host's first registration:
// until then, that host may have served an earlier catalog to one that had reported and was emptied since.
func (s *State) beginRound() {
	if !s.IsCollectingHostReports {
		return
	}
	s.RoundVersion = s.Version
	for id, record := range s.Hosts {
		if record.State == HostActive {
			record.State = HostAwaited
			s.putHost(id, record)
		}
	}
}

func (s *State) applyRegistration(id wire.HostID, r *Registration) {
	record := s.Hosts[id]
	isOutdated := r.Version < s.RoundVersion
	isNewDirectory := record.SeenByLineage != s.Lineage || r.JoinedAt != record.JoinedAt
	if isOutdated && (!s.IsCollectingHostReports || !isNewDirectory || record.LostAt.IsNewerThan(r.JoinedAt)) {
		return
	}
	if isNewDirectory {
		s.beginRound()
	}
	if r.JoinedAt.IsNewerThan(record.JoinedAt) {
		s.dropEnrollments(id)
		record.IsCordoned = false
	}
	record.JoinedAt = r.JoinedAt
	record.SeenByLineage = s.Lineage
	if isOutdated { // its directory is recorded, or each round would admit only one new directory
		record.State = HostAwaited
		s.putHost(id, record)
		return
	}
	record.State = HostActive
	record.HostSettings = r.HostSettings
	s.putHost(id, record)
	if s.IsCollectingHostReports {
		for i := range r.Named {
			s.mergeNamedHost(&r.Named[i])
		}
	}
}

// mergeNamedHost makes the fill wait for a host that another one has named, unless a recovery has given it up and
// it has not returned.
func (s *State) mergeNamedHost(named *HostRecord) {
	previous := s.Hosts[named.ID]
	record := previous
	if record.State == "" || record.State == HostAwaited && record.SeenByLineage != s.Lineage {
		record.State = named.State
	}
	record.Address = cmp.Or(record.Address, named.Address)
	record.Merge(named.Exclusion)
	if record.differsForPeers(&previous) {
		s.putHost(named.ID, record)
	}
	if record.State == HostLost && previous.State != HostLost {
		s.beginRound()
	}
}

// ListAwaitedHosts returns the ascending ids of the records with the state HostAwaited.
func ListAwaitedHosts(records map[wire.HostID]HostRecord) (hosts []wire.HostID) {
	for id, record := range records {
		if record.State == HostAwaited {
			hosts = append(hosts, id)
		}
	}
	return SortHosts(hosts)
}

func (s *State) declareHostLost(id wire.HostID) {
	record := s.Hosts[id]
	record.State = HostLost
	record.LostAt = wire.CatalogStamp{Lineage: s.Lineage, Epoch: s.Version}
	s.putHost(id, record)
	s.beginRound()
	if s.rules.hasProtocol5Rules() {
		s.dropEnrollments(id)
	}
}

// decommissionHost excludes a host, after making it leave its groups and then the catalog.
func (s *State) decommissionHost(id wire.HostID, isCatalogMember bool) {
	switch record := s.Hosts[id]; {
	case record.IsDecommissioned:
	case s.isHostNeeded(id):
		s.beginLeaving(id)
	case isCatalogMember:
		s.beginLeaving(id)
		s.setVacated(id, true)
	default:
		record.IsDecommissioned = true
		record.HostPlacement = HostPlacement{}
		s.putHost(id, record)
		s.dropEnrollments(id)
		s.dropTargetsWith(id)
	}
}

// raiseMinProtocolVersion makes the highest version that all hosts speak the minimum.
func (s *State) raiseMinProtocolVersion() {
	if version := FindCommonProtocolVersion(s.Hosts); version > s.MinProtocolVersion {
		s.MinProtocolVersion = version
		s.Epoch = s.Version
	}
}

// FindCommonProtocolVersion returns the highest version that all included hosts speak, or zero if there are none.
func FindCommonProtocolVersion(records map[wire.HostID]HostRecord) uint64 {
	version := uint64(math.MaxUint64)
	for _, record := range records {
		if record.IsIncluded() {
			version = min(version, record.MaxProtocolVersion)
		}
	}
	if version == math.MaxUint64 {
		return 0
	}
	return version
}

// IsIncluded reports whether the host is neither lost nor decommissioned.
func (r *HostRecord) IsIncluded() bool { return r.State == HostActive || r.State == HostAwaited }
