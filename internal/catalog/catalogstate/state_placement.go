package catalogstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *State) updateHostPlacement(id wire.HostID, change func(*HostPlacement)) {
	if record, exists := s.Hosts[id]; exists && !record.IsDecommissioned {
		change(&record.HostPlacement)
		s.storeHost(id, record)
	}
}

func (s *State) setCordoned(id wire.HostID, isCordoned bool) {
	s.updateHostPlacement(id, func(p *HostPlacement) { p.IsCordoned = isCordoned })
}

// setAvailability has no effect if the host's availability has changed after sinceVersion.
func (s *State) setAvailability(id wire.HostID, availability placement.Availability, sinceVersion uint64) {
	s.updateHostPlacement(id, func(p *HostPlacement) {
		if p.AvailabilityVersion <= sinceVersion {
			p.Availability = availability
			p.AvailabilityVersion = s.Version
		}
	})
}

// confirmRepair takes the hosts that have been silent or crashing since sinceVersion for dead.
func (s *State) confirmRepair(sinceVersion uint64) {
	for id, record := range s.Hosts {
		if record.Availability == placement.Silent {
			s.setAvailability(id, placement.Dead, sinceVersion)
		}
		if record.getCondition().Fault == placement.Crashing && record.ConditionVersion <= sinceVersion {
			s.updateHostPlacement(id, func(p *HostPlacement) { p.IsCrashConfirmed = true })
		}
	}
}

// awaitCondition follows a host's registration.
func (s *State) awaitCondition(id wire.HostID) {
	s.updateHostPlacement(id, func(p *HostPlacement) { p.IsStarting = p.Condition == nil })
}

// applyCondition has no effect if the host has made another report after this one.
func (s *State) applyCondition(id wire.HostID, reported *ConditionReport) {
	s.updateHostPlacement(id, func(p *HostPlacement) {
		if p.ConditionVersion <= reported.Since {
			p.Condition = reported.Condition
			p.ConditionVersion = s.Version
			p.IsStarting = false
			p.IsCrashConfirmed = p.IsCrashConfirmed && p.getCondition().Fault == placement.Crashing
		}
	})
}

// beginLeaving makes the planner move the replicas of a host away.
func (s *State) beginLeaving(id wire.HostID) {
	if record, exists := s.Hosts[id]; record.IsLeaving {
		return
	} else if !exists { // a learner that has never run
		s.putHost(id, HostRecord{State: HostAwaited})
	}
	s.updateHostPlacement(id, func(p *HostPlacement) {
		p.IsLeaving = true
		p.LeavingVersion = s.Version
	})
	s.dropTargetsWith(id)
}

// dropTargetsWith ends the requests to move groups to host, which could never finish.
func (s *State) dropTargetsWith(host wire.HostID) {
	for id, record := range s.decodedGroups {
		if slices.Contains(record.Target, host) {
			changed := s.getGroup(id)
			changed.Target = nil
			s.putGroup(changed)
		}
	}
}

func (s *State) recommissionHost(a *Action) {
	if s.Hosts[a.Host].LeavingVersion <= a.Since {
		s.updateHostPlacement(a.Host, func(p *HostPlacement) {
			p.IsLeaving = false
			p.IsCordoned = false
			p.LeavingVersion = s.Version
		})
	}
}

func (s *State) isHostNeeded(host wire.HostID) bool {
	for id := range s.groupsByHost[host] {
		if s.decodedGroups[id].NeedsHost(host) {
			return true
		}
	}
	return false
}

func (s *State) placeGroup(a *Action) {
	record := s.getGroup(a.Group)
	isLeaving := func(host wire.HostID) bool { return s.Hosts[host].IsLeaving || s.Hosts[host].IsDecommissioned }
	if !a.matches(&record) || record.PlacementVersion > a.Since || slices.ContainsFunc(a.Voters, isLeaving) {
		return
	}
	record.VoterCount = a.VoterCount
	record.Target = a.Voters
	record.PlacementVersion, record.IsPinnedByChange = s.Version, false
	record.dropReachedTarget()
	s.putGroup(record)
}

// assignVoters sets the initial voters of a pending group. The new generation voids the enrollments of earlier ones.
func (s *State) assignVoters(a *Action) {
	if record := s.getGroup(a.Group); a.matches(&record) {
		record.Generation++
		record.RequestedVoters = a.Voters
		record.Enrollments = nil
		s.putGroup(record)
	}
}

// recordMove drops a move that was planned before the last change of its group, or before its destination left or
// used up its space.
func (s *State) recordMove(a *Action) {
	record, destination := s.getGroup(a.Group), s.Hosts[a.Move.Add]
	hasSpace := destination.getCondition().SpareBytes >= 0 || slices.Contains(record.NonVoters, a.Move.Add)
	if record.Version <= a.Since && !destination.IsLeaving && !destination.IsDecommissioned && hasSpace {
		record.Move = &RecordedMove{Move: a.Move, Lineage: record.Lineage, Index: record.Index}
		s.putGroup(record)
	}
}

// countDestination returns 1 if the planner may create a group on the host, and 0 otherwise.
func countDestination(record HostRecord) int {
	if host := record.DescribeForPlanner(); host.IsDestination() {
		return 1
	}
	return 0
}

// Records is a copy of the state at version. Its slices ascend by id.
type Records struct {
	Version                 uint64
	isCollectingHostReports bool
	// hasStrandedReplicas says that a decommissioned host is a member, through a change that was reported too late.
	hasStrandedReplicas bool
	Hosts               []HostRecord
	Groups              []*GroupRecord
}

// CopyRecords reads only the groups that have changed since the copy earlier, if recentChanges reaches back to that.
func (s *State) CopyRecords(earlier *Records) Records {
	s.mutex.Lock()
	r := Records{Version: s.Version, isCollectingHostReports: s.IsCollectingHostReports}
	var changed, unchanged []*GroupRecord
	if earlier.Version < s.recentChanges.baseVersion || earlier.Version == 0 {
		changed = slices.AppendSeq(changed, maps.Values(s.decodedGroups))
	} else {
		unchanged = earlier.Groups
		for _, change := range s.recentChanges.listChanges(earlier.Version) {
			changed = append(changed, s.findRecord(change.id, 0))
		}
	}
	for _, id := range s.hostIDs {
		r.Hosts = append(r.Hosts, s.Hosts[id])
		r.hasStrandedReplicas = r.hasStrandedReplicas || s.Hosts[id].IsDecommissioned && s.replicaCounts[id] > 0
	}
	s.mutex.Unlock()
	slices.SortFunc(changed, func(x, y *GroupRecord) int { return cmp.Compare(x.ID, y.ID) })
	r.Groups = mergeGroups(unchanged, changed)
	return r
}

// mergeGroups returns the records of earlier with those of changed in their place, and without destroyed groups. All ascend.
func mergeGroups(earlier, changed []*GroupRecord) []*GroupRecord {
	merged := make([]*GroupRecord, 0, len(earlier)+len(changed))
	for _, record := range slices.CompactFunc(changed, func(x, y *GroupRecord) bool { return x.ID == y.ID }) {
		i, isReplaced := searchGroup(earlier, record.ID)
		merged, earlier = append(merged, earlier[:i]...), earlier[i:]
		if isReplaced {
			earlier = earlier[1:]
		}
		if record.State != GroupDestroyed {
			merged = append(merged, record)
		}
	}
	return append(merged, earlier...)
}

// NeedPlacement reports whether the placement job has anything to watch.
func (r *Records) NeedPlacement() bool {
	isWatched := func(h HostRecord) bool {
		return !h.IsDecommissioned && (h.IsLeaving || h.Availability != placement.Live)
	}
	return !r.isCollectingHostReports &&
		(r.hasStrandedReplicas || slices.ContainsFunc(r.Groups, (*GroupRecord).IsPlaced) || slices.ContainsFunc(r.Hosts, isWatched))
}

// ListRequestedGroups returns the version of the state, and the records that have come to need voters after sinceVersion.
// isComplete is false if recentChanges does not reach back to that.
func (s *State) ListRequestedGroups(sinceVersion uint64) (version uint64, records []*GroupRecord, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range s.recentChanges.listChanges(sinceVersion) {
		if record := s.decodedGroups[change.id]; record != nil && record.Version == change.version && record.NeedsVoters() {
			records = append(records, record)
		}
	}
	return s.Version, records, sinceVersion >= s.recentChanges.baseVersion
}

// DropVoidActions removes those of actions whose group's record has changed its state.
func (s *State) DropVoidActions(actions []Action) []Action {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(actions, func(a Action) bool {
		record := s.decodedGroups[a.Group]
		return record == nil || !a.matches(record)
	})
}
