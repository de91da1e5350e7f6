package sim

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func getConfirmationSettings() settings {
	s := getScriptSettings(3)
	s.hasHashes, s.auditRate, s.inlineBytes = true, 0, 16
	s.limits.SnapshotLogBytes = 100
	return s
}

// growLog commits entries through host 1 for timeoutCount election timeouts.
func (s *script) growLog(timeoutCount int) {
	for range timeoutCount {
		s.commitEntries(1, 10)
		s.runFor(electionTimeout)
	}
}

// outdateLog crashes host id, and has host 1 compact the entries that it needs.
func (s *script) outdateLog(id wire.HostID) {
	lastIndex := s.getLastIndex(id)
	s.crashHosts(id)
	for count := 0; s.getRaft(1).GetBase().Index <= lastIndex; count++ {
		s.require(count < 30, "host 1 keeps the log after index %d", s.getRaft(1).GetBase().Index)
		s.growLog(1)
	}
}

func TestDisputedLeaderSendsItsConfirmedSnapshot(t *testing.T) {
	runScript(t, getConfirmationSettings(), 2, func(s *script) {
		s.outdateLog(3)
		s.injectDeviation(1)
		s.growLog(15)
		call := s.submitCall(1, request.KindSnapshot)
		s.waitForResults(call)
		s.require(errors.Is(call.getResult().Err, loop.ErrStateDisputed), "the snapshot call ends with %v", call.getResult().Err)
		s.crashHosts(2)
		s.getHost(3).start()
		s.requireCommits(s.hasIntactMajority)
		s.require(s.getStats(3).SnapshotsReceived.Load() == 1, "host 3 has not received one snapshot")
		s.getHost(2).start()
		s.waitUntil(5*electionTimeout, "the divergence", func() bool { return s.hasDiverged(1) })
		s.require(!s.getRaft(1).CanSendSnapshot(), "the diverged replica supplies its own snapshot")
		s.require(s.report.Counts[copiedDeviation] == 0, "the wrong state was copied")
		s.rebuildReplica(1)
	})
}

func TestUnconfirmedFirstSnapshotLeavesTheLog(t *testing.T) {
	settings := getConfirmationSettings()
	settings.limits.SnapshotLogBytes = 1 << 20
	runScript(t, settings, 2, func(s *script) {
		s.crashHosts(3)
		s.commitEntries(1, 3)
		s.runFor(12 * electionTimeout) // the last entry is now a check that has confirmed host 1
		s.crashHosts(2)
		s.injectDeviation(1)
		call := s.submitCall(1, request.KindSnapshot)
		s.waitUntil(electionTimeout/2, "the snapshot", call.request.IsDone) // as long as Stop waits
		s.waitForSuccess(call)
		if s.seed == 2 {
			s.restartAfterPowerLoss(1)
		}
		s.runFor(5 * electionTimeout)
		s.getHost(3).start()
		s.requireCommits(s.hasIntactMajority)
		s.require(s.getStats(3).SnapshotsReceived.Load() == 0, "host 3 has received the snapshot")
		s.getHost(2).start()
		s.waitUntil(5*electionTimeout, "the divergence", func() bool { return s.hasDiverged(1) })
		s.rebuildReplica(1)
	})
}

// copyWrongState ends with host 2 down, and with a wrong state of host 1 on host 3.
func (s *script) copyWrongState() {
	s.outdateLog(3)
	s.crashHosts(2)
	s.injectDeviation(1)
	s.getHost(3).start()
	s.requireCommits(s.hasIntactMajority)
	if !s.settings.hasDatabases { // host 3 has received a confirmed snapshot
		call := s.getReplica(3).startRebuild(5 * electionTimeout)
		s.waitUntil(5*electionTimeout, "the rebuild", call.IsDone)
	}
	s.waitForSuccess(s.submitRead(3))
	s.require(s.getReplica(3).state.deviation == s.getReplica(1).state.deviation, "host 3 lacks the state of host 1")
}

func runCopyScripts(t *testing.T, body func(s *script)) {
	t.Parallel()
	for name, hasDatabases := range map[string]bool{"memory": false, "database": true} {
		settings := getConfirmationSettings()
		if settings.hasDatabases = hasDatabases; hasDatabases {
			settings.limits.RetainedLogBytes = 200 // its log is otherwise kept for host 3
		}
		t.Run(name, func(t *testing.T) { runScript(t, settings, 2, body) })
	}
}

func TestUnconfirmedCopyDoesNotOutvoteTheCorrectReplica(t *testing.T) {
	runCopyScripts(t, func(s *script) {
		s.copyWrongState()
		if s.seed == 2 {
			s.commitEntries(3, 1)
			call := s.submitCall(3, request.KindSnapshot)
			s.waitUntil(7*electionTimeout, "the snapshot of the copy", call.request.IsDone)
			s.restartAfterPowerLoss(3)
		}
		lastIndex := s.getLastIndex(1)
		s.getHost(2).start()
		s.requireAlways(25*electionTimeout, "no verdict and no confirmation", func() bool {
			return !s.hasDiverged(2) && s.getRaft(3).GetSnapshot().IsUnconfirmedCopy
		})
		s.require(s.getApplied(2) > lastIndex, "host 2 has applied no check after index %d", lastIndex)
		call := s.getReplica(1).startRebuild(20 * electionTimeout)
		s.rebuildReplica(3)
		s.waitUntil(15*electionTimeout, "the rebuild of host 1", call.IsDone)
	})
}

func TestUnconfirmedCopyThatLeadsDoesNotReplaceTheCorrectState(t *testing.T) {
	runCopyScripts(t, func(s *script) {
		s.copyWrongState()
		s.transferLeadership(3)
		wrong := s.getReplica(1).state.deviation
		s.getHost(2).start()
		s.requireAlways(25*electionTimeout, "the state of host 2 differs from the copy", func() bool {
			return !s.hasDiverged(2) && s.getReplica(2).state.deviation != wrong
		})
		call := s.getReplica(1).startRebuild(20 * electionTimeout)
		s.rebuildReplica(3)
		s.waitUntil(15*electionTimeout, "the rebuild of host 1", call.IsDone)
	})
}

func TestConfirmedCopyCountsAgainAfterARestart(t *testing.T) {
	runHashScripts(t, 3, func(s *script) {
		s.crashHosts(2)
		s.commitEntries(1, 3)
		s.rebuildReplica(3)
		s.runFor(8 * electionTimeout) // a database replaces the snapshot with a checkpoint
		s.require(s.getRaft(3).GetSnapshot().IsUnconfirmedCopy, "host 3 has a confirmed state")
		s.getHost(2).start()
		s.runFor(8 * electionTimeout)
		s.injectDeviation(2)
		s.restartAfterPowerLoss(3)
		s.waitUntil(5*electionTimeout, "the divergence", func() bool { return s.hasDiverged(2) })
		s.rebuildReplica(2)
	})
}

// Host 2 is down and host 3 has diverged, so the group commits, but confirms nothing.
func TestLogIsBoundedWithoutAConfirmation(t *testing.T) {
	settings := getConfirmationSettings()
	settings.limits.RetainedLogBytes = 2000
	runScript(t, settings, 2, func(s *script) {
		s.injectDeviation(3)
		s.growLog(12)
		s.require(s.hasDiverged(3), "host 3 has not diverged")
		s.outdateLog(2)
		s.require(!s.getRaft(1).IsSnapshotConfirmed(), "one voter has confirmed a snapshot")
		s.getHost(2).start()
		s.rebuildReplica(3)
	})
}

func TestDisputedReplicaKeepsItsStateAndBoundsItsLog(t *testing.T) {
	settings := getConfirmationSettings()
	settings.limits.RetainedLogBytes = 2000
	runScript(t, settings, 2, func(s *script) {
		s.crashHosts(3)
		s.injectDeviation(1)
		s.growLog(3)
		lastIndex := s.getLastIndex(1)
		s.growLog(40)
		s.require(s.getRaft(1).GetBase().Index > lastIndex, "host 1 keeps its log on a volume of unknown size")
		s.require(!s.getRaft(1).IsSnapshotConfirmed(), "the wrong snapshot is confirmed")

		s.getHost(2).isolate(100 * electionTimeout)
		s.restartAfterPowerLoss(1) // it forgets the objection
		s.getHost(3).start()
		s.requireCommits(s.hasIntactMajority)
		s.growLog(40)
		s.require(s.getRaft(1).GetBase().Index > s.getLastIndex(2), "host 2 needs no snapshot")
		s.healNetwork()
		s.requireAlways(15*electionTimeout, "the state of host 2", func() bool { return s.getReplica(2).state.deviation == 0 })
		call := s.getReplica(2).startRebuild(20 * electionTimeout)
		s.waitUntil(5*electionTimeout, "the rebuild that gives up this state", call.IsDone)
	})
}

func TestDisputedLogIsKeptUntilSpaceIsScarce(t *testing.T) {
	settings := getConfirmationSettings()
	settings.volumeBytes, settings.maxPayloadBytes, settings.limits.RetainedLogBytes = 4<<20, 16<<10, 2000
	runScript(t, settings, 1, func(s *script) {
		s.crashHosts(3)
		s.injectDeviation(1)
		lastIndex, startedAt := s.getLastIndex(1), s.now
		for s.getRaft(1).GetBase().Index <= lastIndex { // a full disk would fail the proposal
			s.commitEntries(1, 1)
			s.requireAlways(electionTimeout/4, "space for commands", func() bool { return !s.getStats(1).IsDiskFull.Load() })
		}
		s.require(s.now-startedAt > 20*electionTimeout, "the log was compacted after %v", s.now-startedAt)
		s.require(!s.getRaft(1).IsSnapshotConfirmed(), "the wrong snapshot is confirmed")
		s.getHost(3).start()
		s.rebuildReplica(1)
	})
}
