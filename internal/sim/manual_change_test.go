package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runWithManualChanges runs test on a managed group on hosts 6 to 8, which have no replica of the catalog.
func runWithManualChanges(t *testing.T, test func(s *script)) {
	settings := getPlacementSettings(8, 5)
	settings.hasOnlyPlannedChanges = false
	settings.groupCount = 2 // the other group keeps the catalog on its hosts
	runScript(t, settings, 2, func(s *script) {
		s.requireAgentCall(2, func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(2, []wire.HostID{1, 2, 3, 4, 5}, 0) })
		s.runFor(20 * electionTimeout)
		s.placeGroup(0, 6, 7, 8)
		s.waitForMembers(30*electionTimeout, 6, 7, 8)
		s.placeGroup(3)
		test(s)
	})
}

func (s *script) requireManualChange(kind wire.ChangeKind, host wire.HostID) {
	s.waitForSuccess(s.getReplica(6).changeMembership(wire.MembershipChange{Kind: kind, Host: host}, 0))
}

// requireEndOfRecordedMove removes the destination of the placement's first move, before that move has begun.
func (s *script) requireEndOfRecordedMove(voterCount int, voters ...wire.HostID) {
	requests := s.holdFrames(isMoveRequest)
	s.placeGroup(voterCount, voters...)
	s.waitUntil(3*electionTimeout, "a request for the move", func() bool { return len(requests.frames) > 0 })
	s.requireManualChange(wire.ChangeRemove, s.readCatalog().Groups[s.group.id].Move.Add)
	requests.stop()
	s.deliverFrames(requests.frames...)
	s.requireMembersFor(5*electionTimeout, 6, 7, 8)
}

func TestManualChange_EndsAMoveOfAManagedGroup(t *testing.T) {
	runWithManualChanges(t, func(s *script) { s.requireEndOfRecordedMove(4) })
}

func TestManualChange_EndsARequestedMove(t *testing.T) {
	runWithManualChanges(t, func(s *script) { s.requireEndOfRecordedMove(0, 5, 6, 7) })
}

func TestManualChange_LateReportVoidsNoLaterPlacement(t *testing.T) {
	runWithManualChanges(t, func(s *script) {
		reports := s.holdFrames(func(m message) bool { return m.hasAgentField("reports") })
		s.requireManualChange(wire.ChangeRemove, 8)
		s.runFor(electionTimeout)
		s.require(s.getRecord().VoterCount == 3, "the catalog already has the report")
		s.schedule(2*electionTimeout, func() { reports.stop() })
		s.group.pins.placementCount++
		s.requireAgentCall(2, func(a *catalog.Agent) *catalog.Call { return a.ManageGroup(s.group.id) })
		s.runFor(5 * electionTimeout)
		s.require(s.readCatalog().Groups[s.group.id].VoterCount == 2, "the group is not managed with 2 voters")
	})
}
