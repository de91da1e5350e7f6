package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
)

// The destruction is the last command of the catalog, so no later entry has stored its commit index.
func TestRebuildAfterARestartKeepsTheLastCommand(t *testing.T) {
	runScript(t, getCatalogSettings(5, 1), 2, func(s *script) {
		s.requireDestruction(2, operationForcedDestroy)
		s.runFor(electionTimeout)
		s.loseHosts(1, 2, 3)
		s.crashHosts(4, 5)
		s.getHost(4).start()
		s.getHost(5).start()
		s.requireRebuild(4, 1, 2, 3)
		s.requireDestroyedRecord()
		s.emptyLostHosts()
	})
}

func TestOverlappingRebuildsFoundOneCatalog(t *testing.T) {
	runScript(t, getCatalogSettings(5, 1), 4, func(s *script) {
		s.loseHosts(1, 2, 3)
		s.runFor(electionTimeout)
		s.getHost(5).callAgent(operatorTimeouts*electionTimeout,
			func(a *catalog.Agent) *catalog.Call { return a.RebuildCatalog(1, 2, 3) },
			func(err error) { s.require(err == nil, "the rebuild on host 5 failed: %v", err) })
		s.runFor(time.Duration(s.seed-1) * time.Millisecond)
		s.requireRebuild(4, 1, 2, 3)
		count := s.report.Counts["catalog founded"]
		s.require(count == 1, "the hosts have founded %d catalogs, expected 1", count)
		s.emptyLostHosts()
	})
}
