package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host 4 stores the entry that adds it, and the next leader overwrites that entry. The group's membership is then older
// than that of host 4 for ever.
func TestPlacement_ReplicaWithAnOverwrittenMembershipIsDeleted(t *testing.T) {
	settings := getPlacementSettings(4, 3)
	settings.deadHostTimeout = 100 * electionTimeout
	settings.hasOnlyPlannedChanges = false
	variants := map[string]bool{"running": false, "restarted after the notice": true}
	runVariants(t, settings, 3, variants, func(s *script, shouldRestart bool) {
		term := s.getReplica(1).leadingTerm
		s.partition([]wire.HostID{1, 4}, []wire.HostID{2, 3})
		s.changeMember(1, wire.ChangeAdd, 4)
		hasLog := func() bool {
			protocol := s.getHost(4).getRaft(s.group)
			return protocol != nil && protocol.GetLastIndex() > 0
		}
		s.waitUntil(electionTimeout, "the membership on host 4", func() bool {
			return hasLog() && s.getRaft(4).GetMembership().HasHost(4)
		})
		s.crashHosts(1) // which would otherwise repeat its call
		s.waitForLeader(5*electionTimeout, term)
		s.healFaults()
		s.waitUntil(5*electionTimeout, "the notice of the removal", s.getRaft(4).IsRemoved)
		if shouldRestart {
			s.runFor(electionTimeout / 2)
			s.crashHosts(4)
			s.healFaults()
		}
		s.require(hasLog(), "host 4 has deleted its replica before its calls have timed out")
		s.waitUntil(10*electionTimeout, "the deletion", func() bool { return !hasLog() })
	})
}
