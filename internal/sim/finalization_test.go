package sim

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRequireProtocol6SucceedsInANewClusterAndFailsInAnUpgradedCluster(t *testing.T) {
	runScript(t, getCatalogSettings(3, 3), 3, func(s *script) {
		s.requireAgentCall(2, (*catalog.Agent).RequireProtocol6)
		injectUpgrade(s.getHost(1), 0)
		s.runFor(10 * electionTimeout)
		startedAt := s.now
		err := s.runAgentCall(2, (*catalog.Agent).RequireProtocol6)
		s.require(errors.Is(err, wire.ErrUpgradeNotFinalized) && s.now-startedAt < electionTimeout,
			"the call gave %v after %v, expected ErrUpgradeNotFinalized at once", err, s.now-startedAt)
	})
}
