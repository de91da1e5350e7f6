package sim

import "testing"

// A repeated DeclareHostLost took the record of the first for its own result. Its command then committed late, and
// excluded the empty directory with which the host had rejoined.
func TestRegression_RepeatedDeclarationExcludesNoLaterDirectory(t *testing.T) {
	runScript(t, getCatalogSettings(7, 3), 3, func(s *script) {
		s.crashHosts(6)
		s.requireDeclaration(7, 6)
		var declaration *hold
		declaration = s.holdFrames(func(m message) bool {
			return len(declaration.frames) == 0 && m.sender == 7 && m.hasAgentField("actions")
		})
		s.requireDeclaration(7, 6)
		s.require(len(declaration.frames) == 1, "expected host 7 to send a second declaration")
		registration := s.holdFrames(func(m message) bool { return m.sender == 6 && m.hasAgentField("registration") })
		s.wipeHosts(0, 6)
		s.waitUntil(5*electionTimeout, "the registration of host 6", func() bool { return len(registration.frames) > 0 })
		s.deliverFrames(declaration.frames...)
		s.runFor(electionTimeout / 4)
		registration.stop()
		s.requireAlways(5*electionTimeout, "host 6 is not excluded", func() bool {
			return !s.getHost(6).process.runner.agent.IsExcluded()
		})
	})
}
