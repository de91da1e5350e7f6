package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/divergence"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host 3 has an unconfirmed copy of the catalog of host 1, and host 2 differs. No host can tell which state is wrong.
func TestCatalogDisputeKeepsBothStatesUntilARebuild(t *testing.T) {
	for name, wrongIDs := range map[string][]wire.HostID{"wrong source": {1, 3}, "wrong objector": {2}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, getCatalogSettings(3, 3), 4, func(s *script) {
				getReplica := func(id wire.HostID) *replica { return s.getHost(id).getReplica(s.catalog) }
				isWrong := func(id wire.HostID) bool { return slices.Contains(s.getCatalogState(id).PastMembers, 99) }
				isPending := func(id wire.HostID) bool {
					return getReplica(id).handle.HashConfirmation.Load() == uint32(divergence.ConfirmationPending)
				}
				injectDeviation := func(id wire.HostID) {
					if state := s.getCatalogState(id); id == wrongIDs[0] {
						state.PastMembers = append(state.PastMembers, 99)
					}
				}
				s.crashHosts(2)
				injectDeviation(1)
				s.waitUntil(5*electionTimeout, "the copy", getReplica(3).startRebuild(10*electionTimeout).IsDone)
				s.getHost(2).isolate(2 * electionTimeout)
				s.getHost(2).start()
				s.runFor(electionTimeout)
				injectDeviation(2)
				s.requireAlways(25*electionTimeout, "both states", func() bool {
					return isWrong(1) == isWrong(3) && isWrong(1) != isWrong(2) && isPending(2)
				})
				for _, id := range wrongIDs {
					getReplica(id).startRebuild(20 * electionTimeout)
				}
				ids := []wire.HostID{1, 2, 3}
				s.waitUntil(15*electionTimeout, "the end of the dispute", func() bool {
					return !slices.ContainsFunc(ids, isWrong) && !slices.ContainsFunc(ids, isPending) && s.findUnsettledMember(s.catalog) == ""
				})
			})
		})
	}
}
