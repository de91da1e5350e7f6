package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// expectDatabaseScriptFailure runs body with databases, which have no confirmed older state to send.
func expectDatabaseScriptFailure(t *testing.T, expectedText string, body func(s *script)) {
	if *scriptSeedLimit == 0 {
		t.Skip("-script-seeds is 0")
	}
	settings := getConfirmationSettings()
	settings.hasDatabases, settings.limits.RetainedLogBytes = true, 200
	knownissue.ExpectFailure(t, expectedText, func(t *testing.T) {
		t.Run("script", func(t *testing.T) { runScript(t, settings, 1, body) })
	})
}

func TestWrongDatabaseDoesNotReplaceTheLastCorrectOne(t *testing.T) {
	expectDatabaseScriptFailure(t, "the correct state on host 2", func(s *script) {
		s.copyWrongState()
		lastIndex := s.getLastIndex(1)
		for s.getRaft(1).GetBase().Index <= lastIndex {
			s.growLog(1)
		}
		s.getHost(2).start()
		s.requireAlways(15*electionTimeout, "the correct state on host 2", func() bool { return s.getReplica(2).state.deviation == 0 })
	})
}

func TestCorrectDatabaseIsSentAfterItsObjectorHasCrashed(t *testing.T) {
	expectDatabaseScriptFailure(t, "commits nothing", func(s *script) {
		s.outdateLog(3)
		s.injectDeviation(2)
		s.growLog(15)
		s.crashHosts(2)
		s.getHost(3).start()
		s.requireCommits(s.hasIntactMajority)
	})
}
