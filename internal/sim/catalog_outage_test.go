package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestPlacement_SoleCatalogVoterCancelsAnAdditionWithoutItsTraffic(t *testing.T) {
	settings := getPlacementSettings(2, 1)
	settings.hasOnlyPlannedChanges = false
	runScript(t, settings, 2, func(s *script) {
		s.wipeHosts(electionTimeout, 2) // so that the rebuilt catalog has only host 1
		s.runFor(2 * electionTimeout)
		s.requireRebuild(1)
		s.placeGroup(1)
		s.runFor(4 * electionTimeout)
		s.require(!s.catalog.membership.HasHost(2), "the catalog has %+v", *s.catalog.membership)
		s.network.dropsCatalogMessages = true
		s.holdFrames(func(m message) bool { return m.sender == 2 })
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 2})
		s.require(s.hasMembers(1) && s.report.Counts["move: cancel"] == 1, "the moves are %+v", s.group.moves)
		s.network.dropsCatalogMessages = false
	})
}
