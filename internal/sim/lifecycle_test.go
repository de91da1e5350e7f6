package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *script) getCatalogState(id wire.HostID) *catalog.State {
	return s.getHost(id).getReplica(s.catalog).machine.StateMachine.(*catalogMachine).State
}

func TestLifecycle_DivergedCatalogReplicaRebuildsItself(t *testing.T) {
	runScript(t, getCatalogSettings(3, 3), 2, func(s *script) {
		state := s.getCatalogState(3)
		state.Groups[99] = &catalog.GroupRecord{ID: 99, Version: state.Version + 1}
		s.crashHosts(2) // a restart causes a check
		s.getHost(2).start()
		s.waitUntil(10*electionTimeout, "the rebuild", func() bool {
			return state.Groups[99] == nil && s.findUnsettledMember(s.catalog) == ""
		})
	})
}
