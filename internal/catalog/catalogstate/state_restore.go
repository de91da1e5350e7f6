package catalogstate

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// adoptRestoredVoterCount completes a record whose first report came from a voter that was started empty, and so does
// not know the placement. It leaves a placement that an operator has set since.
func (s *State) adoptRestoredVoterCount(record *GroupRecord, reported *Report) {
	isUnplaced := record.VoterCount == 0 && record.PlacementVersion == 0 && record.Generation == 0
	if reported.VoterCount > 0 && isUnplaced && record.Lineage == reported.Lineage {
		record.VoterCount = reported.VoterCount
		s.putGroup(*record)
	}
}

// applyOmission leaves the record pending until the fill ends, because another host may have a backup with the group.
func (s *State) applyOmission(reported *Report) {
	if record := s.getGroup(reported.Group); s.IsCollectingHostReports && record.IsUnused() {
		record.IsMissing, record.MinTerm = true, reported.Term
		s.putGroup(record)
	}
}

// destroyOmittedGroups follows the end of a fill.
func (s *State) destroyOmittedGroups() {
	for _, id := range slices.Sorted(maps.Keys(s.decodedGroups)) {
		if s.getGroup(id).IsMissing {
			s.destroyMissingGroup(id)
		}
	}
}

// destroyMissingGroup records id as destroyed and reports true, unless the group exists or was requested.
func (s *State) destroyMissingGroup(id wire.GroupID) bool {
	previous := s.getGroup(id)
	if previous.State != GroupPending || previous.RequestID != 0 {
		return false
	}
	record := previous.BeginGeneration(GroupDestroyed)
	record.IsMissing = true
	s.putGroup(record)
	return true
}
