package sim

import "testing"

func TestRestartedPeerRefusesACloneBeforeItMeetsTheOriginal(t *testing.T) {
	runScript(t, getScriptSettings(3), 1, func(s *script) {
		clone := s.getHost(3).openImage("clone", s.getHost(3).peers, true)
		s.crashHosts(1)
		s.getHost(1).start()
		err := s.getHost(1).process.runner.registry.CheckHandshakeInfo(3, clone.GetHandshakeInfo())
		s.require(err != nil, "host 1 accepts a clone of host 3")
	})
}

func TestRegression_ImageHoldsAnAdoptionThatItsHostHasNotCleared(t *testing.T) {
	RunSeeds(4508, 1, func(seed uint64, report *Report) bool {
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return true
	})
}
