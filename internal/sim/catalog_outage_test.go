package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestPlacement_OutageStopsACatalogWithOneVoterToo(t *testing.T) {
	settings := getPlacementSettings(2, 1)
	settings.hasOnlyPlannedChanges = false
	runScript(t, settings, 2, func(s *script) {
		s.wipeHosts(electionTimeout, 2) // so that the rebuilt catalog has only host 1
		s.runFor(2 * electionTimeout)
		s.requireRebuild(1, 2)
		s.placeGroup(1)
		s.runFor(4 * electionTimeout)
		s.require(!s.catalog.membership.HasHost(2), "the catalog has %+v", *s.catalog.membership)
		s.network.dropsCatalogMessages = true
		held := s.holdFrames(func(m message) bool { return m.sender == 2 })
		s.schedule(10*electionTimeout, func() { held.stop() }) // a working catalog cancels the addition before that
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 2})
		s.require(s.hasMembers(1, 2) && s.report.Counts["move: cancel"] == 0, "the moves are %+v", s.group.moves)
		s.network.dropsCatalogMessages = false
	})
}

// Host 3 hears of the destruction, but not of the successor's creation.
func TestSuccessorAddsAFormerMemberWithoutTheCatalog(t *testing.T) {
	settings := getScriptSettings(3)
	settings.onDemandRate = 1
	runScript(t, settings, 3, func(s *script) {
		s.requireDestruction(1, operationDestroy)
		s.runFor(3 * electionTimeout)
		s.partition(hostIDs{1, 2}, hostIDs{3})
		s.require(s.runCreation(1, 1, 2) == nil, "the creation failed")
		s.waitForConvergence()
		s.healNetwork()
		s.network.dropsCatalogMessages = true
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 3})
		s.network.dropsCatalogMessages = false
	})
}
