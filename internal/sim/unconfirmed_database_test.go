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

func getCopySettings(hasDatabases bool) settings {
	settings := getConfirmationSettings()
	settings.hasDatabases, settings.volumeBytes, settings.limits.RetainedLogBytes = hasDatabases, 4<<20, 200
	return settings
}

// The log grows far beyond every limit but the volume's size.
func TestWrongStateDoesNotReplaceTheLastCorrectOne(t *testing.T) {
	for name, hasDatabases := range map[string]bool{"memory": false, "database": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, getCopySettings(hasDatabases), 2, func(s *script) {
				s.copyWrongState()
				s.growLog(30)
				if s.seed == 2 {
					s.restartAfterPowerLoss(1)
					s.requireCommits(s.hasIntactMajority)
				}
				s.growLog(30)
				lastIndex := s.getLastIndex(1)
				s.getHost(2).start()
				s.requireAlways(15*electionTimeout, "the correct state on host 2", func() bool { return s.getReplica(2).state.deviation == 0 })
				s.require(s.getApplied(2) >= lastIndex, "host 2 has not applied index %d", lastIndex)
				call := s.getReplica(1).startRebuild(20 * electionTimeout)
				s.rebuildReplica(3)
				s.waitUntil(15*electionTimeout, "the rebuild of host 1", call.IsDone)
			})
		})
	}
}

func TestLogBesideAnUnconfirmedCopyIsFreedWhenSpaceIsScarce(t *testing.T) {
	settings := getCopySettings(true)
	settings.maxPayloadBytes = 4 << 10
	runScript(t, settings, 1, func(s *script) {
		s.crashHosts(2)
		s.commitEntries(1, 3)
		s.rebuildReplica(3)
		lastIndex, startedAt := s.getLastIndex(1), s.now
		for s.getRaft(1).GetBase().Index <= lastIndex { // a full disk would fail the proposal
			s.growLog(1)
		}
		s.require(s.now-startedAt > 20*electionTimeout, "the log was compacted after %v", s.now-startedAt)
		s.getHost(2).start()
	})
}

// The volume's size is unknown, so the log has its ordinary bound. See journal/remaining-losses.md.
func TestWrongStateDoesNotReplaceTheLastCorrectOneAfterItsLogIsFreed(t *testing.T) {
	expectDatabaseScriptFailure(t, "the correct state on host 2", func(s *script) {
		s.copyWrongState()
		s.growLog(60)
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
